#pragma once

// The bytecode of one statement, decoded from the rows of EXPLAIN.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "btree/page_source.h"
#include "prefetch/bytecode/bound_statement.h"
#include "prefetch/bytecode/memory_charge.h"
#include "prefetch/bytecode/register.h"

namespace coldpage {

inline constexpr int kMaxRegisterCount = 1 << 15;  // Cursor numbers have the same limit.
inline constexpr int kSeekEqualityFlag = 0x02;     // In P5 of kOpenTree: every seek is by equality.

struct ExplainRow {
  std::string opcode_name;
  int p1 = 0;
  int p2 = 0;
  int p3 = 0;
  std::optional<std::string> p4;
  int p5 = 0;
};

struct Instruction : OpcodeInfo {
  int p1 = 0;
  int p2 = 0;
  int p3 = 0;
  int p5 = 0;
  // P4 as an integer. For functions, the argument count. For kProgram, the routine index.
  int count = 0;
  // Seeks, loop starts and index range tests: the address of the loop's Next or Prev, or zero.
  int loop_end = 0;
  // Set by AnalyzeDataFlow if the result, or for kOpenTree a value of the tree, can change which
  // pages are read.
  bool is_relevant = false;
  bool guards_seek = false;  // kIsNull: it skips the seek whose key it tests.
  bool is_sorter = false;    // kOpenEphemeral: it keeps rows with equal keys.
  std::string text;          // P4. For functions, the name.
  SqlValue constant;         // kConstant, and the default value of kColumn.
  KeyInfo key_info;
  std::vector<int> integers;  // P4, if it is a list of integers.
  // LIMIT and OFFSET counters and aggregates: the cursors of the loops that repeat this
  // instruction without resetting its register.
  std::vector<int> loop_cursors;

  // Returns the register that the instruction writes, or zero.
  int GetOutputRegister() const;
};

// The main program or a trigger. Every register range and cursor that an instruction names is
// below the counts.
struct Routine {
  std::vector<Instruction> instructions;
  int register_count = 0;
  int cursor_count = 0;
  // Counters and row sets. All execution paths share them.
  std::vector<int> shared_registers;
};

struct Program {
  std::vector<Routine> routines;  // The main program, then its triggers.
  std::vector<SqlValue> arguments;
  std::map<std::string, std::string> virtual_table_names;  // By the P4 text of VOpen.
  MemoryCharge memory_charge;
};

// `rows` holds one list for each routine. `sql` supplies the blob literals, which EXPLAIN cuts at a
// zero byte. Returns no routines if the program has too many registers, loops or counters.
Program DecodeProgram(const std::vector<std::vector<ExplainRow>>& rows, std::string_view sql);

}  // namespace coldpage
