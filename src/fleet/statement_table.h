#pragma once

#include <map>

#include "fleet/fleet_state.h"
#include "fleet/size_code.h"

namespace coldpage {

// The sections and step counts of each statement of one shard. Merging is commutative and
// idempotent, so nodes converge in any order. Not thread-safe.
class StatementTable {
 public:
  static constexpr size_t kMaxEncodedBytes = 192 * kKiB;

  // Malformed bytes give an empty table.
  static StatementTable Decode(std::string_view bytes);
  std::string Encode() const;

  // These return whether the table changed. `day` counts days since the Unix epoch.
  bool RecordStatement(uint64_t fingerprint, SizeCode database_size,
                       std::span<const SectionUse> sections, uint32_t day);
  // Ignores an unknown statement.
  bool RecordStepCount(uint64_t fingerprint, uint32_t step_count);
  bool Merge(const StatementTable& other);

  // Returns the sections that the statement needs in a database of that size, by name, or nullopt
  // if the statement is unknown.
  std::optional<std::map<std::string, KeyAccess>> PredictSections(uint64_t fingerprint,
                                                                  SizeCode database_size,
                                                                  uint32_t day) const;
  std::optional<double> PredictStepCount(uint64_t fingerprint) const;
  // Adds the sections that PredictSections can return.
  void AddSectionNames(std::set<std::string>& names) const;

 private:
  struct SectionNeed {
    // The database sizes at which the statement did and did not need the section, with one bit for
    // each power of two.
    uint32_t unneeded_sizes = 0;
    uint32_t needed_sizes = 0;
    // Whether the members below were observed on a section that has parts. Such observations
    // replace the others, because a small database can have another plan.
    bool has_parts = false;
    KeyAccess access;          // What all observations have in common.
    uint32_t overrun_day = 0;  // The last day on which one part did not suffice.

    bool IsExpected(SizeCode database_size) const;
    void Merge(const SectionNeed& other);
    bool operator==(const SectionNeed&) const = default;
  };

  struct Statement {
    uint32_t last_use_day = 0;
    uint32_t step_classes = 0;  // One bit for each power of four of the observed step counts.
    std::map<std::string, SectionNeed> sections;
  };

  bool MergeStatement(uint64_t fingerprint, const Statement& statement);
  void EvictOldStatements();

  std::map<uint64_t, Statement> statements_;
};

}  // namespace coldpage
