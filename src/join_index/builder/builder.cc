#include "join_index/builder/builder.h"

#include <algorithm>
#include <atomic>

#include "btree/error_recording_source.h"
#include "join_index/builder/leaf_encoder.h"
#include "join_index/builder/section_budget.h"
#include "join_index/builder/section_plan.h"
#include "join_index/builder/section_writer.h"
#include "join_index/builder/term_section_builder.h"
#include "join_index/reader/section_catalog.h"
#include "util/checksum.h"
#include "util/coding.h"

namespace coldpage {
namespace {

constexpr uint64_t kTaskLeafBytes = 4 * kMiB;
// A lookup or sample mostly waits for the store, and holds one batch of pages, which is a quarter
// of the group that callers budget for each task.
constexpr size_t kLookupsPerTask = 4;
// A table that fills a batch still shares it with this share of the limit in indexes.
constexpr uint64_t kBatchIndexShareDivisor = 4;
// The sections of a tree are chosen again when its leaf count has changed by this factor.
constexpr uint64_t kReplanFactor = 2;
// A build reads a page for two samples and for the sections, each of which can follow an overflow
// chain up to three times. Only trees or cells that share pages, in a malformed file, need more.
constexpr uint64_t kMaxReadsPerPage = 16;

// A failed read fails the build. A tree whose reads exceed the limit is malformed, and is omitted.
class ReadLimitedSource final : public ErrorRecordingSource {
 public:
  using ErrorRecordingSource::ErrorRecordingSource;

  Result<Bytes> ReadPage(PageNumber page_number) override {
    RETURN_IF_ERROR(CountReads(1));
    return ErrorRecordingSource::ReadPage(page_number);
  }
  Status ReadPages(std::span<const PageNumber> page_numbers,
                   const PageConsumer& consume_page) override {
    RETURN_IF_ERROR(CountReads(page_numbers.size()));
    return ErrorRecordingSource::ReadPages(page_numbers, consume_page);
  }
  std::span<const PageNumber> ListAdjacentPages(PageNumber page_number, size_t preceding_count,
                                                size_t following_count) override {
    const auto page_numbers =
        ErrorRecordingSource::ListAdjacentPages(page_number, preceding_count, following_count);
    speculative_count_ += page_numbers.size();
    return page_numbers;
  }

 private:
  // Speculative reads can double the limit.
  Status CountReads(size_t page_count) {
    const uint64_t max_count = kMaxReadsPerPage * GetPageCount();
    if ((read_count_ += page_count) <= max_count + std::min(max_count, speculative_count_.load()))
      return {};
    return {StatusCode::kCorrupt, "pages belong to several B-trees or overflow chains"};
  }

  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> speculative_count_ = 0;
};

uint64_t ComputeLeafChecksum(std::span<const TreeLeaf> leaves) {
  std::string bytes;
  for (const TreeLeaf& leaf : leaves) {
    AppendFixed(bytes, leaf.page_number);
    AppendFixed(bytes, leaf.max_rowid);
  }
  return ComputeChecksum(bytes);
}

uint64_t GetSectionBytes(const TreeEntry& tree) {
  uint64_t byte_count = 0;
  for (const SectionEntry& section : tree.sections) byte_count += section.size;
  return byte_count;
}

struct TreeJob {
  size_t tree_index = 0;
  std::optional<PreviousSections> previous;
  std::vector<std::optional<EncodedLeaves>> results;  // For each task. Empty for a malformed leaf.
};

class JoinIndexBuilder {
 public:
  JoinIndexBuilder(Runtime& runtime, PageSource& pages, const JoinIndexBuildOptions& options)
      : runtime_(runtime),
        pages_(pages),
        options_(options),
        previous_(options.previous != nullptr ? &options.previous->GetCatalog() : nullptr) {}

