#include "util/strand.h"

#include "util/exceptions.h"

namespace coldpage {
namespace {

// After this many, a strand whose functions post further ones lets other tasks run.
constexpr int kMaxStrandRoundCount = 16;

}  // namespace

bool Strand::AddEntry(std::unique_ptr<BaseEntry> entry) {
  const MutexLock lock(mutex_);
  entries_.push_back(std::move(entry));
  return !std::exchange(is_running_, true);
}

void Strand::ScheduleEntries() {
  try {
    loops_.PostTask([self = shared_from_this()] { self->RunEntries(); });
  } catch (const std::bad_alloc&) {
    const MutexLock lock(mutex_);
    is_running_ = false;  // The next entry starts the strand.
  }
}

void Strand::RunEntries() {
  const std::shared_ptr<Strand> self = shared_from_this();  // An entry can own the strand's owner.
  for (int round = 0; round < kMaxStrandRoundCount; ++round) {
    {
      const MutexLock lock(mutex_);
      is_running_ = !entries_.empty();
      if (!is_running_) return;
      running_entries_.swap(entries_);
    }
    for (std::unique_ptr<BaseEntry>& entry : running_entries_) {
      LogExceptions([&entry] { entry->RunFunction(); });
      entry.reset();
    }
    running_entries_.clear();
  }
  ScheduleEntries();
}

}  // namespace coldpage
