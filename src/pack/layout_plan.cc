#include "pack/layout_plan.h"

#include <algorithm>

#include "btree/pointer_map.h"
#include "btree/record.h"
#include "btree/tree.h"
#include "btree/virtual_table_definition.h"
#include "format/page_codec.h"
#include "pack/page_reader.h"
#include "pack/shadow_table_pages.h"

namespace coldpage {
namespace {

// The limit on embedded pages, before compression. Ordinary trees need about 0.3% of the file, and
// a WITHOUT ROWID table up to 25%, because its interior pages hold whole rows. Beyond the limit,
// the lowest interior level goes into frames, which costs a round for each hop of a join.
constexpr uint64_t kBaseEmbeddedBytes = 8 * kMiB;
constexpr uint64_t kFileBytesPerEmbeddedByte = 8;
constexpr uint64_t kMaxEmbeddedBytes = 128 * kMiB;
// For the overflow pages of one interior level, if they hold only the end of one value of each row.
constexpr uint64_t kMaxInteriorOverflowBytes = 2 * kMiB;
constexpr PageNumber kUnvisitedPage = UINT32_MAX;  // Above SQLite's largest page number.

constexpr uint64_t kMaxTinyTreeBytes = 32 * kKiB;
// The limit on the pages with the interior nodes of virtual tables, which every wake has to fetch.
constexpr uint64_t kBaseShadowBytes = 256 * kKiB;
constexpr uint64_t kFilePagesPerShadowPage = 256;
// For all tiny trees together, after compression: 1,000 empty tables with 2 indexes each fit.
constexpr uint64_t kTinyTreeBudgetBytes = 128 * kKiB;

// A malformed structure affects only the layout. If the error came from a damaged object instead,
// the later read that copies the page reports it.
template <typename T>
Result<T> ReplaceCorruptWithEmpty(Result<T> result) {
  if (result.status().code() == StatusCode::kCorrupt) return T();
  return result;
}

class LayoutPlanner {
 public:
  LayoutPlanner(PageSource& source, PageInventory inventory)
      : source_(source),
        inventory_(std::move(inventory)),
        parent_pages_(size_t{source.GetPageCount()} + 1, kUnvisitedPage) {
    const uint64_t file_bytes = uint64_t{source.GetPageSize()} * source.GetPageCount();
    max_embedded_page_count_ =
        std::min(kMaxEmbeddedBytes, kBaseEmbeddedBytes + file_bytes / kFileBytesPerEmbeddedByte) /
        source.GetPageSize();
  }

  Result<LayoutPlan> PlanBase(const LayoutOptions& layout) && {
    ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, EmbedMetadata());
    ASSIGN_OR_RETURN(std::vector<TreeStructure> trees, WalkTrees(schema));
    AssignBuckets(schema, trees);
    PrefetchFirstLeaves(trees);
    RETURN_IF_ERROR(EmbedInteriorLevels(trees, layout));
    RETURN_IF_ERROR(EmbedTinyTrees(trees));
    EmbedFirstReadPages();
    plan_.sequences = LayOutTrees(std::move(trees), parent_pages_, inventory_);
    TakeRemainingPages(AddSequence(GROUP_ROLE_OTHER));
    return std::move(plan_);
  }

  Result<LayoutPlan> PlanDelta(const ContentView& previous) && {
    previous_parts_ = previous.GetBootParts();
    RETURN_IF_ERROR(EmbedMetadata());
    for (const PageNumber page : inventory_.GetPages()) {
      if (inventory_.GetKind(page) == PageKind::kInterior) EmbedPages({&page, 1});
    }
    const Content& content = previous.GetContent();
    for (const PageNumber page : inventory_.GetPages()) {
      if (page > content.page_count() || content.page_size() != source_.GetPageSize()) continue;
      const Result<PagePlacement> placement = previous.GetPlacement(page);
      // The transaction did not read the stored page, and a commit does not wait for its part.
      if (IsMissingPartError(placement.status())) continue;
      RETURN_IF_ERROR(placement);
      if (!placement->encoded_page.empty() && IsTiny({&page, 1})) EmbedPages({&page, 1});
    }
    TakeRemainingPages(AddSequence(GROUP_ROLE_DELTA));
    return std::move(plan_);
  }

