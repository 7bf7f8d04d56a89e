#pragma once

// Decodes SQLite records without allocating. Values are as stored: an INTEGER PRIMARY KEY column is
// NULL, and a REAL column can hold an integer.

#include <optional>
#include <string_view>

#include "btree/page.h"
#include "btree/value.h"

namespace coldpage {

// Iterates over the columns of one record.
class RecordReader {
 public:
  // `payload` is the record, or its local part. A column that it cuts off is a prefix if it is text
  // or a blob, possibly with no bytes, and kUnknown otherwise.
  explicit RecordReader(std::string_view payload);

  // False after the last column whose serial type is in `payload`.
  bool HasNext() const { return header_position_ < header_end_; }
  // True if the header is malformed or cut off, so that the record can have further columns.
  bool IsHeaderIncomplete() const { return is_header_incomplete_; }
  // Both require HasNext().
  Value ReadNext();
  void SkipNext();
  // Returns the offset of the next column in the whole record, which can be past `payload`.
  uint64_t GetNextOffset() const { return body_offset_; }
  // As ReadNext, but decodes `body`, which has the record's bytes from GetNextOffset() on.
  Value DecodeNext(std::string_view body);

 private:
  uint64_t ReadSerialType();

  std::string_view payload_;
  const char* header_position_ = nullptr;
  const char* header_end_ = nullptr;
  uint64_t body_offset_ = 0;
  bool is_header_incomplete_ = false;
};

// Returns nullopt if the record has no such column, as in a row that was written before ALTER TABLE
// ADD COLUMN. The column then has its default value.
std::optional<Value> ReadRecordColumn(std::string_view payload, size_t column);

// Returns the last column, which is the rowid in an entry of an index on a rowid table.
Value ReadLastRecordColumn(std::string_view payload);

// Returns the number of leading columns that are wholly inside `payload`.
size_t CountLocalColumns(std::string_view payload);

}  // namespace coldpage
