#include "fleet/size_table.h"

#include <algorithm>

#include "util/coding.h"

namespace coldpage {
namespace {

constexpr uint64_t kHashMask = ~uint64_t{0xffff};

}  // namespace

SizeTable SizeTable::Decode(std::string_view bytes) {
  SizeTable table;
  table.entries_.resize(bytes.size() / sizeof(uint64_t));
  ByteReader reader(bytes);
  for (uint64_t& entry : table.entries_) entry = reader.ReadFixed<uint64_t>();
  const auto is_misordered = [](uint64_t left, uint64_t right) {
    return (left & kHashMask) >= (right & kHashMask);
  };
  const bool is_ordered =
      std::ranges::adjacent_find(table.entries_, is_misordered) == table.entries_.end();
  return reader.IsAtEnd() && is_ordered ? table : SizeTable();
}

std::string SizeTable::Encode() const {
  std::string bytes;
  for (const uint64_t entry : entries_) AppendFixed(bytes, entry);
  return bytes;
}

SizeEntry SizeTable::FindEntry(uint64_t name_hash) const {
  const auto found = std::lower_bound(entries_.begin(), entries_.end(), name_hash & kHashMask);
  if (found == entries_.end() || ((*found ^ name_hash) & kHashMask) != 0) return {};
  return {static_cast<SizeCode>(*found >> 8), static_cast<SizeCode>(*found)};
}

void SizeTable::SetEntry(uint64_t name_hash, SizeEntry entry) {
  auto position = std::lower_bound(entries_.begin(), entries_.end(), name_hash & kHashMask);
  if (position != entries_.end() && ((*position ^ name_hash) & kHashMask) == 0)
    position = entries_.erase(position);
  if (entry == SizeEntry()) return;
  entries_.insert(position, (name_hash & kHashMask) | (uint64_t{entry.database_size} << 8) |
                                entry.boot_segment_size);
}

}  // namespace coldpage
