#include "db/engine/leased_engine.h"

#include "db/lease/lease_store.h"

namespace coldpage {
namespace {

constexpr int kMaxLeaseAttemptCount = 16;
// After each conflict, the search starts at a random index in a range that is larger by this count.
constexpr int kLeaseIndexRangeStep = 32;

// Lease objects are never deleted, so the ids of finished commands are reused.
Result<std::string> FindUnusedNodeId(FetchScheduler& scheduler, uint64_t first_index) {
  for (uint64_t index = first_index;; ++index) {
    std::string node_id = fmt::format("{}{}", kCommandNodeIdPrefix, index);
    ASSIGN_OR_RETURN(const ObservedLease lease, ReadLease(scheduler, node_id));
    if (lease.etag.empty() || (lease.record && lease.record->state == LeaseState::kEnded))
      return node_id;
  }
}

}  // namespace

Result<Engine*> LeasedEngine::GetEngine() {
  const MutexLock lock(mutex_);
  // Concurrent commands can choose the same id, and only one of them gets its lease.
  for (int attempt_count = 0; !engine_; ++attempt_count) {
    if (attempt_count == kMaxLeaseAttemptCount) {
      return MakeError(StatusCode::kUnavailable, "no lease after {} attempts", attempt_count);
    }
    const uint64_t first_index = attempt_count == 0
                                     ? 0
                                     : unleased_engine_.GetRuntime().GenerateRandom() %
                                           (uint64_t{kLeaseIndexRangeStep} * attempt_count);
    ASSIGN_OR_RETURN(std::string node_id,
                     FindUnusedNodeId(unleased_engine_.GetScheduler(), first_index));
    options_.lease = LeaseOptions{.node_id = std::move(node_id)};
    Result<std::unique_ptr<Engine>> engine = Engine::Create(options_);
    if (engine.status().code() == StatusCode::kFenced) continue;
    RETURN_IF_ERROR(engine);
    if ((*engine)->GetStats().has_valid_lease) engine_ = *std::move(engine);
  }
  return engine_.get();
}

}  // namespace coldpage
