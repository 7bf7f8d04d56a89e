#include "join_index/reader/patch_set.h"

#include <algorithm>

#include "join_index/format/section.h"

namespace coldpage {

PatchSet::PatchSet(std::span<const Bytes> patches) {
  std::vector<EncodedLeaf> leaves;
  size_t first_patch_size = 0;
  for (size_t patch_index = 0; patch_index < patches.size(); ++patch_index) {
    std::vector<PageRange> ranges;
    leaves.clear();
    if (!DecodePatch(patches[patch_index].view(), ranges, leaves)) {
      ranges = {{1, UINT32_MAX}};
      leaves.clear();
    }
    if (!ranges.empty()) invalidations_.push_back({patch_index, std::move(ranges)});
    if (patch_index == 0) versions_.reserve(leaves.size() + 8 * patches.size());
    for (const EncodedLeaf& leaf : leaves) versions_.push_back({leaf, patch_index});
    if (patch_index == 0) first_patch_size = versions_.size();
  }
  // The first patch is usually a large composed one, and is already sorted.
  const auto get_page = [](const LeafVersion& version) { return version.leaf.page_number; };
  const auto middle = versions_.begin() + static_cast<ptrdiff_t>(first_patch_size);
  std::ranges::stable_sort(middle, versions_.end(), {}, get_page);
  std::ranges::inplace_merge(versions_, middle, {}, get_page);
}

PatchSet::PageState PatchSet::FindPageState(PageNumber page_number, size_t patch_count) const {
  const auto next = std::ranges::lower_bound(
      versions_, std::pair(page_number, patch_count), {}, [](const LeafVersion& version) {
        return std::pair(version.leaf.page_number, version.patch_index);
      });
  PageState state;
  if (next != versions_.begin() && next[-1].leaf.page_number == page_number)
    state.version = &next[-1];
  for (const Invalidation& invalidation : invalidations_) {
    if (invalidation.patch_index >= patch_count) break;
    if (state.version != nullptr && invalidation.patch_index <= state.version->patch_index)
      continue;
    const auto range =
        std::ranges::lower_bound(invalidation.ranges, page_number, {}, &PageRange::last);
    if (range != invalidation.ranges.end() && range->first <= page_number)
      return {.is_unknown = true};
  }
  return state;
}

bool PatchSet::IsChanged(PageNumber page_number) const {
  const PageState state = FindPageState(page_number, SIZE_MAX);
  return state.is_unknown || state.version != nullptr;
}

bool PatchSet::AppendSlice(const LeafVersion& source, std::span<const LeafPiece> source_pieces,
                           const LeafPiece& run, std::vector<PendingPiece>& output) const {
  int64_t cell_index = 0;
  for (LeafPiece piece : source_pieces) {
    // The range of the piece in the coordinates of `run`.
    const int64_t first = source.leaf.is_table ? piece.first : cell_index;
    const int64_t last = source.leaf.is_table ? piece.last : cell_index + piece.last - piece.first;
    if (!source.leaf.is_table) cell_index = last + 1;
    if (first > run.last) break;
    if (last < run.first) continue;
    PageState state;
    if (run.IsLiteral()) piece.literal = run.literal;
    if (piece.HasSource()) {
      const int64_t shift = piece.first - first;
      piece.first = std::max(first, run.first) + shift;
      piece.last = std::min(last, run.last) + shift;
      state = FindPageState(piece.source_page, source.patch_index);
    }
    if (state.is_unknown || output.size() >= kMaxLeafCellCount) return false;
    output.push_back({piece, state.version});
  }
  return true;
}

std::optional<ResolvedLeaf> PatchSet::ResolveLeaf(PageNumber page_number) const {
  const LeafVersion* source = FindPageState(page_number, SIZE_MAX).version;
  if (source == nullptr) return std::nullopt;
  ResolvedLeaf leaf{.is_table = source->leaf.is_table};
  std::vector<PendingPiece> pending = {{{page_number, INT64_MIN, INT64_MAX}, source}};
  std::vector<PendingPiece> expanded;
  std::vector<LeafPiece> source_pieces;
  // Expanding the newest source first decodes each version once.
  while (source != nullptr) {
    if (source->leaf.is_table != leaf.is_table || !DecodeLeafPieces(source->leaf, source_pieces))
      return std::nullopt;
    expanded.clear();
    for (const PendingPiece& entry : pending) {
      if (entry.source != source) {
        expanded.push_back(entry);
      } else if (!AppendSlice(*source, source_pieces, entry.piece, expanded)) {
        return std::nullopt;
      }
    }
    pending.swap(expanded);
    source = nullptr;
    for (const PendingPiece& entry : pending) {
      if (entry.source != nullptr &&
          (source == nullptr || entry.source->patch_index > source->patch_index))
        source = entry.source;
    }
  }
  for (const PendingPiece& entry : pending) {
    LeafPiece* previous = leaf.pieces.empty() ? nullptr : &leaf.pieces.back();
    if (previous != nullptr && !previous->IsLiteral() && !entry.piece.IsLiteral() &&
        previous->source_page == entry.piece.source_page && previous->last < entry.piece.first &&
        previous->last + 1 == entry.piece.first) {
      previous->last = entry.piece.last;
    } else {
      leaf.pieces.push_back(entry.piece);
    }
  }
  return leaf;
}

std::string PatchSet::ComposePatch() const {
  std::vector<PageRange> unknown_ranges;
  for (const Invalidation& invalidation : invalidations_) {
    unknown_ranges.insert(unknown_ranges.end(), invalidation.ranges.begin(),
                          invalidation.ranges.end());
  }
  PatchWriter writer;
  PageNumber page_number = 0;
  for (const LeafVersion& version : versions_) {
    if (version.leaf.page_number == page_number) continue;
    page_number = version.leaf.page_number;
    if (const std::optional<ResolvedLeaf> leaf = ResolveLeaf(page_number)) {
      writer.AddLeaf(page_number, leaf->is_table, leaf->pieces);
    } else {
      unknown_ranges.push_back({page_number, page_number});
    }
  }
  return writer.EncodePatch(std::move(unknown_ranges));
}

}  // namespace coldpage
