#pragma once

// The valid data from which the targets make their seeds.

#include "prefetch/prefetcher.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/packed_database.h"

namespace coldpage::fuzz {

inline constexpr uint32_t kSamplePageSize = 512;
// The targets skip a version that declares more pages, since reading it is slow but not a fault.
inline constexpr uint32_t kMaxFuzzedPageCount = 2000;

// Returns a SQLite file with several kinds of trees. `settings` are the pragmas that precede it.
std::string CreateSampleFile(int row_count, const std::string& settings = "");
// Returns `file` after `sql`.
std::string ChangeSampleFile(const std::string& file, const std::string& sql);
std::vector<BoundStatement> ListSampleStatements();

// A sample file whose trees are too large to be embedded, with an overlay and a log.
PackedDatabase& GetSampleDatabase();
// Returns the bytes of the segments of GetSampleDatabase, oldest first.
Inputs ListSampleSegments();

// Plans `statements` with the prefetch interpreter, before and after its first round.
void RunInterpreter(PackedDatabase& database, std::span<const BoundStatement> statements);

}  // namespace coldpage::fuzz
