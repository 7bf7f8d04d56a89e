#pragma once

#include <map>
#include <optional>
#include <span>

#include "fleet/column_references.h"
#include "fleet/fleet_state.h"
#include "fleet/size_code.h"

namespace coldpage {

using ObjectSizes = std::map<std::string, uint64_t>;  // Estimates, by name under sections/.

// The external sections that databases of each size have, and their layouts. Merging is commutative
// and idempotent, so nodes converge in any order. Bounded to about 0.6 MB. Not thread-safe.
class SectionTable {
 public:
  // Malformed bytes give an empty table.
  static SectionTable Decode(std::string_view bytes);
  std::string Encode() const;

  // These return whether the table changed. `day` counts days since the Unix epoch.
  bool RecordSections(std::span<const SectionInfo> sections, SizeCode database_size, uint32_t day);
  bool Merge(const SectionTable& other);

  // Adds the objects that hold the section in databases of that size. If the section is partitioned
  // by the tree `key_tree_id` and `keys` is not empty, it adds only the parts of those keys.
  // Without `includes_other_keys`, such a layout excludes those with parts by another tree.
  void PredictObjects(const std::string& section_name, SizeCode database_size, uint16_t key_tree_id,
                      std::span<const std::string> keys, ObjectSizes& objects,
                      bool includes_other_keys = true) const;
  // Returns the sections that a statement with `references` probably uses, by name.
  std::map<std::string, KeyAccess> GuessSections(const ColumnReferences& references,
                                                 SizeCode database_size) const;

 private:
  using Key = std::pair<std::string, PartLayout>;

  struct Entry {
    uint64_t database_sizes = 0;  // One bit for each SizeCode at which it was observed.
    uint32_t last_use_day = 0;
    uint32_t column_id = 0;
    bool is_of_table = false;
    // The least difference between the SizeCodes of a database and of its section.
    uint8_t size_difference = UINT8_MAX;

    bool operator==(const Entry&) const = default;
  };

  bool MergeEntry(const Key& key, const Entry& entry);
  void EvictOldSections();

  std::map<Key, Entry> entries_;
};

}  // namespace coldpage
