#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "util/status.h"

namespace coldpage {

// The root of the key hierarchy. It wraps one branch key, which a process unwraps at its start.
// WrapKey and UnwrapKey can block on a key server.
class MasterKey {
 public:
  virtual ~MasterKey() = default;

  // Names this key in the key store and in error messages. It is stable, and holds no secret.
  virtual std::string GetIdentifier() const = 0;
  virtual Result<std::string> WrapKey(std::string_view branch_key) = 0;
  // As WrapKey, but with one attempt, so that an outage delays no exit.
  virtual Result<std::string> WrapKeyOnce(std::string_view branch_key) {
    return WrapKey(branch_key);
  }
  // Fails unless `wrapped_key` is a result of this key's WrapKey.
  virtual Result<std::string> UnwrapKey(std::string_view wrapped_key) = 0;
  // Returns the version of this key that `wrapped_key` needs, or zero if a rotation of this key
  // keeps every earlier version usable. Does not block.
  virtual uint64_t GetKeyVersion(std::string_view /*wrapped_key*/) const { return 0; }
  // Returns false if this key is known to have no later version than that of `wrapped_key`. It
  // needs only the permission to unwrap, and can block.
  virtual bool MayHaveLaterVersion(std::string_view /*wrapped_key*/) { return false; }
};

// Parses `value`, that of the environment variable `variable_name`. No error repeats `value`.
Result<std::unique_ptr<MasterKey>> OpenMasterKey(std::string_view variable_name,
                                                 std::string_view value);

}  // namespace coldpage
