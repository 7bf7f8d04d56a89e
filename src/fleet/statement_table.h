#pragma once

#include <map>
#include <set>

#include "fleet/fleet_state.h"
#include "fleet/size_code.h"

namespace coldpage {

// What the fleet has observed about statements: the sections that each uses, how large those are,
// and the join columns that had no section. Merging is commutative and idempotent, so nodes
// converge in any order. Bounded to about 3 MB. Not thread-safe.
class StatementTable {
 public:
  // Malformed bytes give an empty table.
  static StatementTable Decode(std::string_view bytes);
  std::string Encode() const;

  // These return whether the table changed. `day` counts days since the Unix epoch.
  // `table_mask` is the result of ComputeTableMask.
  bool RecordStatement(uint64_t fingerprint, uint64_t table_mask, uint64_t database_bytes,
                       std::span<const SectionUse> sections, uint32_t day);
  bool RecordJoinColumn(const JoinColumn& column);
  bool Merge(const StatementTable& other);

  // Adds the sections that the statement needs in a database of that size to `sizes_by_name`.
  // Returns false if the statement is unknown.
  bool PredictSections(uint64_t fingerprint, SizeCode database_size,
                       std::map<std::string, uint64_t>& sizes_by_name) const;
  // Adds the sections that the known statements on the tables of `table_mask` use most, since an
  // unknown statement is usually a variant of those.
  void PredictCommonSections(uint64_t table_mask, SizeCode database_size,
                             std::map<std::string, uint64_t>& sizes_by_name) const;
  const std::set<JoinColumn>& GetJoinColumns() const { return join_columns_; }

 private:
  // The database sizes at which a statement did and did not need a section, with one bit for each
  // power of two.
  struct SectionNeed {
    uint32_t unneeded_sizes = 0;
    uint32_t needed_sizes = 0;

    bool IsExpected(SizeCode database_size) const;
  };

  struct Statement {
    uint32_t last_use_day = 0;
    uint64_t table_mask = 0;
    std::map<std::string, SectionNeed> sections;
  };

  // The size of a section in the largest database that was seen to have it.
  struct SectionSize {
    SizeCode database_size = 0;
    SizeCode section_size = 0;

    auto operator<=>(const SectionSize&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  // Returns zero if a database of that size does not need the section from its hint key.
  uint64_t EstimateSectionBytes(const std::string& name, const SectionNeed& need,
                                SizeCode database_size) const;
  bool MergeStatement(uint64_t fingerprint, const Statement& statement);
  bool MergeSectionSize(const std::string& section_name, SectionSize size);
  void EvictOldStatements();

  std::map<uint64_t, Statement> statements_;
  std::map<std::string, SectionSize> section_sizes_;
  std::set<JoinColumn> join_columns_;
};

}  // namespace coldpage
