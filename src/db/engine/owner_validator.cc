#include "db/engine/owner_validator.h"

#include "util/log.h"

namespace coldpage {
namespace {

// Longer than the intervals of a running preload, so that its node sends no further request.
constexpr Duration kMaxChangeReadInterval = std::chrono::seconds(10);

}  // namespace

Status OwnerValidator::ReadChanges(NameList& changes) {
  const FifoSemaphore::Permit lock = read_lock_.Acquire(Duration::max());
  RETURN_IF_ERROR(engine_.change_log.RefreshList(changes));
  read_deadline_ = engine_.runtime.GetTime() + kMaxChangeReadInterval;
  uint64_t sequence = std::exchange(next_sequence_, changes.GetEndSequence());
  if (sequence < changes.first_sequence || sequence > next_sequence_) {
    for (const auto& database : registry_.ListDatabases()) database->StartOwnerValidation();
    return {};
  }
  for (; sequence < next_sequence_; ++sequence) {
    const std::string& name = changes.database_names[sequence - changes.first_sequence];
    if (const auto database = registry_.Find(name)) database->StartOwnerValidation();
  }
  return {};
}

void OwnerValidator::ReadChangesIfOverdue() {
  for (const auto& database : registry_.ListDatabases()) database->RepeatFailedOwnerValidation();
  if (engine_.runtime.GetTime() < read_deadline_.load()) return;
  const size_t member_count = engine_.options.lease->list_member_ids().size();
  // On average one node of the fleet appends them in each interval. After an error they stay
  // pending.
  if (member_count <= 1 || engine_.runtime.GenerateRandom() % member_count == 0) {
    std::ignore = engine_.change_log.AppendPendingChanges();
  }
  if (const Status status = ReadChanges(changes_); !status.ok()) {
    GetLogger().debug("cannot read the change log: {}", status.ToString());
  }
}

}  // namespace coldpage
