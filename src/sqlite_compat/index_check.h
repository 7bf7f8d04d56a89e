#pragma once

// Compares the entries of indexes with the keys that this process's SQLite computes from the rows.

#include <optional>

#include "btree/computed_index.h"
#include "util/sqlite_api.h"

namespace coldpage {

// Sets how many digits `connection` gives a real number as text. No effect before SQLite 3.52.
inline constexpr int kOldRealDigitCount = 15;
inline constexpr int kRealDigitCount = 17;
void SetRealDigitCount(sqlite3* connection, int digit_count);

// The sum of the key hashes in an index, less that of its table's rows. Empty if the database's
// contents prevent the comparison.
using KeyDifference = std::optional<uint64_t>;

struct IndexMismatch : ComputedIndex {
  // Its entries differ from the table's rows, or cannot be computed.
  bool has_other_keys = false;
  // A rebuild needs a function or collation that the application has defined or replaced.
  bool needs_application = false;
  KeyDifference key_difference = 0;
};

struct KeyCheckOptions {
  // Optional. The check calls the built-in functions that this connection has replaced.
  sqlite3* host = nullptr;
  // For the commit of a connection that has only the functions and collations of the check. It can
  // change no entry that the check cannot compute. So the STORED values that such an index reads
  // must not change either, and they count toward its KeyDifference.
  bool hashes_stored_inputs = false;
};

// Returns the members of `indexes` that differ from their tables. It skips the keys and conditions
// that need a function or collation that this SQLite lacks. Scans each index and its table.
Result<std::vector<IndexMismatch>> ListMismatchedIndexes(PageSource& pages,
                                                         std::span<const ComputedIndex> indexes,
                                                         const KeyCheckOptions& options = {});

// Some of the ListRecordPages of an index and of its table.
struct IndexPages {
  ComputedIndex index;
  std::vector<PageNumber> index_pages;
  std::vector<PageNumber> table_pages;
};

// Returns a value for each of `parts`. It skips the same keys as ListMismatchedIndexes.
Result<std::vector<KeyDifference>> ListKeyDifferences(PageSource& pages,
                                                      const DatabaseHeader& header,
                                                      std::vector<SchemaEntry> schema,
                                                      std::span<const IndexPages> parts,
                                                      const KeyCheckOptions& options);

// See MayUseReplaceableFunction. Only damage explains a mismatch of a plain index.
enum class OrdinaryIndexKind : uint8_t { kPlain, kReplaceable };

// Returns the first index of `kind` that is not computed, and differs from its table or has keys
// out of order in a page. It skips those that this SQLite cannot use. Scans each index and its
// table.
Result<std::optional<IndexMismatch>> FindMismatchedOrdinaryIndex(PageSource& pages,
                                                                 OrdinaryIndexKind kind);

// Describes an index with `needs_application`, and the remedy.
std::string DescribeApplicationIndex(const IndexMismatch& index);

}  // namespace coldpage
