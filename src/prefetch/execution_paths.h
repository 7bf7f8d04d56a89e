#pragma once

// A branch on an unknown value is followed both ways. The path with the lowest address runs first,
// and paths that reach the same address merge, so the cost of a branch ends where its two sides
// meet. Paths have their own registers, and share their cursors.

#include <vector>

#include "prefetch/program.h"

namespace coldpage {

struct Location {
  int address = 0;
  int context = 0;  // The entry address of the running subroutine or coroutine, or zero.

  bool operator==(const Location&) const = default;
};

struct ExecutionPath : Location {
  // Of reaching this location. Zero on a path that is possible and not expected.
  double probability = 1;
  std::vector<Register> registers;
};

class ExecutionPaths {
 public:
  explicit ExecutionPaths(const Routine& routine);

  ExecutionPath& GetCurrent() { return current_; }
  bool HasWaitingPaths() const { return !waiting_.empty(); }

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
  // Returns the waiting path of `context` with the lowest address, or null.
  ExecutionPath* FindFirstWaiting(int context);
  void MergeInto(ExecutionPath& target, const ExecutionPath& source) const;
  void SwitchTo(ExecutionPath& path);
  void Remove(ExecutionPath& path);

  const Routine& routine_;
  ExecutionPath current_;
  std::vector<ExecutionPath> waiting_;
  std::vector<std::vector<Register>> free_registers_;
};

}  // namespace coldpage
