#include "prefetch/interpreter/execution_paths.h"

#include <bit>

#include "prefetch/bytecode/bytecode_patterns.h"

namespace coldpage {
namespace {

constexpr size_t kMaxSavedRegisterCount = 1 << 16;  // Bounds the memory of the waiting paths.

}  // namespace

ExecutionPaths::ExecutionPaths(const Routine& routine) : saved_masks_(routine.register_count) {
  Register unassigned = Register::CreateUnknown(1);
  unassigned.is_assigned = false;
  registers_.assign(routine.register_count, unassigned);
  for (const int index : routine.shared_registers) saved_masks_[index] = ~PathMask{0};
  for (const Instruction& instruction : routine.instructions) {
    if (instruction.opcode != Opcode::kDecrJumpZero) continue;
    if (const int flag = FindAbortFlag(routine, instruction)) saved_masks_[flag] = ~PathMask{0};
  }
}

bool ExecutionPaths::IsCurrentCertain() const {
  for (PathMask mask = waiting_mask_; mask != 0; mask &= mask - 1) {
    if (waiting_[std::countr_zero(mask)].probability > 0) return false;
  }
  return true;
}

std::vector<Location> ExecutionPaths::ListLocations() const {
  std::vector<Location> locations = {{current_.address, current_.context}};
  for (PathMask mask = waiting_mask_; mask != 0; mask &= mask - 1) {
    locations.push_back(waiting_[std::countr_zero(mask)]);
  }
  return locations;
}

void ExecutionPaths::SaveRegister(int index) {
  for (PathMask mask = waiting_mask_ & ~saved_masks_[index]; mask != 0; mask &= mask - 1) {
    waiting_[std::countr_zero(mask)].saved_registers.emplace_back(index, registers_[index]);
  }
  saved_masks_[index] |= waiting_mask_;
}

ExecutionPaths::WaitingPath* ExecutionPaths::FindFirstWaiting(int context) {
  WaitingPath* first = nullptr;
  for (PathMask mask = waiting_mask_; mask != 0; mask &= mask - 1) {
    WaitingPath& path = waiting_[std::countr_zero(mask)];
    if (path.context == context && (first == nullptr || path.address < first->address)) {
      first = &path;
    }
  }
  return first;
}

void ExecutionPaths::Absorb(WaitingPath& path) {
  copied_register_count_ += path.saved_registers.size();
  for (const auto& [index, saved] : path.saved_registers) {
    Register& value = GetMutableRegister(index);
    value = MergeRegisters(value, saved);
  }
  current_.probability += path.probability;
  Remove(path);
}

void ExecutionPaths::SwitchTo(WaitingPath& path) {
  copied_register_count_ += path.saved_registers.size();
  for (auto& [index, saved] : path.saved_registers) std::swap(GetMutableRegister(index), saved);
  std::swap<ExecutionPath>(current_, path);
}

void ExecutionPaths::Remove(WaitingPath& path) {
  for (const auto& [index, saved] : path.saved_registers) saved_masks_[index] &= ~GetMask(path);
  path.saved_registers.clear();
  waiting_mask_ &= ~GetMask(path);
}

void ExecutionPaths::Fork(int address, double share) {
  const Location location{address, current_.context};
  PathMask mask = waiting_mask_;
  while (mask != 0 && location != waiting_[std::countr_zero(mask)]) mask &= mask - 1;
  const size_t path_index = mask != 0 ? std::countr_zero(mask) : std::countr_one(waiting_mask_);
  if (path_index == kMaxWaitingPathCount ||
      path_index * registers_.size() > kMaxSavedRegisterCount) {
    return;
  }
  WaitingPath& path = waiting_[path_index];
  if (mask == 0) static_cast<ExecutionPath&>(path) = {location, 0};
  waiting_mask_ |= GetMask(path);
  copied_register_count_ += path.saved_registers.size();
  for (auto& [index, saved] : path.saved_registers) {
    saved = MergeRegisters(saved, registers_[index]);
  }
  path.probability += current_.probability * share;
  current_.probability *= 1 - share;
}

void ExecutionPaths::Reschedule() {
  while (WaitingPath* path = FindFirstWaiting(current_.context)) {
    if (path->address > current_.address) return;
    if (path->address < current_.address) {
      SwitchTo(*path);
    } else {
      Absorb(*path);
    }
  }
}

void ExecutionPaths::LeaveContext(Location target) {
  WaitingPath* remaining = FindFirstWaiting(current_.context);
  static_cast<Location&>(current_) = target;
  if (remaining != nullptr) SwitchTo(*remaining);
}

bool ExecutionPaths::EndCurrent() {
  WaitingPath* next = FindFirstWaiting(current_.context);
  if (next == nullptr) return false;
  next->probability += current_.probability;
  SwitchTo(*next);
  Remove(*next);
  return true;
}

void ExecutionPaths::AbsorbPathsBefore(int address) {
  for (WaitingPath* path = FindFirstWaiting(current_.context);
       path != nullptr && path->address < address; path = FindFirstWaiting(current_.context)) {
    Absorb(*path);
  }
}

void ExecutionPaths::DiscardContext(int context) {
  while (WaitingPath* path = FindFirstWaiting(context)) {
    current_.probability += path->probability;
    Remove(*path);
  }
}

}  // namespace coldpage
