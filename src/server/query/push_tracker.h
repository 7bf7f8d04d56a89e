#pragma once

#include <map>
#include <memory>
#include <span>

#include "prefetch/bytecode/bound_statement.h"
#include "server/query/push_records.h"
#include "util/mutex.h"

namespace coldpage {

// Detects a push that begins with changes which are already saved. Thread-safe.
//
// The client reads its position in one request, and sends the later changes in the next ones, which
// name only their last change id. An earlier push whose request has timed out can commit in
// between.
class PushTracker {
 public:
  static uint64_t ComputeClientKey(std::string_view database_name, std::string_view client_id);

  // The client has read `position`, or has found none.
  void RecordRead(uint64_t client_key, const std::optional<PushPosition>& position);
  // The transaction of a push is about to commit.
  void RecordPush(uint64_t client_key, const PushPosition& position,
                  std::span<const BoundStatement> changes);
  // Returns whether `changes` can start before the `saved` position. It then discards the client's
  // state, so that a false positive does not repeat.
  bool DetectOverlap(uint64_t client_key, const PushPosition& saved,
                     std::span<const BoundStatement> changes);

  // A push counts as running until the result is destroyed.
  std::shared_ptr<void> StartPush(const std::string& database_name);
  // Each result expires when its push has ended.
  std::vector<std::weak_ptr<void>> ListRunningPushes(const std::string& database_name);

 private:
  struct ClientState {
    bool has_read = false;
    std::optional<PushPosition> read_position;
    // The next three describe the last push.
    std::optional<PushPosition> pushed_position;
    size_t change_count = 0;
    uint64_t change_hash = 0;
  };

  // Keeps the state of at least the last kMaxTrackedClientCount clients.
  ClientState& GetClientState(uint64_t client_key) REQUIRES(mutex_);

  Mutex mutex_;
  std::multimap<std::string, std::weak_ptr<void>> running_pushes_ GUARDED_BY(mutex_);
  std::map<uint64_t, ClientState> recent_states_ GUARDED_BY(mutex_);
  std::map<uint64_t, ClientState> older_states_ GUARDED_BY(mutex_);
};

// Returns the tracker of this process.
PushTracker& GetPushTracker();

}  // namespace coldpage