 private:
  std::vector<PageNumber>& AddSequence(GroupRole role) {
    return plan_.sequences.emplace_back(PageSequence{.role = role}).page_numbers;
  }

  // As in a tree, the overflow pages follow the B-tree pages.
  void TakeRemainingPages(std::vector<PageNumber>& output) {
    // A write prefetches the whole pointer map, so its pages are adjacent.
    for (const PageNumber page :
         ListPointerMapPages(inventory_.GetHeader(), source_.GetPageCount()))
      inventory_.TakePage(page, output);
    for (const PageNumber page : inventory_.GetPages()) {
      if (inventory_.GetKind(page) != PageKind::kOther) inventory_.TakePage(page, output);
    }
    for (const PageNumber page : inventory_.GetPages()) inventory_.TakeOverflowPages(page, output);
    for (const PageNumber page : inventory_.GetPages()) inventory_.TakePage(page, output);
  }

  bool IsTiny(std::span<const PageNumber> leaves) const {
    const uint64_t max_page_count =
        std::max<uint64_t>(1, kMaxTinyTreeBytes / source_.GetPageSize());
    return leaves.size() <= max_page_count &&
           inventory_.CountWithOverflow(leaves) <= max_page_count;
  }

  // Embeds `pages` with their overflow pages if all of them fit, and otherwise none.
  bool EmbedPages(std::span<const PageNumber> pages) {
    if (plan_.embedded_pages.size() + inventory_.CountWithOverflow(pages) >
        max_embedded_page_count_) {
      return false;
    }
    for (const PageNumber page : pages) inventory_.TakePageWithOverflow(page, plan_.embedded_pages);
    return true;
  }

  // SQLite first reads page 1 with the default page size, which spans several smaller pages. An
  // overflow page among them stays with its chain.
  void EmbedFirstReadPages() {
    for (PageNumber page = 2; page <= kDefaultPageSize / source_.GetPageSize(); ++page) {
      if (!inventory_.IsAvailable(page)) continue;
      const bool is_pointer_map = FindPointerMapPage(inventory_.GetHeader(), page) == page;
      if (is_pointer_map || (inventory_.GetKind(page) == PageKind::kLeaf && IsTiny({&page, 1})))
        EmbedPages({&page, 1});
    }
  }

  Status EmbedWholeTree(PageNumber root_page) {
    ASSIGN_OR_RETURN(const TreePages tree,
                     ReplaceCorruptWithEmpty(
                         ListTreePages(source_, inventory_.GetHeader().usable_size, root_page)));
    EmbedPages(tree.interior_pages);
    for (const TreeLeaf& leaf : tree.leaves) EmbedPages({&leaf.page_number, 1});
    return {};
  }

  Status EmbedShadowTableInteriors(std::vector<SchemaEntry> schema) {
    // A commit does not wait for the part of a virtual table that it has not used.
    std::erase_if(schema, [&](const SchemaEntry& entry) {
      return previous_parts_ != nullptr && IsVirtualTable(entry) &&
             previous_parts_
                 ->ListMissingParts(TableBucketSet().set(GetTableBucket(ComputeNameId(entry.name))))
                 .any();
    });
    ASSIGN_OR_RETURN(std::vector<std::vector<PageNumber>> groups,
                     ListShadowTableInteriorPages(source_, inventory_.GetHeader(), schema));
    std::ranges::stable_sort(groups, {}, &std::vector<PageNumber>::size);
    uint64_t remaining_page_count =
        kBaseShadowBytes / source_.GetPageSize() + source_.GetPageCount() / kFilePagesPerShadowPage;
    for (const std::vector<PageNumber>& group : groups) {
      if (group.size() > remaining_page_count) break;
      // Long overflow chains are those of doclists that only share a leaf with a node.
      const uint64_t page_count = inventory_.CountWithOverflow(group);
      const bool has_overflow =
          page_count <= std::min(remaining_page_count,
                                 2 * group.size() + kMaxTinyTreeBytes / source_.GetPageSize()) &&
          EmbedPages(group);
      for (const PageNumber page : group) inventory_.TakePage(page, plan_.embedded_pages);
      remaining_page_count -= has_overflow ? page_count : group.size();
    }
    return {};
  }

