// SQLite has no setter for changes() and total_changes(), and a replacement of those functions
// cannot tell when a trigger has reset them (journal/stream-semantics.md). So this file writes the
// two fields of the connection object. It assumes no layout: it finds their offsets on a scratch
// connection, and verifies them through the public getters.

#include "execution/change_counters.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <vector>

namespace coldpage {
namespace {

struct CounterOffsets {
  size_t change_count = 0;
  size_t total_change_count = 0;
};

void StoreField(sqlite3* connection, size_t offset, int64_t value) {
  std::memcpy(reinterpret_cast<char*>(connection) + offset, &value, sizeof(value));
}

// Returns the offset of the field that `get_count` reads, and changes that field's value.
std::optional<size_t> FindFieldOffset(sqlite3* connection, sqlite3_int64 (*get_count)(sqlite3*)) {
  const int64_t count = get_count(connection);
  std::vector<int64_t> words(sqlite3_msize(connection) / sizeof(count));
  std::memcpy(words.data(), connection, words.size() * sizeof(count));
  if (std::ranges::count(words, count) != 1) return std::nullopt;
  const size_t offset = (std::ranges::find(words, count) - words.begin()) * sizeof(count);
  StoreField(connection, offset, ~count);
  return get_count(connection) == ~count ? std::optional(offset) : std::nullopt;
}

Result<CounterOffsets> FindCounterOffsets() {
  // No other field equals the resulting counts, 311 and 622.
  constexpr const char* kProbeSql =
      "CREATE TABLE t(n PRIMARY KEY) WITHOUT ROWID;"
      "WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT 311) "
      "INSERT INTO t SELECT n FROM s;"
      "DELETE FROM t";
  sqlite3* connection = nullptr;
  int result_code = sqlite3_open_v2(":memory:", &connection, SQLITE_OPEN_READWRITE, nullptr);
  const SqliteHandle handle(connection);
  if (result_code == SQLITE_OK) {
    result_code = sqlite3_exec(connection, kProbeSql, nullptr, nullptr, nullptr);
  }
  if (result_code == SQLITE_NOMEM) throw std::bad_alloc();  // The next call tries again.
  if (result_code == SQLITE_OK) {
    const auto change_offset = FindFieldOffset(connection, sqlite3_changes64);
    const auto total_offset = FindFieldOffset(connection, sqlite3_total_changes64);
    if (change_offset && total_offset) return CounterOffsets{*change_offset, *total_offset};
  }
  return MakeError(StatusCode::kUnsupported,
                   "cannot locate the change counters of SQLite {} (result_code={})",
                   sqlite3_libversion(), result_code);
}

const Result<CounterOffsets>& GetCounterOffsets() {
  static const auto* const offsets = new Result<CounterOffsets>(FindCounterOffsets());
  return *offsets;
}

}  // namespace

Status CheckChangeCountsAreSettable() { return GetCounterOffsets().status(); }

ChangeCounts GetChangeCounts(sqlite3* connection) {
  return {.last_insert_rowid = sqlite3_last_insert_rowid(connection),
          .change_count = sqlite3_changes64(connection),
          .total_change_count = sqlite3_total_changes64(connection)};
}

void SetChangeCounts(sqlite3* connection, const ChangeCounts& counts) {
  const CounterOffsets& offsets = *GetCounterOffsets();
  sqlite3_set_last_insert_rowid(connection, counts.last_insert_rowid);
  StoreField(connection, offsets.change_count, counts.change_count);
  StoreField(connection, offsets.total_change_count, counts.total_change_count);
}

}  // namespace coldpage
