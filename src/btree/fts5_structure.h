#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace coldpage {

// A segment of an FTS5 index. Its pages are rows of %_data, whose rowid consists of the segment's
// id, a bit for the pages of doclist indexes, their height and a page number.
struct Fts5Segment {
  static constexpr int kIdShift = 37;
  static constexpr int kHeightShift = 31;
  static constexpr int64_t kDoclistIndexBit = int64_t{1} << 36;
  static constexpr int64_t kMaxId = 0xffff;
  static constexpr int64_t kMaxPage = (int64_t{1} << kHeightShift) - 1;

  int64_t GetLeafCount() const { return last_leaf - first_leaf + 1; }
  int64_t GetLeafRowid(int64_t leaf) const { return (id << kIdShift) + leaf; }
  int64_t GetDoclistIndexRowid(int64_t height, int64_t leaf) const {
    return GetLeafRowid(leaf) + kDoclistIndexBit + (height << kHeightShift);
  }
  int64_t GetMaxRowid() const { return ((id + 1) << kIdShift) - 1; }
  int64_t GetTombstoneRowid(int64_t page) const { return ((id + kMaxId + 1) << kIdShift) + page; }

  int64_t id = 0;
  int64_t first_leaf = 0;  // An unfinished merge has removed the earlier ones.
  int64_t last_leaf = 0;
  int64_t tombstone_page_count = 0;  // Of a table with contentless_delete.
};

struct Fts5Level {
  bool is_merging = false;  // The output is the last segment of the next level.
  std::vector<Fts5Segment> segments;
};

struct Fts5Structure {
  static constexpr int64_t kRowid = 10;  // In %_data.

  int64_t flushed_leaf_count = 0;  // Modulo a power of two. It schedules automatic merges.
  size_t segment_count = 0;
  std::vector<Fts5Level> levels;
};

// A malformed `record` gives arbitrary segments, whose rowids do not overflow.
Fts5Structure ParseFts5Structure(std::string_view record);

}  // namespace coldpage
