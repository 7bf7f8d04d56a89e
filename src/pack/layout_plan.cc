#include "pack/layout_plan.h"

#include <algorithm>

#include "btree/tree.h"
#include "format/page_codec.h"
#include "pack/page_reader.h"
#include "pack/shadow_table_pages.h"

namespace coldpage {
namespace {

// The limit on embedded pages, before compression. Ordinary trees need about 0.3% of the file, and
// a WITHOUT ROWID table up to 10%, because its interior pages hold whole rows. Beyond the limit,
// the lowest interior level goes into frames, which costs two rounds for each hop of a join.
constexpr uint64_t kBaseEmbeddedBytes = 8 * kMiB;
constexpr uint64_t kFileBytesPerEmbeddedByte = 8;
constexpr uint64_t kMaxEmbeddedBytes = 128 * kMiB;

constexpr uint64_t kMaxTinyTreeBytes = 32 * kKiB;
// The limit on the pages with the interior nodes of virtual tables, which every wake has to fetch.
constexpr uint64_t kBaseShadowBytes = 256 * kKiB;
constexpr uint64_t kFilePagesPerShadowPage = 512;
// For all tiny trees together, after compression: 1,000 empty tables with 2 indexes each fit.
constexpr uint64_t kTinyTreeBudgetBytes = 128 * kKiB;

struct Tree {
  PageNumber root_page = 0;
  bool is_table = true;
  std::vector<std::vector<PageNumber>> interior_levels;  // From the root down.
  std::vector<PageNumber> leaves;                        // In key order.
};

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
        is_visited_(size_t{source.GetPageCount()} + 1) {
    const uint64_t file_bytes = uint64_t{source.GetPageSize()} * source.GetPageCount();
    max_embedded_page_count_ =
        std::min(kMaxEmbeddedBytes, kBaseEmbeddedBytes + file_bytes / kFileBytesPerEmbeddedByte) /
        source.GetPageSize();
  }

  Result<LayoutPlan> PlanBase() && {
    ASSIGN_OR_RETURN(const std::vector<SchemaEntry> schema, EmbedMetadata());
    std::vector<Tree> trees;
    for (const SchemaEntry& entry : schema) {
      ASSIGN_OR_RETURN(trees.emplace_back(), WalkTree(entry.root_page));
    }
    PrefetchFirstLeaves(trees);
    EmbedInteriorLevels(trees);
    RETURN_IF_ERROR(EmbedTinyTrees(trees));
    // Writes scatter over indexes and cluster in tables, so groups of one role age alike.
    std::stable_partition(trees.begin(), trees.end(),
                          [](const Tree& tree) { return !tree.is_table; });
    for (const Tree& tree : trees) {
      std::vector<PageNumber>& output =
          AddSequence(tree.is_table ? GROUP_ROLE_TABLE : GROUP_ROLE_INDEX);
      for (const std::vector<PageNumber>& level : tree.interior_levels) {
        for (const PageNumber page : level) inventory_.TakePageWithOverflow(page, output);
      }
      for (const PageNumber leaf : tree.leaves) inventory_.TakePageWithOverflow(leaf, output);
    }
    TakeRemainingPages(AddSequence(GROUP_ROLE_OTHER));
    return std::move(plan_);
  }

  Result<LayoutPlan> PlanDelta(const ContentView& previous) && {
    RETURN_IF_ERROR(EmbedMetadata());
    for (const PageNumber page : inventory_.GetPages()) {
      if (inventory_.GetKind(page) == PageKind::kInterior) EmbedPages({&page, 1});
    }
    const Content& content = previous.GetContent();
    for (const PageNumber page : inventory_.GetPages()) {
      if (page > content.page_count() || content.page_size() != source_.GetPageSize()) continue;
      ASSIGN_OR_RETURN(const PagePlacement placement, previous.GetPlacement(page));
      if (!placement.encoded_page.empty() && IsTiny({&page, 1})) EmbedPages({&page, 1});
    }
    TakeRemainingPages(AddSequence(GROUP_ROLE_DELTA));
    return std::move(plan_);
  }

 private:
  std::vector<PageNumber>& AddSequence(GroupRole role) {
    return plan_.sequences.emplace_back(PageSequence{.role = role}).page_numbers;
  }

  void TakeRemainingPages(std::vector<PageNumber>& output) {
    for (const PageNumber page : inventory_.GetPages()) {
      if (inventory_.GetKind(page) != PageKind::kOther) {
        inventory_.TakePageWithOverflow(page, output);
      }
    }
    for (const PageNumber page : inventory_.GetPages()) inventory_.TakePage(page, output);
  }

  uint64_t CountWithOverflow(std::span<const PageNumber> pages) const {
    uint64_t page_count = pages.size();
    for (const PageNumber page : pages) page_count += inventory_.CountOverflowPages(page);
    return page_count;
  }

  bool IsTiny(std::span<const PageNumber> leaves) const {
    const uint64_t max_page_count =
        std::max<uint64_t>(1, kMaxTinyTreeBytes / source_.GetPageSize());
    return leaves.size() <= max_page_count && CountWithOverflow(leaves) <= max_page_count;
  }

  // Embeds `pages` with their overflow pages if all of them fit, and otherwise none.
  bool EmbedPages(std::span<const PageNumber> pages) {
    if (plan_.embedded_pages.size() + CountWithOverflow(pages) > max_embedded_page_count_) {
      return false;
    }
    for (const PageNumber page : pages) inventory_.TakePageWithOverflow(page, plan_.embedded_pages);
    return true;
  }