  // Embeds what SQLite reads to open the database and to allocate a page. Returns the schema.
  Result<std::vector<SchemaEntry>> EmbedMetadata() {
    const DatabaseHeader& header = inventory_.GetHeader();
    RETURN_IF_ERROR(EmbedWholeTree(1));
    inventory_.TakePage(1, plan_.embedded_pages);
    inventory_.TakePage(header.first_freelist_trunk, plan_.embedded_pages);
    // A commit with full auto-vacuum reads the parents of the last pages of the file. The last page
    // of the pointer map can have just one of them.
    const std::vector<PageNumber> map_pages = ListPointerMapPages(header, source_.GetPageCount());
    if (!header.is_incremental_vacuum)
      EmbedPages(std::span(map_pages).last(std::min<size_t>(map_pages.size(), 2)));
    ASSIGN_OR_RETURN(std::vector<SchemaEntry> schema,
                     ReplaceCorruptWithEmpty(ReadSchema(source_, header)));
    // A malformed schema can repeat a name, and each tree is walked once.
    std::set<std::string> statistics_names = {"sqlite_stat1", "sqlite_stat4"};
    for (const SchemaEntry& entry : schema) {
      if (statistics_names.erase(entry.name) != 0) RETURN_IF_ERROR(EmbedWholeTree(entry.root_page));
    }
    RETURN_IF_ERROR(EmbedShadowTableInteriors(schema));
    return schema;
  }

  Result<std::vector<TreeStructure>> WalkTrees(const std::vector<SchemaEntry>& schema) {
    const auto shadow_tables = FindShadowTables(schema);
    ASSIGN_OR_RETURN(const std::set<PageNumber> index_roots, FindIndexRoots(schema));
    std::vector<TreeStructure> trees;
    for (const SchemaEntry& entry : schema) {
      ASSIGN_OR_RETURN(trees.emplace_back(), WalkTree(entry.root_page));
      trees.back().is_table = !index_roots.contains(entry.root_page);
      trees.back().table_name = entry.table_name;
      trees.back().is_overflow_optional =
          entry.type == "table" && !shadow_tables.contains(entry.name);
    }
    return trees;
  }

  // Returns the listed root pages of index B-trees.
  Result<std::set<PageNumber>> FindIndexRoots(const std::vector<SchemaEntry>& schema) const {
    std::vector<PageNumber> roots;
    for (const SchemaEntry& entry : schema) {
      if (inventory_.GetKind(entry.root_page) != PageKind::kNotListed)
        roots.push_back(entry.root_page);
    }
    std::set<PageNumber> index_roots;
    RETURN_IF_ERROR(VisitPages(source_, roots, [&](PageNumber root, std::string_view image) {
      const auto page = BtreePage::Parse(image, root, inventory_.GetHeader().usable_size);
      if (page && !page->IsTable()) index_roots.insert(root);
      return Status();
    }));
    return index_roots;
  }

  // Appends `page` to `level`, unless it is invalid or has been visited.
  void VisitPage(PageNumber page, PageNumber parent_page, std::vector<PageNumber>& level) {
    if (page == 0 || page >= parent_pages_.size() || parent_pages_[page] != kUnvisitedPage) return;
    parent_pages_[page] = parent_page;
    level.push_back(page);
  }

