#include "btree/fts5_structure.h"

#include <algorithm>

#include "btree/sqlite_coding.h"

namespace coldpage {

Fts5Structure ParseFts5Structure(std::string_view record) {
  constexpr size_t kCookieBytes = 4;
  constexpr std::string_view kVersion2Marker("\xff\x00\x00\x01", 4);
  record.remove_prefix(std::min(record.size(), kCookieBytes));
  const bool has_tombstones = record.starts_with(kVersion2Marker);
  const char* position = record.data() + (has_tombstones ? kVersion2Marker.size() : 0);
  const char* const end = record.data() + record.size();
  const auto read_integer = [&] {
    uint64_t value = 0;
    ReadSqliteVarint(position, end, value);
    return static_cast<int64_t>(value & Fts5Segment::kMaxPage);
  };
  int64_t level_count = read_integer();
  read_integer();  // The segment count.
  Fts5Structure structure{.flushed_leaf_count = read_integer()};
  for (; level_count > 0 && position < end; --level_count) {
    Fts5Level& level = structure.levels.emplace_back(Fts5Level{.is_merging = read_integer() != 0});
    for (int64_t count = read_integer(); count > 0 && position < end; --count) {
      Fts5Segment& segment = level.segments.emplace_back();
      ++structure.segment_count;
      segment.id = read_integer() & Fts5Segment::kMaxId;
      segment.first_leaf = read_integer();
      segment.last_leaf = std::max(read_integer(), segment.first_leaf);
      if (!has_tombstones) continue;
      // Two origin counters precede the page count, and two entry counts follow it.
      for (int field_index = 0; field_index < 5; ++field_index) {
        const int64_t value = read_integer();
        if (field_index == 2) segment.tombstone_page_count = value;
      }
    }
  }
  return structure;
}

}  // namespace coldpage
