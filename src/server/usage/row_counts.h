#pragma once

#include <cstdint>

namespace coldpage {

struct RowCounts {
  RowCounts& operator+=(const RowCounts& other) {
    read_count += other.read_count;
    written_count += other.written_count;
    return *this;
  }
  bool operator==(const RowCounts&) const = default;

  uint64_t read_count = 0;
  uint64_t written_count = 0;
};

}  // namespace coldpage
