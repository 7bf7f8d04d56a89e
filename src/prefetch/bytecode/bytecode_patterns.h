#pragma once

// Recognizes the instruction sequences that SQLite generates for some SQL constructs.

#include "prefetch/bytecode/program.h"

namespace coldpage {

// Returns the address at which the branches of the jump at `address` meet, if they only compute
// values, as in CASE and coalesce(). Returns zero otherwise.
int FindExpressionEnd(const Routine& routine, int address);

// Returns whether the instruction at `address` records that an EXISTS subquery found a row.
bool IsExistsResult(const Routine& routine, int address);

// Returns whether the jump at `address` tests the result of LIKE or GLOB.
bool IsPatternTest(const Routine& routine, int address);

// Returns whether P2 of `opcode` is an address, which is zero if the instruction never jumps.
bool CanJumpToP2(Opcode opcode);
// Returns the root page that a kOpenTree opens, or zero if it is not a tree of the main database.
PageNumber GetOpenedRootPage(const Instruction& open);
// Returns the first register and the length of the key that ends the loop of `next`, which is a
// Next or Prev. The length is zero if the loop has no such key.
std::pair<int, int> FindLoopEndKey(const Routine& routine, const Instruction& next);

// Returns the register through which the DecrJumpZero `limit` ends a GROUP BY, or zero.
int FindAbortFlag(const Routine& routine, const Instruction& limit);

// How a full top-N sorter leaves a loop whose rows arrive partly sorted.
struct SorterExit {
  int address = 0;  // Zero if it never does.
  bool leaves_inner_loop_only = false;
};
// `address` is that of the sorter's IfNotZero.
SorterExit FindSorterExit(const Routine& routine, int address);

// Sets Instruction::guards_seek.
void ResolveSeekGuards(Routine& routine);
// Returns the cursor of the table row whose index entry the IdxDelete at `address` removes.
int FindRowCursor(const Routine& routine, int address);
// Makes a failed uniqueness check continue as a passed one does.
void SkipConflictErrors(Routine& routine);

// Returns the register in which a min() or max() at `address` reports that it has kept its value,
// or zero. The bare columns of an aggregate query are not read from such a row.
int FindSkipFlag(const Routine& routine, int address);

}  // namespace coldpage
