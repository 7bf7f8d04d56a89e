#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fleet/size_code.h"

namespace coldpage {

struct SizeEntry {
  SizeCode database_size = 0;  // Zero for a database that is not listed.
  SizeCode boot_segment_size = 0;

  bool operator==(const SizeEntry&) const = default;
};

// The size classes of the large databases of one shard, in 8 bytes each: 48 bits of the name's hash
// and a SizeEntry. Not thread-safe.
class SizeTable {
 public:
  // Malformed bytes give an empty table.
  static SizeTable Decode(std::string_view bytes);
  std::string Encode() const;

  SizeEntry FindEntry(uint64_t name_hash) const;
  // A default `entry` removes the database.
  void SetEntry(uint64_t name_hash, SizeEntry entry);

 private:
  std::vector<uint64_t> entries_;  // Sorted.
};

}  // namespace coldpage
