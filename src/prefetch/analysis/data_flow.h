#pragma once

#include <map>
#include <set>

#include "prefetch/bytecode/program.h"
#include "prefetch/pages/page_reader.h"

namespace coldpage {

// How a column affects the pages that a program reads, from the weakest use to the strongest.
enum class ColumnRole : uint8_t {
  kEmbeddedSeek,  // It leads only to a seek into a tree that is embedded in this database.
  kFilter,        // It decides for which rows of a long loop further pages are read.
  kSmallSeekKey,  // It leads only to a seek into a tree that is small enough to fetch whole.
  kCondition,     // It bounds an index range, or filters or orders rows under a LIMIT.
  kSeekKey,       // It is part of the key of a seek into a tree that has to be fetched.
};

using TreeColumn = std::pair<PageNumber, int>;  // The root page and the column.

// Sets Instruction::is_relevant, and adds to `uses` the columns whose join index sections would
// let the interpreter name more leaves.
void AnalyzeDataFlow(Program& program, PageReader& reader, std::map<TreeColumn, ColumnRole>& uses);

}  // namespace coldpage