  Status EmbedWholeTree(PageNumber root_page) {
    ASSIGN_OR_RETURN(const TreePages tree,
                     ReplaceCorruptWithEmpty(
                         ListTreePages(source_, inventory_.GetHeader().usable_size, root_page)));
    EmbedPages(tree.interior_pages);
    for (const TreeLeaf& leaf : tree.leaves) EmbedPages({&leaf.page_number, 1});
    return {};
  }

  Status EmbedShadowTableInteriors(const std::vector<SchemaEntry>& schema) {
    ASSIGN_OR_RETURN(std::vector<std::vector<PageNumber>> groups,
                     ListShadowTableInteriorPages(source_, inventory_.GetHeader(), schema));
    std::ranges::stable_sort(groups, {}, &std::vector<PageNumber>::size);
    uint64_t remaining_page_count =
        kBaseShadowBytes / source_.GetPageSize() + source_.GetPageCount() / kFilePagesPerShadowPage;
    for (const std::vector<PageNumber>& group : groups) {
      const uint64_t page_count = CountWithOverflow(group);
      if (page_count <= remaining_page_count && EmbedPages(group))
        remaining_page_count -= page_count;
    }
    return {};
  }

  // Embeds what SQLite reads to open the database and to allocate a page. Returns the schema.
  Result<std::vector<SchemaEntry>> EmbedMetadata() {
    const DatabaseHeader& header = inventory_.GetHeader();
    RETURN_IF_ERROR(EmbedWholeTree(1));
    inventory_.TakePage(1, plan_.embedded_pages);
    inventory_.TakePage(header.first_freelist_trunk, plan_.embedded_pages);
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

  // Reads listed pages only. Any other page is not being moved, and counts as a leaf.
  Result<Tree> WalkTree(PageNumber root_page) {
    Tree tree{.root_page = root_page};
    std::vector<PageNumber> level = {root_page};
    for (size_t depth = 0; !level.empty() && depth <= kMaxTreeDepth; ++depth) {
      std::vector<PageNumber> pages_to_read;
      std::vector<PageNumber> interior_pages;
      for (const PageNumber page : std::exchange(level, {})) {
        if (page == 0 || page >= is_visited_.size() || is_visited_[page]) continue;
        is_visited_[page] = true;
        const PageKind kind = inventory_.GetKind(page);
        (kind == PageKind::kInterior ? interior_pages : tree.leaves).push_back(page);
        if (kind == PageKind::kInterior || (depth == 0 && kind == PageKind::kLeaf)) {
          pages_to_read.push_back(page);
        }
      }
      const auto add_children = [&](PageNumber page_number, std::string_view image) {
        const auto page = BtreePage::Parse(image, page_number, inventory_.GetHeader().usable_size);
        if (page && depth == 0) tree.is_table = page->IsTable();
        for (size_t index = 0; page && !page->IsLeaf() && index <= page->GetCellCount(); ++index) {
          level.push_back(page->GetChild(index));
        }
        return Status();
      };
      RETURN_IF_ERROR(VisitPages(source_, pages_to_read, add_children));
      if (!interior_pages.empty()) tree.interior_levels.push_back(std::move(interior_pages));
    }
    return tree;
  }

  // The join index builder reads the first leaf of each tree, which would be a round trip each.
  void PrefetchFirstLeaves(const std::vector<Tree>& trees) {
    std::vector<PageNumber> leaves;
    for (const Tree& tree : trees) {
      if (!tree.leaves.empty()) leaves.push_back(tree.leaves.front());
    }
    source_.PrefetchPages(leaves);
  }

  void EmbedInteriorLevels(const std::vector<Tree>& trees) {
    std::vector<std::span<const PageNumber>> levels;
    for (const Tree& tree : trees) {
      levels.insert(levels.end(), tree.interior_levels.begin(), tree.interior_levels.end());
    }
    std::ranges::stable_sort(levels, {}, &std::span<const PageNumber>::size);
    for (const std::span<const PageNumber> level : levels) EmbedPages(level);
  }

  Status EmbedTinyTrees(const std::vector<Tree>& trees) {
    // The estimated bytes of each candidate, and its index.
    std::vector<std::pair<uint64_t, size_t>> candidates;
    for (size_t index = 0; index < trees.size(); ++index) {
      const std::vector<PageNumber>& leaves = trees[index].leaves;
      const auto is_available = [&](PageNumber leaf) { return inventory_.IsAvailable(leaf); };
      if (!IsTiny(leaves) || !std::ranges::all_of(leaves, is_available)) continue;
      uint64_t byte_count = (CountWithOverflow(leaves) - leaves.size()) * source_.GetPageSize();
      RETURN_IF_ERROR(VisitPages(source_, leaves, [&](PageNumber, std::string_view page) {
        byte_count += EncodePage(page).size();
        return Status();
      }));
      candidates.emplace_back(byte_count, index);
    }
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
  std::vector<bool> is_visited_;  // Indexed by page number.
  uint64_t max_embedded_page_count_ = 0;
  LayoutPlan plan_;
};

}  // namespace

Result<LayoutPlan> PlanBaseLayout(PageSource& source, PageInventory inventory) {
  return LayoutPlanner(source, std::move(inventory)).PlanBase();
}

Result<LayoutPlan> PlanDeltaLayout(PageSource& source, PageInventory inventory,
                                   const ContentView& previous) {
  return LayoutPlanner(source, std::move(inventory)).PlanDelta(previous);
}

}  // namespace coldpage