  // Reads listed pages only. Any other page is not being moved, and counts as a leaf.
  Result<TreeStructure> WalkTree(PageNumber root_page) {
    TreeStructure tree{.root_page = root_page};
    std::vector<PageNumber> level;
    VisitPage(root_page, 0, level);
    for (size_t depth = 0; !level.empty() && depth <= kMaxTreeDepth; ++depth) {
      std::vector<PageNumber> interior_pages;
      for (const PageNumber page : std::exchange(level, {})) {
        const PageKind kind = inventory_.GetKind(page);
        (kind == PageKind::kInterior ? interior_pages : tree.leaves).push_back(page);
      }
      const auto add_children = [&](PageNumber page_number, std::string_view image) {
        const auto page = BtreePage::Parse(image, page_number, inventory_.GetHeader().usable_size);
        for (size_t index = 0; page && !page->IsLeaf() && index <= page->GetCellCount(); ++index) {
          VisitPage(page->GetChild(index), page_number, level);
        }
        return Status();
      };
      RETURN_IF_ERROR(VisitPages(source_, interior_pages, add_children));
      if (!interior_pages.empty()) tree.interior_levels.push_back(std::move(interior_pages));
    }
    return tree;
  }

  // `trees` corresponds to `schema`. SQLite's own tables stay in the head.
  void AssignBuckets(const std::vector<SchemaEntry>& schema,
                     const std::vector<TreeStructure>& trees) {
    plan_.page_buckets.assign(parent_pages_.size(), kHeadBucket);
    plan_.first_read_page_count = kDefaultPageSize / source_.GetPageSize();
    const auto shadow_tables = FindShadowTables(schema);
    for (size_t index = 0; index < trees.size(); ++index) {
      std::string_view table_name = schema[index].table_name;
      if (table_name.starts_with("sqlite_")) continue;
      if (const auto shadow = shadow_tables.find(table_name); shadow != shadow_tables.end()) {
        table_name = shadow->second.virtual_table->name;
      }
      const uint16_t bucket = GetTableBucket(ComputeNameId(table_name));
      const auto assign_page = [&](PageNumber page) { plan_.page_buckets[page] = bucket; };
      const auto assign_with_overflow = [&](PageNumber page) {
        assign_page(page);
        inventory_.VisitOverflowPages(page, assign_page);
      };
      std::ranges::for_each(trees[index].leaves, assign_with_overflow);
      for (const std::vector<PageNumber>& level : trees[index].interior_levels) {
        std::ranges::for_each(level, assign_with_overflow);
      }
    }
  }

  // The join index builder reads the first leaf of each tree, which would be a round trip each.
  void PrefetchFirstLeaves(const std::vector<TreeStructure>& trees) {
    std::vector<PageNumber> leaves;
    for (const TreeStructure& tree : trees) {
      if (!tree.leaves.empty()) leaves.push_back(tree.leaves.front());
    }
    source_.PrefetchPages(leaves);
  }

  Status EmbedInteriorLevels(const std::vector<TreeStructure>& trees, const LayoutOptions& layout) {
    struct Level {
      std::span<const PageNumber> pages;
      uint64_t max_embedded_page_count;
    };
    const uint32_t page_size = source_.GetPageSize();
    std::vector<Level> levels;
    for (const TreeStructure& tree : trees) {
      const uint64_t max_bytes = HasSmallFanout(tree, page_size)
                                     ? layout.max_small_fanout_embedded_bytes
                                     : kMaxEmbeddedBytes;
      for (const std::vector<PageNumber>& pages : tree.interior_levels) {
        levels.push_back({pages, std::min(max_embedded_page_count_, max_bytes / page_size)});
      }
    }
    std::ranges::stable_sort(levels, {}, [](const Level& level) { return level.pages.size(); });
    for (const auto& [pages, max_page_count] : levels) {
      if (plan_.embedded_pages.size() + pages.size() > max_page_count) continue;
      const uint64_t page_count = inventory_.CountWithOverflow(pages);
      bool embeds_overflow = plan_.embedded_pages.size() + page_count <= max_page_count;
      if (embeds_overflow && (page_count - pages.size()) * page_size > kMaxInteriorOverflowBytes) {
        ASSIGN_OR_RETURN(embeds_overflow, HasColumnAfterLongValue(pages.front()));
      }
      if (embeds_overflow) EmbedPages(pages);
      for (const PageNumber page : pages) inventory_.TakePage(page, plan_.embedded_pages);
    }
    return {};
  }

