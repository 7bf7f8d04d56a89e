#pragma once

// The values of one column for a range of rows: a stream of type tags, a stream for each numeric
// type, and references into a front-coded dictionary of strings.

#include <span>
#include <string>
#include <vector>

#include "btree/value.h"

namespace coldpage {

inline constexpr size_t kMaxSummaryValueBytes = 256;

// Requires that no value has more than kMaxSummaryValueBytes bytes.
std::string EncodeColumnChunk(std::span<const Value> values);

class ColumnChunk {
 public:
  // Every value of a malformed chunk is kUnknown.
  ColumnChunk(std::string_view encoded, size_t row_count);

  // The value is valid as long as this chunk stays at its address.
  Value GetValue(size_t row) const;
  // Searches the rows of the chunk from `first_row` to before `end_row`.
  bool HasInteger(size_t first_row, size_t end_row, int64_t integer) const;
  size_t GetMemoryBytes() const {
    return sizeof(*this) + tags_.size() + payloads_.size() * sizeof(int64_t) + dictionary_.size() +
           dictionary_offsets_.size() * sizeof(uint32_t);
  }

 private:
  bool Decode(std::string_view encoded, size_t row_count);

  std::vector<uint8_t> tags_;
  std::vector<int64_t> payloads_;  // An integer, the bits of a real, or a dictionary index.
  std::string dictionary_;
  std::vector<uint32_t> dictionary_offsets_;
};

}  // namespace coldpage
