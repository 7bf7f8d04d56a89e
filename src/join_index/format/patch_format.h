#pragma once

// The encoding of patches. src/join_index/README.md has the layout.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "join_index/format/section_info.h"

namespace coldpage {

// A run of unchanged cells from an earlier leaf, or one literal cell. A literal with a source has
// its own values and the overflow chain of the source cell, which the commit did not rewrite.
struct LeafPiece {
  PageNumber source_page = 0;  // Zero if there is no source.
  // Inclusive. Table leaves: rowids. Index leaves: cell indexes in the source.
  int64_t first = 0;
  int64_t last = 0;
  std::string_view literal;  // From EncodeLiteralCell. Empty for a run.
  std::string_view chain;    // From EncodeLiteralChain. Only without a source.

  bool IsLiteral() const { return !literal.empty(); }
  bool HasSource() const { return source_page != 0; }
};

struct PageRange {
  PageNumber first = 0;
  PageNumber last = 0;  // Inclusive.
};

struct EncodedLeaf {
  PageNumber page_number = 0;
  bool is_table = false;
  std::string_view pieces;
};

class PatchWriter {
 public:
  // Call in ascending page order. The leaf takes precedence over the ranges of the same patch.
  void AddLeaf(PageNumber page_number, bool is_table, std::span<const LeafPiece> pieces);
  // `unknown_ranges` can overlap and be in any order. A patch with no effect is empty.
  std::string EncodePatch(std::vector<PageRange> unknown_ranges) const;

 private:
  PageNumber previous_page_ = 0;
  std::string leaves_;
};

// Appends both lists in ascending order. Returns false if `patch` is malformed.
bool DecodePatch(std::string_view patch, std::vector<PageRange>& unknown_ranges,
                 std::vector<EncodedLeaf>& leaves);
// Replaces `pieces`. Returns false if the leaf is malformed.
bool DecodeLeafPieces(const EncodedLeaf& leaf, std::vector<LeafPiece>& pieces);

// `is_complete` is false if the record can have columns after `values`.
std::string EncodeLiteralCell(std::span<const Value> values, bool is_complete);
// kRowidColumn gives the last column. The value points into `literal`.
Value ReadLiteralColumn(std::string_view literal, int column);

// A chain with no pages is empty.
std::string EncodeLiteralChain(const OverflowChain& chain);
std::optional<OverflowChain> DecodeLiteralChain(std::string_view chain);

}  // namespace coldpage