  Result<Bytes> BuildDirectory() {
    if (pages_.GetPageCount() != 0) {
      if (const Result<DatabaseHeader> header = ReadDatabaseHeader(pages_); header.ok()) {
        header_ = *header;
        ASSIGN_OR_RETURN(auto schemas, ReadTreeSchemas(pages_, options_));
        for (TreeSchema& schema : schemas) sources_.push_back({std::move(schema)});
      }
    }
    // A table is partitioned by the key of one of its indexes, so they must share a batch.
    std::ranges::stable_sort(sources_, {}, [](const SourceTree& source) -> const std::string& {
      return source.schema.table_name;
    });
    RETURN_IF_ERROR(ListLeaves());
    RETURN_IF_ERROR(PlanTrees());
    OrderIndexesOfLargeTables();
    KeepPatchedTrees();
    SectionWriter writer(runtime_, options_);
    for (size_t begin = 0, end = 0; begin < trees_.size(); begin = end) {
      end = FindBatchEnd(begin);
      RETURN_IF_ERROR(EncodeTrees(begin, end));
      RETURN_IF_ERROR(writer.WriteSections(std::span(sources_).subspan(begin, end - begin),
                                           std::span(trees_).subspan(begin, end - begin)));
    }
    if (options_.builds_term_sections) {
      RETURN_IF_ERROR(BuildTermSections(runtime_, pages_, header_, options_, writer, sources_,
                                        kept_tree_indexes_, trees_));
    }
    RETURN_IF_ERROR(pages_.GetReadStatus());
    std::erase_if(
        trees_, [](const TreeEntry& tree) { return tree.sections.empty() && !tree.term_section; });
    std::ranges::sort(trees_, {}, &TreeEntry::root_page);
    return Bytes(EncodeDirectory(trees_));
  }

 private:
  // Stops at the first failed read.
  Status RunTasks(size_t task_count, const std::function<void(size_t)>& run_task,
                  size_t concurrency_factor = 1) {
    return RunInParallel(runtime_, task_count, options_.concurrency * concurrency_factor,
                         [&](size_t index) {
                           run_task(index);
                           return pages_.GetReadStatus();
                         });
  }

  Status RunLookups(size_t lookup_count, const std::function<void(size_t)>& run_lookup) {
    return RunTasks(lookup_count, run_lookup, kLookupsPerTask);
  }

  // Not all indexes of a large table can share its batch. One whose order is almost that of the
  // rows has small sections, so the smallest come first.
  void OrderIndexesOfLargeTables() {
    std::map<std::string, uint64_t> bytes_by_table;
    for (size_t index = 0; index < trees_.size(); ++index) {
      bytes_by_table[sources_[index].schema.table_name] += GetSectionBytes(trees_[index]);
    }
    std::vector<std::pair<SourceTree, TreeEntry>> pairs;
    pairs.reserve(trees_.size());
    for (size_t index = 0; index < trees_.size(); ++index) {
      pairs.emplace_back(std::move(sources_[index]), std::move(trees_[index]));
    }
    std::ranges::stable_sort(pairs, {}, [&](const auto& pair) {
      const TreeSchema& schema = pair.first.schema;
      const bool is_ordered =
          !schema.is_table && bytes_by_table[schema.table_name] >= options_.max_batch_bytes;
      return std::pair(std::string_view(schema.table_name),
                       is_ordered ? GetSectionBytes(pair.second) : 0);
    });
    for (size_t index = 0; index < pairs.size(); ++index) {
      std::tie(sources_[index], trees_[index]) = std::move(pairs[index]);
    }
  }

  // A batch ends between two tables, unless one table and its indexes fill it.
  size_t FindBatchEnd(size_t begin) const {
    size_t table_begin = begin;
    uint64_t batch_bytes = 0;
    uint64_t index_bytes = 0;
    for (size_t end = begin; end < trees_.size(); ++end) {
      if (sources_[end].schema.table_name != sources_[table_begin].schema.table_name)
        table_begin = end;
      if (batch_bytes >= options_.max_batch_bytes) {
        if (table_begin > begin) return table_begin;
        if (index_bytes >= options_.max_batch_bytes / kBatchIndexShareDivisor) return end;
      }
      batch_bytes += GetSectionBytes(trees_[end]);
      if (!trees_[end].is_table) index_bytes += GetSectionBytes(trees_[end]);
    }
    return trees_.size();
  }

  Status ListLeaves() {
    std::atomic<uint64_t> leaf_count = 0;
    return RunLookups(sources_.size(), [&](size_t index) {
      // Only trees that share pages, in a malformed file, reach this limit.
      if (leaf_count > pages_.GetPageCount()) return;
      SourceTree& source = sources_[index];
      Result<TreePages> tree = ListTreePages(pages_, header_.usable_size, source.schema.root_page);
      if (tree.ok() && tree->is_table == source.schema.is_table)
        source.leaves = std::move(tree->leaves);
      leaf_count += source.leaves.size();
    });
  }

  const TreeEntry* FindPreviousTree(const TreeEntry& tree) const {
    const TreeEntry* previous =
        previous_ != nullptr ? previous_->FindTree(tree.root_page) : nullptr;
    // Only its leaves tell a renamed tree from another one that has taken its root page.
    return previous != nullptr && previous->is_table == tree.is_table &&
                   (previous->name == tree.name || previous->leaf_checksum == tree.leaf_checksum)
               ? previous
               : nullptr;
  }

