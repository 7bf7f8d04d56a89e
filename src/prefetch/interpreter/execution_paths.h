#pragma once

// A branch on an unknown value is followed both ways. The path with the lowest address runs first,
// and paths that reach the same address merge, so the cost of a branch ends where its two sides
// meet. Paths share their cursors. A waiting path stores only the registers that were written since
// it last ran, so a branch costs time in proportion to those writes and not to the register count.

#include <array>
#include <utility>
#include <vector>

#include "prefetch/bytecode/program.h"

namespace coldpage {

struct Location {
  int address = 0;
  int context = 0;  // The entry address of the running subroutine or coroutine, or zero.

  bool operator==(const Location&) const = default;
};

struct ExecutionPath : Location {
  // Of reaching this location. Zero on a path that is possible and not expected.
  double probability = 1;
};

class ExecutionPaths {
 public:
  explicit ExecutionPaths(const Routine& routine);

  ExecutionPath& GetCurrent() { return current_; }
  bool HasWaitingPaths() const { return waiting_mask_ != 0; }
  // Returns whether every waiting path is unexpected.
  bool IsCurrentCertain() const;
  // Returns the locations of all paths, the current one first.
  std::vector<Location> ListLocations() const;

  // The registers of the current path.
  Key GetRegisters() const { return registers_; }
  bool IsRegisterShared(int index) const { return saved_masks_[index] == ~PathMask{0}; }
  // The result must not be written after a call that forks or switches paths.
  Register& GetMutableRegister(int index) {
    if ((waiting_mask_ & ~saved_masks_[index]) != 0) SaveRegister(index);
    return registers_[index];
  }
  // Most columns are unknown in every row, and then need no copy and no merge.
  void SetRegister(int index, const Register& value) {
    if (!value.IsSameUnknown(registers_[index])) GetMutableRegister(index) = value;
  }
  // Returns how many registers were merged or exchanged since the last call.
  size_t TakeCopiedRegisterCount() { return std::exchange(copied_register_count_, 0); }

  // Adds a copy of the current path at `address`, with `share` of its probability.
  void Fork(int address, double share);
  // Merges or switches paths so that the current one has the lowest address of its context.
  void Reschedule();
  // Moves the current path to `target`. Paths that remain in the context that it left run first.
  void LeaveContext(Location target);
  // Ends the current path. Returns false if none remains.
  bool EndCurrent();
  // Merges the paths of the current context that wait before `address` into the current one.
  void AbsorbPathsBefore(int address);
  // Drops the paths that wait in a coroutine that starts again.
  void DiscardContext(int context);

 private:
  using PathMask = uint32_t;  // One bit for each element of `waiting_`.
  // Further branches are followed one way only.
  static constexpr size_t kMaxWaitingPathCount = 32;

  struct WaitingPath : ExecutionPath {
    std::vector<std::pair<int, Register>> saved_registers;  // With their indexes.
  };

  PathMask GetMask(const WaitingPath& path) const {
    return PathMask{1} << (&path - waiting_.data());
  }
  // Copies the register to the waiting paths that still share it with the current one.
  void SaveRegister(int index);
  // Returns the waiting path of `context` with the lowest address, or null.
  WaitingPath* FindFirstWaiting(int context);
  void Absorb(WaitingPath& path);
  void SwitchTo(WaitingPath& path);
  void Remove(WaitingPath& path);

  ExecutionPath current_;
  std::vector<Register> registers_;
  std::vector<PathMask> saved_masks_;  // By register: the paths that need no copy of it.
  PathMask waiting_mask_ = 0;
  size_t copied_register_count_ = 0;
  std::array<WaitingPath, kMaxWaitingPathCount> waiting_;
};

}  // namespace coldpage
