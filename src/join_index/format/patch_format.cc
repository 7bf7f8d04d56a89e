#include "join_index/format/patch_format.h"

#include <algorithm>

#include "join_index/format/overflow_section.h"
#include "util/coding.h"

namespace coldpage {
namespace {

// A piece starts with its kind in 3 bits and its size in 5. The largest size continues as a varint.
enum PieceKind : uint8_t {
  kLiteral,
  kLiteralWithChain,
  kLiteralWithSource,
  kRun,
  kRunFromSamePage
};
constexpr uint64_t kMaxInlineSize = 31;

enum LiteralTag : uint8_t {
  kNullTag,
  kUnknownTag,
  kRealTag,
  kIncompleteTag,  // The remaining columns are unknown.

  kStringTag = 8,         // Plus 1 for a prefix, plus 2 for a blob. The length is a varint.
  kIntegerTag = 16,       // Plus the byte count of the zigzag value.
  kSmallIntegerTag = 32,  // Plus the zigzag value.
};

int64_t AddWrapping(int64_t left, uint64_t right) { return static_cast<int64_t>(left + right); }

PieceKind GetPieceKind(const LeafPiece& piece, PageNumber page_number) {
  if (!piece.IsLiteral()) return piece.source_page == page_number ? kRunFromSamePage : kRun;
  if (piece.HasSource()) return kLiteralWithSource;
  return piece.chain.empty() ? kLiteral : kLiteralWithChain;
}

// `previous` is the last rowid or cell index that the leaf's pieces have named.
void AppendPiece(std::string& output, const LeafPiece& piece, PageNumber page_number, bool is_table,
                 int64_t& previous) {
  const PieceKind kind = GetPieceKind(piece, page_number);
  const uint64_t size =
      piece.IsLiteral() ? piece.literal.size() : static_cast<uint64_t>(piece.last) - piece.first;
  output.push_back(static_cast<char>(kind | std::min(size, kMaxInlineSize) << 3));
  if (size >= kMaxInlineSize) AppendVarint(output, size - kMaxInlineSize);
  if (kind == kRun || kind == kLiteralWithSource) AppendVarint(output, piece.source_page);
  if (is_table || piece.HasSource()) {
    AppendVarint(output,
                 EncodeZigzag(static_cast<int64_t>(static_cast<uint64_t>(piece.first) - previous)));
    previous = piece.last;
  }
  output.append(piece.literal);
  if (kind == kLiteralWithChain) AppendLengthPrefixed(output, piece.chain);
}

LeafPiece ReadPiece(ByteReader& reader, const EncodedLeaf& leaf, int64_t& previous) {
  const auto header = reader.ReadFixed<uint8_t>();
  const int kind = header & 7;
  uint64_t size = header >> 3;
  if (size == kMaxInlineSize) size += reader.ReadVarint();
  LeafPiece piece;
  if (kind >= kLiteralWithSource)
    piece.source_page = kind == kRunFromSamePage ? leaf.page_number : reader.ReadVarint();
  if (leaf.is_table || piece.HasSource()) {
    piece.first = AddWrapping(previous, DecodeZigzag(reader.ReadVarint()));
    previous = piece.last = AddWrapping(piece.first, kind >= kRun ? size : 0);
  }
  if (kind < kRun) piece.literal = reader.ReadBytes(size);
  if (kind == kLiteralWithChain) piece.chain = reader.ReadLengthPrefixed();
  const bool is_within_leaf = piece.first >= 0 && piece.last < int64_t{kMaxLeafCellCount};
  if (GetPieceKind(piece, leaf.page_number) != kind || (!piece.IsLiteral() && !piece.HasSource()) ||
      piece.last < piece.first || (!leaf.is_table && !is_within_leaf)) {
    reader.SetFailed();
  }
  return piece;
}

void AppendValue(std::string& output, const Value& value) {
  if (value.HasBytes()) {
    output.push_back(
        static_cast<char>(kStringTag + value.is_prefix + 2 * (value.type == ValueType::kBlob)));
    AppendLengthPrefixed(output, value.bytes);
  } else if (value.type == ValueType::kReal) {
    output.push_back(kRealTag);
    AppendFixed(output, value.real);
  } else if (value.type != ValueType::kInteger) {
    output.push_back(value.type == ValueType::kNull ? kNullTag : kUnknownTag);
  } else if (const uint64_t zigzag = EncodeZigzag(value.integer); zigzag < 256 - kSmallIntegerTag) {
    output.push_back(static_cast<char>(kSmallIntegerTag + zigzag));
  } else {
    const size_t size = (std::bit_width(zigzag) + 7) / 8;
    output.push_back(static_cast<char>(kIntegerTag + size));
    output.append(reinterpret_cast<const char*>(&zigzag), size);
  }
}

// Fails `reader` at kIncompleteTag.
Value ReadValue(ByteReader& reader) {
  const auto tag = reader.ReadFixed<uint8_t>();
  if (tag >= kSmallIntegerTag) return Value::CreateInteger(DecodeZigzag(tag - kSmallIntegerTag));
  if (tag >= kIntegerTag) {
    uint64_t zigzag = 0;
    reader.ReadBytes(tag - kIntegerTag).copy(reinterpret_cast<char*>(&zigzag), sizeof(zigzag));
    return Value::CreateInteger(DecodeZigzag(zigzag));
  }
  if (tag >= kStringTag) {
    return {.type = (tag & 2) != 0 ? ValueType::kBlob : ValueType::kText,
            .is_prefix = (tag & 1) != 0,
            .bytes = reader.ReadLengthPrefixed()};
  }
  if (tag == kRealTag) return Value::CreateReal(reader.ReadFixed<double>());
  if (tag > kRealTag) reader.SetFailed();
  return tag == kNullTag ? Value::CreateNull() : Value{};
}

}  // namespace

void PatchWriter::AddLeaf(PageNumber page_number, bool is_table,
                          std::span<const LeafPiece> pieces) {
  std::string body;
  int64_t previous = 0;
  for (const LeafPiece& piece : pieces) AppendPiece(body, piece, page_number, is_table, previous);
  AppendVarint(leaves_, page_number - previous_page_);
  AppendVarint(leaves_, 2 * body.size() + is_table);
  leaves_.append(body);
  previous_page_ = page_number;
}

std::string PatchWriter::EncodePatch(std::vector<PageRange> unknown_ranges) const {
  if (unknown_ranges.empty() && leaves_.empty()) return {};
  std::ranges::sort(unknown_ranges, {}, &PageRange::first);
  std::vector<PageRange> merged;
  for (const PageRange& range : unknown_ranges) {
    if (merged.empty() || range.first > uint64_t{merged.back().last} + 1) merged.push_back(range);
    merged.back().last = std::max(merged.back().last, range.last);
  }
  std::string patch;
  AppendVarint(patch, merged.size());
  PageNumber previous = 0;
  for (const PageRange& range : merged) {
    AppendVarint(patch, range.first - previous);
    AppendVarint(patch, range.last - range.first);
    previous = range.last;
  }
  return patch + leaves_;
}

bool DecodePatch(std::string_view patch, std::vector<PageRange>& unknown_ranges,
                 std::vector<EncodedLeaf>& leaves) {
  if (patch.empty()) return true;
  ByteReader reader(patch);
  PageNumber page_number = 0;
  const auto read_page = [&](uint64_t min_delta) {
    const uint64_t delta = reader.ReadVarint();
    if (delta < min_delta || delta > UINT32_MAX - page_number) reader.SetFailed();
    return page_number += delta;
  };
  for (uint64_t count = reader.ReadVarint(); count > 0 && reader.ok(); --count) {
    unknown_ranges.push_back({read_page(1), read_page(0)});
  }
  for (page_number = 0; !reader.IsAtEnd();) {
    read_page(1);
    const uint64_t header = reader.ReadVarint();
    leaves.push_back({page_number, header % 2 == 1, reader.ReadBytes(header / 2)});
  }
  return reader.ok();
}

bool DecodeLeafPieces(const EncodedLeaf& leaf, std::vector<LeafPiece>& pieces) {
  pieces.clear();
  ByteReader reader(leaf.pieces);
  int64_t previous = 0;
  while (!reader.IsAtEnd() && pieces.size() < kMaxLeafCellCount)
    pieces.push_back(ReadPiece(reader, leaf, previous));
  return reader.ok() && reader.IsAtEnd();
}

std::string EncodeLiteralCell(std::span<const Value> values, bool is_complete) {
  std::string literal;
  for (const Value& value : values) AppendValue(literal, value);
  if (!is_complete || values.empty()) literal.push_back(kIncompleteTag);
  return literal;
}

Value ReadLiteralColumn(std::string_view literal, int column) {
  ByteReader reader(literal);
  Value value;
  for (int position = 0; !reader.IsAtEnd(); ++position) {
    value = ReadValue(reader);
    if (position == column && reader.ok()) return value;
  }
  if (!reader.ok()) return {};
  return column == kRowidColumn ? value : Value{.is_missing = column >= 0};
}

std::string EncodeLiteralChain(const OverflowChain& chain) {
  if (chain.pages.empty()) return {};
  std::string head;
  AppendVarint(head, chain.first_column);
  AppendVarint(head, chain.pages[0]);
  return head + EncodeChainTail(chain.pages);
}

std::optional<OverflowChain> DecodeLiteralChain(std::string_view chain) {
  ByteReader reader(chain);
  const auto first_column = static_cast<int>(reader.ReadVarint());
  const auto first_page = static_cast<PageNumber>(reader.ReadVarint());
  if (!reader.ok()) return std::nullopt;
  return OverflowChain{first_column, DecodeChain(first_page, reader.GetRemaining())};
}

}  // namespace coldpage
