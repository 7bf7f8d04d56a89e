#include "server/query/push_tracker.h"

#include "server/query/pushed_change.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

constexpr size_t kMaxTrackedClientCount = 16384;

uint64_t HashPushedChanges(std::span<const BoundStatement> changes) {
  uint64_t hash = 0;
  for (const BoundStatement& change : changes) {
    hash = ComputeChecksum(change.sql, hash);
    for (const SqlValue& value : change.arguments) hash = HashPushedValue(value, hash);
  }
  return hash;
}

}  // namespace

PushTracker& GetPushTracker() {
  static auto* const tracker = new PushTracker();
  return *tracker;
}

uint64_t PushTracker::ComputeClientKey(std::string_view database_name, std::string_view client_id) {
  return ComputeChecksum(client_id, ComputeChecksum(database_name));
}

PushTracker::ClientState& PushTracker::GetClientState(uint64_t client_key) {
  if (recent_states_.size() >= kMaxTrackedClientCount && !recent_states_.contains(client_key)) {
    older_states_ = std::exchange(recent_states_, {});
  }
  if (auto older = older_states_.extract(client_key)) recent_states_.insert(std::move(older));
  return recent_states_[client_key];
}

void PushTracker::RecordRead(uint64_t client_key, const std::optional<PushPosition>& position) {
  const MutexLock lock(mutex_);
  ClientState& state = GetClientState(client_key);
  state.has_read = true;
  state.read_position = position;
}

void PushTracker::RecordPush(uint64_t client_key, const PushPosition& position,
                             std::span<const BoundStatement> changes) {
  const uint64_t change_hash = HashPushedChanges(changes);
  const MutexLock lock(mutex_);
  ClientState& state = GetClientState(client_key);
  state.pushed_position = position;
  state.change_count = changes.size();
  state.change_hash = change_hash;
}

bool PushTracker::DetectOverlap(uint64_t client_key, const PushPosition& saved,
                                std::span<const BoundStatement> changes) {
  MutexLock lock(mutex_);
  const ClientState state = GetClientState(client_key);
  lock.unlock();
  if (state.read_position == saved) return false;
  // With pushOperationsThreshold, several pushes follow one read.
  const bool can_overlap =
      state.pushed_position == saved
          ? changes.size() > state.change_count &&
                HashPushedChanges(changes.first(state.change_count)) == state.change_hash
          : state.has_read;
  lock.lock();
  if (can_overlap) GetClientState(client_key) = {};
  return can_overlap;
}

std::shared_ptr<void> PushTracker::StartPush(const std::string& database_name) {
  std::shared_ptr<void> push = std::make_shared<bool>();
  const MutexLock lock(mutex_);
  std::erase_if(running_pushes_, [](const auto& entry) { return entry.second.expired(); });
  running_pushes_.emplace(database_name, push);
  return push;
}

std::vector<std::weak_ptr<void>> PushTracker::ListRunningPushes(const std::string& database_name) {
  std::vector<std::weak_ptr<void>> pushes;
  const MutexLock lock(mutex_);
  const auto [begin, end] = running_pushes_.equal_range(database_name);
  for (auto entry = begin; entry != end; ++entry) pushes.push_back(entry->second);
  return pushes;
}

}  // namespace coldpage
