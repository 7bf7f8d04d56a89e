#pragma once

#include <string>

#include "util/runtime.h"
#include "util/status.h"

namespace coldpage {

// Background work requests only the release of a database that its owner does not have open.
// kPreempt also ends the transactions that delay the release. See Ownership::IsPreempted.
// kForReader is as kAlways, but does not count as a waiting writer, so it ends no idle transaction.
// It gets kBusy where kAlways would end one.
enum class ReleaseCondition { kAlways, kIfClosed, kPreempt, kForReader };

// The query parameter that turns kAlways into kForReader. Earlier releases ignore it.
inline constexpr std::string_view kForReaderParameter = "for_reader";

// Returns the path of a release request, without the database's name.
constexpr std::string_view GetReleasePathPrefix(ReleaseCondition condition) {
  if (condition == ReleaseCondition::kPreempt) return "/internal/preempt/";
  return condition == ReleaseCondition::kIfClosed ? "/internal/release-closed/"
                                                  : "/internal/release/";
}

// Followed by <node id>/<database name>.
inline constexpr std::string_view kErasePathPrefix = "/internal/erase/";

// Requests to other nodes. Thread-safe.
class PeerClient {
 public:
  virtual ~PeerClient() = default;

  // Asks the node at `node_url` to run Engine::ReleaseDatabase. Blocks for at most `timeout`. The
  // reply proves nothing: the caller reads the manifest again.
  virtual Status RequestRelease(const std::string& node_url, const std::string& database_name,
                                ReleaseCondition condition, Duration timeout) = 0;
  // Asks node `node_id` to run EraseCachedDatabase. Blocks for at most `timeout`.
  virtual Status RequestErasure(const std::string& /*node_url*/, const std::string& /*node_id*/,
                                const std::string& /*database_name*/, Duration /*timeout*/) {
    return {StatusCode::kUnsupported, "this peer client sends no erasure requests"};
  }
};

}  // namespace coldpage