  // Such a column can be a join key, or the rowid of an index entry. The join index does not
  // describe the rows on interior pages, so the planner has to read it from the overflow pages.
  Result<bool> HasColumnAfterLongValue(PageNumber page_number) const {
    ASSIGN_OR_RETURN(const Bytes image, source_.ReadPage(page_number));
    const auto page =
        BtreePage::Parse(image.view(), page_number, inventory_.GetHeader().usable_size);
    for (size_t index = 0; page && index < page->GetCellCount(); ++index) {
      RecordReader record(page->GetCell(index).value_or(Cell()).local_payload);
      int overflow_column_count = 0;
      while (record.HasNext()) overflow_column_count += record.ReadNext().IsExact() ? 0 : 1;
      if (overflow_column_count > 1) return true;
    }
    return false;
  }

  Status EmbedTinyTrees(const std::vector<TreeStructure>& trees) {
    // The estimated bytes of each candidate, and its index.
    std::vector<std::pair<uint64_t, size_t>> candidates;
    std::vector<PageNumber> candidate_leaves;
    std::vector<size_t> candidate_indexes;  // Corresponds to `candidate_leaves`.
    for (size_t index = 0; index < trees.size(); ++index) {
      const std::vector<PageNumber>& leaves = trees[index].leaves;
      const auto is_available = [&](PageNumber leaf) { return inventory_.IsAvailable(leaf); };
      if (!IsTiny(leaves) || !std::ranges::all_of(leaves, is_available)) continue;
      const uint64_t overflow_bytes =
          (inventory_.CountWithOverflow(leaves) - leaves.size()) * source_.GetPageSize();
      candidate_leaves.insert(candidate_leaves.end(), leaves.begin(), leaves.end());
      candidate_indexes.resize(candidate_leaves.size(), candidates.size());
      candidates.emplace_back(overflow_bytes, index);
    }
    auto candidate_index = candidate_indexes.begin();
    RETURN_IF_ERROR(VisitPages(source_, candidate_leaves, [&](PageNumber, std::string_view page) {
      candidates[*candidate_index++].first += EncodePage(page).size();
      return Status();
    }));
    std::ranges::sort(candidates);
    uint64_t total_bytes = 0;
    for (const auto& [byte_count, index] : candidates) {
      total_bytes += byte_count;
      if (total_bytes <= kTinyTreeBudgetBytes && EmbedPages(trees[index].leaves)) {
        plan_.embedded_roots.insert(trees[index].root_page);
      }
    }
    return {};
  }

  PageSource& source_;
  PageInventory inventory_;
  std::vector<PageNumber> parent_pages_;  // Indexed by page number. Zero for a root.
  uint64_t max_embedded_page_count_ = 0;
  const BootParts* previous_parts_ = nullptr;  // Only for a delta.
  LayoutPlan plan_;
};

}  // namespace

Result<LayoutPlan> PlanBaseLayout(PageSource& source, PageInventory inventory,
                                  const LayoutOptions& layout) {
  return LayoutPlanner(source, std::move(inventory)).PlanBase(layout);
}

Result<LayoutPlan> PlanDeltaLayout(PageSource& source, PageInventory inventory,
                                   const ContentView& previous) {
  return LayoutPlanner(source, std::move(inventory)).PlanDelta(previous);
}

}  // namespace coldpage