  // The keys of sections have the name of their tree.
  bool CanKeepSections(const TreeEntry& tree) const {
    const TreeEntry* previous = FindPreviousTree(tree);
    return previous != nullptr && previous->name == tree.name && !tree.sections.empty();
  }

  // Returns false if the previous choice of sections no longer holds.
  bool ReusePlan(TreeEntry& tree) const {
    const TreeEntry* previous = FindPreviousTree(tree);
    if (previous == nullptr || previous->schema_checksum != tree.schema_checksum ||
        tree.planned_leaf_count >= previous->planned_leaf_count * kReplanFactor ||
        tree.planned_leaf_count * kReplanFactor <= previous->planned_leaf_count) {
      return false;
    }
    tree.planned_leaf_count = previous->planned_leaf_count;
    for (const SectionEntry& section : previous->sections) {
      if (!section.IsOverflow())
        tree.sections.push_back({section.priority, section.columns, section.size});
    }
    return true;
  }

  Status ChooseSections(std::span<const size_t> tree_indexes) {
    std::set<PageNumber> table_roots;
    for (const size_t index : tree_indexes)
      table_roots.insert(sources_[index].schema.table_root_page);
    ASSIGN_OR_RETURN(const InferredKeys keys,
                     InferKeys(pages_, header_, sources_, table_roots,
                               std::bind_front(&JoinIndexBuilder::RunLookups, this)));
    return RunLookups(tree_indexes.size(), [&](size_t index) {
      trees_[tree_indexes[index]].sections =
          PlanSections(pages_, header_.usable_size, sources_[tree_indexes[index]], keys);
    });
  }

  Status PlanTrees() {
    std::vector<size_t> unplanned_indexes;
    for (const auto& [schema, leaves] : sources_) {
      trees_.push_back({schema.name, schema.root_page, schema.is_table, schema.rowid_position,
                        schema.ComputeSchemaChecksum(), leaves.size(),
                        ComputeLeafChecksum(leaves)});
      // Patches describe a one-leaf tree completely from its first split on.
      if (leaves.size() <= (schema.is_resident ? 1 : 0) || ReusePlan(trees_.back())) continue;
      unplanned_indexes.push_back(trees_.size() - 1);
    }
    if (!unplanned_indexes.empty()) RETURN_IF_ERROR(ChooseSections(unplanned_indexes));
    // Sections were chosen by their estimated sizes, and must not be dropped for a small error.
    const uint64_t file_bytes = uint64_t{pages_.GetPageCount()} * pages_.GetPageSize();
    ApplySizeBudget(sources_, trees_,
                    file_bytes + (unplanned_indexes.empty() ? file_bytes / 4 : 0));
    return {};
  }

  // Returns the previous section for each section of `tree`, then the overflow section if there was
  // one. Returns none unless each has a counterpart with the same columns.
  std::vector<SectionEntry> MatchPreviousSections(const TreeEntry& tree) const {
    const TreeEntry* previous = FindPreviousTree(tree);
    if (previous == nullptr) return {};
    std::vector<SectionEntry> matches;
    for (const SectionEntry& section : tree.sections) {
      const auto match = std::ranges::find_if(previous->sections, [&](const SectionEntry& other) {
        return !other.IsOverflow() && other.columns == section.columns;
      });
      if (match == previous->sections.end()) return {};
      matches.emplace_back(*match).priority = section.priority;
    }
    std::ranges::copy_if(previous->sections, std::back_inserter(matches),
                         &SectionEntry::IsOverflow);
    return matches;
  }

  void KeepPatchedTrees() {
    if (options_.kept_patch == nullptr || previous_ == nullptr) return;
    std::vector<KeptTreeCandidate> candidates;
    for (size_t index = 0; index < trees_.size(); ++index) {
      if (!CanKeepSections(trees_[index])) continue;
      KeptTreeCandidate candidate{index, sources_[index].leaves};
      for (const SectionEntry& match : MatchPreviousSections(trees_[index])) {
        candidate.section_bytes += match.size;
      }
      candidates.push_back(candidate);
    }
    KeptTrees kept =
        ChooseTreesToKeep(previous_->GetPatches(), candidates, options_.kept_tree_limits);
    kept_tree_indexes_ = std::move(kept.tree_indexes);
    *options_.kept_patch = std::move(kept.patch);
  }

