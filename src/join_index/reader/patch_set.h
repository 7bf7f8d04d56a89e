#pragma once

#include <optional>
#include <span>
#include <vector>

#include "join_index/format/patch_format.h"

namespace coldpage {

// A leaf in terms of the state before the first patch.
struct ResolvedLeaf {
  bool is_table = false;
  std::vector<LeafPiece> pieces;
};

// An index over a sequence of patches. A leaf is decoded only when it is resolved. Immutable, and
// valid as long as the patches. A malformed patch makes every page unknown.
class PatchSet {
 public:
  explicit PatchSet(std::span<const Bytes> patches);

  // True if a patch describes the page or marks it as unknown.
  bool IsChanged(PageNumber page_number) const;
  // Returns nullopt if the page is unchanged, or if any of its cells is unknown.
  std::optional<ResolvedLeaf> ResolveLeaf(PageNumber page_number) const;
  std::string ComposePatch() const;

 private:
  struct LeafVersion {
    EncodedLeaf leaf;
    size_t patch_index = 0;
  };
  struct Invalidation {
    size_t patch_index = 0;
    std::vector<PageRange> ranges;
  };
  // The state of a page: unknown, described by `version`, or unchanged if that is null.
  struct PageState {
    bool is_unknown = false;
    const LeafVersion* version = nullptr;
  };
  // A piece, and the version that a run still has to be resolved against.
  struct PendingPiece {
    LeafPiece piece;
    const LeafVersion* source = nullptr;
  };

  PageState FindPageState(PageNumber page_number, size_t patch_count) const;
  // Appends the part of `source_pieces` that `run` selects. Returns false if it is unknown.
  bool AppendSlice(const LeafVersion& source, std::span<const LeafPiece> source_pieces,
                   const LeafPiece& run, std::vector<PendingPiece>& output) const;

  std::vector<LeafVersion> versions_;  // By page, then by patch.
  std::vector<Invalidation> invalidations_;
};

}  // namespace coldpage
