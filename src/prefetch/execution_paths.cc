#include "prefetch/execution_paths.h"

#include <algorithm>
#include <cstring>

namespace coldpage {
namespace {

// Further branches are followed one way only.
constexpr size_t kMaxWaitingPathCount = 32;
constexpr size_t kMaxWaitingRegisterCount = 1 << 16;

}  // namespace

ExecutionPaths::ExecutionPaths(const Routine& routine) : routine_(routine) {
  Register unassigned = Register::CreateUnknown(1);
  unassigned.is_assigned = false;
  current_.registers.assign(routine.register_count, unassigned);
}

ExecutionPath* ExecutionPaths::FindFirstWaiting(int context) {
  ExecutionPath* first = nullptr;
  for (ExecutionPath& path : waiting_) {
    if (path.context == context && (first == nullptr || path.address < first->address)) {
      first = &path;
    }
  }
  return first;
}

void ExecutionPaths::MergeInto(ExecutionPath& target, const ExecutionPath& source) const {
  for (size_t index = 0; index < target.registers.size(); ++index) {
    Register& value = target.registers[index];
    // Most registers are unchanged copies. A difference in padding only takes the slower path.
    // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison)
    if (std::memcmp(&value, &source.registers[index], sizeof(Register)) == 0) continue;
    if (std::ranges::count(routine_.shared_registers, static_cast<int>(index)) != 0) continue;
    value = MergeRegisters(value, source.registers[index]);
  }
}

void ExecutionPaths::SwitchTo(ExecutionPath& path) {
  for (const int index : routine_.shared_registers)
    path.registers[index] = current_.registers[index];
  std::swap(current_, path);
}

void ExecutionPaths::Remove(ExecutionPath& path) {
  free_registers_.push_back(std::move(path.registers));
  std::swap(path, waiting_.back());
  waiting_.pop_back();
}

void ExecutionPaths::Fork(int address, double share) {
  const Location location{address, current_.context};
  auto path =
      std::ranges::find_if(waiting_, [&](const Location& other) { return other == location; });
  if (path != waiting_.end()) {
    MergeInto(*path, current_);
  } else {
    if (waiting_.size() >= kMaxWaitingPathCount ||
        waiting_.size() * current_.registers.size() > kMaxWaitingRegisterCount) {
      return;
    }
    path = waiting_.insert(waiting_.end(), {location, 0});
    if (!free_registers_.empty()) {
      path->registers = std::move(free_registers_.back());
      free_registers_.pop_back();
    }
    path->registers = current_.registers;
  }
  path->probability += current_.probability * share;
  current_.probability *= 1 - share;
}

void ExecutionPaths::Reschedule() {
  while (ExecutionPath* path = FindFirstWaiting(current_.context)) {
    if (path->address > current_.address) return;
    if (path->address < current_.address) {
      SwitchTo(*path);
      continue;
    }
    MergeInto(current_, *path);
    current_.probability += path->probability;
    Remove(*path);
  }
}

void ExecutionPaths::LeaveContext(Location target) {
  ExecutionPath* remaining = FindFirstWaiting(current_.context);
  static_cast<Location&>(current_) = target;
  if (remaining != nullptr) SwitchTo(*remaining);
}

bool ExecutionPaths::EndCurrent() {
  ExecutionPath* next = FindFirstWaiting(current_.context);
  if (next == nullptr) return false;
  next->probability += current_.probability;
  SwitchTo(*next);
  Remove(*next);
  return true;
}

void ExecutionPaths::AbsorbPathsBefore(int address) {
  for (ExecutionPath* path = FindFirstWaiting(current_.context);
       path != nullptr && path->address < address; path = FindFirstWaiting(current_.context)) {
    MergeInto(current_, *path);
    current_.probability += path->probability;
    Remove(*path);
  }
}

void ExecutionPaths::DiscardContext(int context) {
  while (ExecutionPath* path = FindFirstWaiting(context)) {
    current_.probability += path->probability;
    Remove(*path);
  }
}

}  // namespace coldpage
