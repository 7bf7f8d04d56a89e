#include "pack/boot_partition.h"

#include <algorithm>
#include <numeric>

#include "join_index/format/directory.h"
#include "join_index/format/overflow_section.h"
#include "pack/kept_parts.h"

namespace coldpage {
namespace {

// Each part is one more request, so a join through the largest tables must still save bytes.
constexpr size_t kJoinedTableCount = 5;

// A compaction reads only the leaves that changed, so only the join index has the overflow pages of
// the others.
void AssignOverflowPages(const std::vector<TreeEntry>& trees, std::vector<uint16_t>& page_buckets) {
  for (const TreeEntry& tree : trees) {
    const auto section = std::ranges::find_if(tree.sections, &SectionEntry::IsOverflow);
    if (section == tree.sections.end()) continue;
    for (const PageNumber page :
         ListOverflowPages(section->bytes, tree.is_table, page_buckets.size())) {
      if (page < page_buckets.size() && page_buckets[page] == kHeadBucket) {
        page_buckets[page] = page_buckets[tree.root_page];
      }
    }
  }
}

// `bucket_bytes` has the size of each bucket, and then that of the head.
size_t ChoosePartCount(std::vector<uint64_t> bucket_bytes, const LayoutOptions& layout) {
  // Round 1 finds the parts only through a head that is in the boot hint.
  if (bucket_bytes[kHeadBucket] > kMaxHintedBootSegmentBytes / 2) return 0;
  const uint64_t total_bytes = std::reduce(bucket_bytes.begin(), bucket_bytes.end());
  bucket_bytes.pop_back();
  std::ranges::sort(bucket_bytes, std::greater());
  const uint64_t saved_bytes =
      std::reduce(bucket_bytes.begin() + kJoinedTableCount, bucket_bytes.end());
  if (saved_bytes < layout.min_saved_boot_bytes && total_bytes <= kMaxHintedBootSegmentBytes) {
    return 0;
  }
  return total_bytes <= kMaxFewPartsBootBytes ? kFewBootPartCount : kTableBucketCount;
}

}  // namespace

Result<BootPartition> SplitBootSegment(SegmentBuilder& segment, const LayoutPlan& plan,
                                       const ContentView* previous, const LayoutOptions& layout,
                                       uint64_t object_identity, uint64_t offset) {
  std::vector<uint16_t> page_buckets = plan.page_buckets;
  std::vector<TreeEntry> trees = DecodeDirectory(segment.GetJoinIndexData());
  std::erase_if(trees,
                [&](const TreeEntry& tree) { return tree.root_page >= page_buckets.size(); });
  AssignOverflowPages(trees, page_buckets);
  // SQLite reads these pages together with page 1.
  std::fill_n(page_buckets.begin(),
              std::min<size_t>(page_buckets.size(), plan.first_read_page_count + 1), kHeadBucket);

  std::vector<uint64_t> bucket_bytes(kHeadBucket + 1);
  segment.VisitPages([&](PageNumber page, const PagePlacement& placement) {
    bucket_bytes[page_buckets[page]] += SegmentBuilder::EstimatePageBytes(placement);
  });
  for (const TreeEntry& tree : trees) {
    bucket_bytes[page_buckets[tree.root_page]] += EncodeDirectory({tree}).size();
  }
  const size_t part_count = ChoosePartCount(std::move(bucket_bytes), layout);
  if (part_count == 0) {
    segment.SetBootParts({});
    return BootPartition();
  }

  // The index `part_count` stands for the head.
  const auto get_part_index = [&](PageNumber page) -> size_t {
    return page_buckets[page] == kHeadBucket ? part_count : page_buckets[page] % part_count;
  };
  std::vector<std::vector<TreeEntry>> part_trees(part_count + 1);
  for (TreeEntry& tree : trees)
    part_trees[get_part_index(tree.root_page)].push_back(std::move(tree));
  std::vector<Bytes> directories(part_count + 1);
  for (size_t index = 0; index < directories.size(); ++index) {
    if (!part_trees[index].empty()) directories[index] = Bytes(EncodeDirectory(part_trees[index]));
  }
  KeptParts kept{std::vector<bool>(part_count), std::vector<bool>(page_buckets.size())};
  if (previous != nullptr) {
    ASSIGN_OR_RETURN(kept,
                     ChoosePartsToKeep(*previous, segment, std::span(directories).first(part_count),
                                       get_part_index, layout));
  }
  std::vector<SegmentBuilder> builders = std::move(segment).Split(
      part_count + 1,
      [&](PageNumber page) { return kept.is_replaced[page] ? part_count : get_part_index(page); });
  for (size_t index = 0; index < builders.size(); ++index) {
    builders[index].SetJoinIndexData(directories[index]);
  }
  std::vector<BootPart> parts(part_count);
  std::vector<SegmentRef> references(part_count);
  for (size_t index = 0; index < part_count; ++index) {
    if (kept.is_kept[index]) {
      references[index] = previous->GetBootParts()->GetReferences()[index];
      continue;
    }
    if (builders[index].IsEmpty() && directories[index].empty()) continue;
    ASSIGN_OR_RETURN(std::string bytes, std::move(builders[index]).Build());
    references[index] = DescribeSegment(object_identity, offset, bytes);
    offset += bytes.size();
    parts[index] = {references[index], Bytes(std::move(bytes))};
  }
  segment = std::move(builders.back());
  segment.SetBootParts(std::move(references));
  return BootPartition{std::move(parts), std::move(kept.objects)};
}

}  // namespace coldpage
