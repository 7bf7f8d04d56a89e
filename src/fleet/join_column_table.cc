#include "fleet/join_column_table.h"

#include "util/coding.h"

namespace coldpage {
namespace {

constexpr size_t kMaxJoinColumnCount = 4096;
constexpr size_t kMaxTableNameBytes = 128;
// Added to the stored position of a filter column. SQLite's positions are all below it.
constexpr int32_t kFilterColumnFlag = 1 << 16;

// In storage format 1, the object starts with a list of statements. That list is now empty.
void SkipStatementList(ByteReader& reader) {
  constexpr size_t kStatementBytes = 20;
  constexpr size_t kSectionBytes = 10;
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
    reader.ReadBytes(kStatementBytes);
    for (uint64_t section_count = reader.ReadVarint(); section_count > 0 && reader.ok();
         --section_count) {
      reader.ReadLengthPrefixed();
      reader.ReadBytes(kSectionBytes);
    }
  }
}

// Returns the last column of the table that has the most.
std::set<JoinColumn>::const_iterator SelectEvictedColumn(const std::set<JoinColumn>& columns) {
  auto evicted = columns.begin();
  std::string_view table_name;
  size_t column_count = 0;
  size_t max_column_count = 0;
  for (auto column = columns.begin(); column != columns.end(); ++column) {
    if (std::exchange(table_name, column->table_name) != column->table_name) column_count = 0;
    if (++column_count < max_column_count) continue;
    max_column_count = column_count;
    evicted = column;
  }
  return evicted;
}

}  // namespace

JoinColumnTable JoinColumnTable::Decode(std::string_view bytes) {
  JoinColumnTable table;
  ByteReader reader(bytes);
  SkipStatementList(reader);
  while (!reader.IsAtEnd()) {
    const std::string table_name(reader.ReadLengthPrefixed());
    const auto position = reader.ReadFixed<int32_t>();
    table.RecordColumn(
        {table_name, position & ~kFilterColumnFlag, (position & kFilterColumnFlag) != 0});
  }
  return reader.ok() ? table : JoinColumnTable();
}

std::string JoinColumnTable::Encode() const {
  std::string bytes;
  AppendVarint(bytes, 0);
  for (const JoinColumn& column : columns_) {
    AppendLengthPrefixed(bytes, column.table_name);
    AppendFixed<int32_t>(bytes, column.column | (column.is_filter ? kFilterColumnFlag : 0));
  }
  return bytes;
}

bool JoinColumnTable::RecordColumn(const JoinColumn& column) {
  if (column.table_name.size() > kMaxTableNameBytes || !columns_.insert(column).second)
    return false;
  if (columns_.size() > kMaxJoinColumnCount) columns_.erase(SelectEvictedColumn(columns_));
  return columns_.contains(column);
}

bool JoinColumnTable::Merge(const JoinColumnTable& other) {
  bool has_changed = false;
  for (const JoinColumn& column : other.columns_) has_changed |= RecordColumn(column);
  return has_changed;
}

}  // namespace coldpage
