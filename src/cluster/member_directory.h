#pragma once

#include <map>

#include "fetch/conditional_object.h"

namespace coldpage {

// By node id. The URL of a lease holder that serves no requests is empty.
using HolderUrls = std::map<std::string, std::string>;

// An object with the nodes that held their leases at a recent listing. It
// is a hint, which any node rebuilds. Not thread-safe.
class MemberDirectory {
 public:
  explicit MemberDirectory(FetchScheduler& scheduler);

  // Returns whether the object is intact and differs from the last one that was read. Blocks.
  Result<bool> Read();
  const HolderUrls& GetHolders() const { return holders_; }
  // Replaces the object that was read last, unless it has the same content or was replaced since.
  // So a listing that follows a Read never overwrites a later listing. Blocks.
  Status Publish(const HolderUrls& holders);

 private:
  const ConditionalObject object_;
  std::string etag_;  // Empty if the object is missing.
  bool is_intact_ = false;
  HolderUrls holders_;
};

FetchOptions MakeMembershipFetchOptions();
// Returns the URL in the live lease of a node, or an empty string. Blocks.
std::string ReadNodeUrl(FetchScheduler& scheduler, const std::string& node_id);

}  // namespace coldpage