  bool IsTreeUnchanged(size_t tree_index) const {
    return FindPreviousTree(trees_[tree_index])->leaf_checksum ==
               trees_[tree_index].leaf_checksum &&
           std::ranges::none_of(sources_[tree_index].leaves, [&](const TreeLeaf& leaf) {
             return previous_->GetPatches().IsChanged(leaf.page_number);
           });
  }

  std::optional<PreviousSections> LoadPreviousSections(
      const TreeEntry& tree, std::span<const SectionEntry> matches) const {
    if (matches.empty()) return std::nullopt;
    PreviousSections previous{&previous_->GetPatches()};
    for (const SectionEntry& match : matches) {
      std::shared_ptr<const Section> section =
          previous_->LoadSection(*FindPreviousTree(tree), match);
      if (!section) return std::nullopt;
      (match.IsOverflow() ? previous.overflow : previous.sections.emplace_back()) =
          std::move(section);
    }
    return previous;
  }

  Status EncodeTrees(size_t begin, size_t end) {
    const size_t task_leaf_count = kTaskLeafBytes / pages_.GetPageSize();
    std::vector<TreeJob> jobs;
    std::vector<std::pair<size_t, size_t>> tasks;  // The job, and the task's index within it.
    for (size_t index = begin; index < end; ++index) {
      if (trees_[index].sections.empty()) continue;
      std::vector<SectionEntry> matches = MatchPreviousSections(trees_[index]);
      if (!matches.empty() && CanKeepSections(trees_[index]) &&
          (kept_tree_indexes_.contains(index) || IsTreeUnchanged(index))) {
        trees_[index].leaf_checksum = FindPreviousTree(trees_[index])->leaf_checksum;
        trees_[index].sections = std::move(matches);
        continue;
      }
      TreeJob& job =
          jobs.emplace_back(TreeJob{index, LoadPreviousSections(trees_[index], matches)});
      job.results.resize((sources_[index].leaves.size() - 1) / task_leaf_count + 1);
      for (size_t task = 0; task < job.results.size(); ++task)
        tasks.emplace_back(jobs.size() - 1, task);
    }
    RETURN_IF_ERROR(RunTasks(tasks.size(), [&](size_t index) {
      TreeJob& job = jobs[tasks[index].first];
      const auto leaves =
          std::span(sources_[job.tree_index].leaves).subspan(tasks[index].second * task_leaf_count);
      Result<EncodedLeaves> result =
          EncodeLeaves(pages_, header_.usable_size, trees_[job.tree_index],
                       leaves.first(std::min(leaves.size(), task_leaf_count)),
                       job.previous ? &*job.previous : nullptr);
      if (result.ok()) job.results[tasks[index].second] = *std::move(result);
    }));
    return RunTasks(jobs.size(), [&](size_t index) { AssembleSections(std::move(jobs[index])); });
  }

  void AssembleSections(TreeJob job) {
    TreeEntry& tree = trees_[job.tree_index];
    std::vector<EncodedLeaves*> results;
    for (std::optional<EncodedLeaves>& result : job.results) {
      if (!result) return tree.sections.clear();
      results.push_back(&*result);
    }
    for (size_t index = 0; index < tree.sections.size(); ++index) {
      SectionPart whole;
      for (EncodedLeaves* result : results)
        whole.AppendPart(std::exchange(result->parts[index], {}));
      tree.sections[index].bytes = Bytes(whole.EncodeSection());
    }
    std::vector<OverflowRow> overflow_rows;
    for (EncodedLeaves* result : results)
      std::ranges::move(result->overflow_rows, std::back_inserter(overflow_rows));
    if (!overflow_rows.empty()) {
      tree.sections.push_back(
          {.priority = SectionPriority::kOverflow,
           .bytes = Bytes(EncodeOverflowSection(overflow_rows, tree.is_table))});
    }
    for (SectionEntry& section : tree.sections) section.size = section.bytes.size();
  }

  Runtime& runtime_;
  ReadLimitedSource pages_;
  const JoinIndexBuildOptions& options_;
  SectionCatalog* previous_;  // Optional. Tasks use it only after PlanTrees parsed its directory.
  DatabaseHeader header_;
  std::vector<SourceTree> sources_;
  std::vector<TreeEntry> trees_;  // Corresponds to `sources_`.
  std::set<size_t> kept_tree_indexes_;
};

}  // namespace

Result<Bytes> BuildJoinIndex(Runtime& runtime, PageSource& pages,
                             const JoinIndexBuildOptions& options) {
  return JoinIndexBuilder(runtime, pages, options).BuildDirectory();
}

}  // namespace coldpage
