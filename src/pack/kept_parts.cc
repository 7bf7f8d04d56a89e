#include "pack/kept_parts.h"

#include <algorithm>
#include <map>

namespace coldpage {
namespace {

// Every cold query reads the head.
constexpr uint64_t kMaxReplacingBytes = 32 * kKiB;
// The head can replace this much for each `min_kept_part_bytes` of a part.
constexpr uint64_t kReplacingBytesPerUnit = 4 * kKiB;
// A page map entry, and an extent of the frame table or the offset of an embedded page.
constexpr uint64_t kReplacingPageOverheadBytes = 16;
// Bounds the bytes of replaced parts that stay stored.
constexpr uint64_t kMaxObjectBytesPerKeptByte = 4;

struct PartCandidate {
  std::shared_ptr<const Segment> part;
  const ObjectRef* object = nullptr;
  std::vector<PageNumber> replaced_pages;
};

// The largest part comes first.
std::vector<size_t> ListLargeParts(const ContentView& view, const LayoutOptions& layout) {
  std::vector<size_t> indexes;
  if (view.GetBootParts() == nullptr) return indexes;
  const std::vector<SegmentRef>& references = view.GetBootParts()->GetReferences();
  for (size_t index = 0; index < references.size(); ++index) {
    if (references[index].length() >= layout.min_kept_part_bytes) indexes.push_back(index);
  }
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](size_t index) { return references[index].length(); });
  return indexes;
}

bool IsSamePlacement(const PagePlacement& left, const PagePlacement& right) {
  return left.frame == right.frame && left.encoded_page == right.encoded_page;
}

}  // namespace

bool HasLargeBootPart(const ContentView& view, const LayoutOptions& layout) {
  return !ListLargeParts(view, layout).empty();
}

Result<KeptParts> ChoosePartsToKeep(const ContentView& previous, const SegmentBuilder& segment,
                                    std::span<const Bytes> directories,
                                    const std::function<size_t(PageNumber)>& get_part_index,
                                    const LayoutOptions& layout) {
  const Content& content = previous.GetContent();
  const size_t slot_count = size_t{content.page_count()} + 1;
  KeptParts kept{std::vector<bool>(directories.size()), std::vector<bool>(slot_count)};
  const std::vector<size_t> part_indexes = ListLargeParts(previous, layout);
  if (part_indexes.empty()) return kept;
  const std::vector<SegmentRef>& references = previous.GetBootParts()->GetReferences();
  if (references.size() != directories.size()) return kept;

  std::vector<PartCandidate> candidates(references.size() + 1);
  for (const size_t index : part_indexes) {
    auto part = previous.GetBootParts()->GetPart(index);
    const auto object = std::ranges::find(content.objects(), references[index].object_identity(),
                                          &ObjectRef::identity);
    // An object with frames would count as garbage once they have moved.
    if (part && object != content.objects().end() && object->role() == GROUP_ROLE_METADATA &&
        part->GetJoinIndexData().view() == directories[index].view()) {
      candidates[index] = {std::move(part), &*object};
    }
  }

  std::vector<uint32_t> head_bytes(slot_count);  // What a page would add. Zero for a hole.
  std::vector<bool> is_current(slot_count);      // In the previous part with its new part's index.
  segment.VisitPages([&](PageNumber page, const PagePlacement& placement) {
    head_bytes[page] = kReplacingPageOverheadBytes + placement.encoded_page.size();
    PartCandidate& candidate = candidates[get_part_index(page)];
    if (!candidate.part) return;
    const Result<PagePlacement> stored = candidate.part->GetPlacement(page);
    is_current[page] = stored.ok() && IsSamePlacement(*stored, placement);
    if (!stored.ok() || stored->IsHole()) candidate.replaced_pages.push_back(page);
  });

  uint64_t remaining_bytes = kMaxReplacingBytes;
  std::map<const ObjectRef*, uint64_t> kept_bytes;
  for (const size_t index : part_indexes) {
    PartCandidate& candidate = candidates[index];
    if (!candidate.part) continue;
    ASSIGN_OR_RETURN(const std::vector<PageNumber> stored_pages, candidate.part->ListPages());
    // The head cannot replace a page by a hole.
    if (std::ranges::any_of(stored_pages, [&](PageNumber page) {
          return page >= slot_count || head_bytes[page] == 0;
        })) {
      continue;
    }
    std::ranges::copy_if(
        stored_pages, std::back_inserter(candidate.replaced_pages),
        [&](PageNumber page) { return !is_current[page] || get_part_index(page) != index; });
    uint64_t byte_count = 0;
    for (const PageNumber page : candidate.replaced_pages) byte_count += head_bytes[page];
    const uint64_t part_bytes = references[index].length();
    if (byte_count > std::min(remaining_bytes,
                              part_bytes * kReplacingBytesPerUnit / layout.min_kept_part_bytes)) {
      continue;
    }
    remaining_bytes -= byte_count;
    kept_bytes[candidate.object] += part_bytes;
    kept.is_kept[index] = true;
  }

  const auto is_object_kept = [&](const ObjectRef& object) {
    return kept_bytes[&object] > 0 &&
           kept_bytes[&object] * kMaxObjectBytesPerKeptByte >= object.size();
  };
  std::ranges::copy_if(content.objects(), std::back_inserter(kept.objects), is_object_kept);
  for (const size_t index : part_indexes) {
    kept.is_kept[index] = kept.is_kept[index] && is_object_kept(*candidates[index].object);
    if (!kept.is_kept[index]) continue;
    for (const PageNumber page : candidates[index].replaced_pages) kept.is_replaced[page] = true;
  }
  return kept;
}

}  // namespace coldpage
