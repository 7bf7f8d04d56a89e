// The encoding is the page header, a string of remaining bytes, and integer columns:
//
//   children, gaps between cells, and then
//   for a table: rowids;
//   for an index, for each record field: serial types, integer values, shared prefix lengths;
//   stale cell pointers, which a split leaves after the current ones.
//
// The remaining bytes are the suffixes of fields that are not integers, field by field, and then
// every byte outside the header, the cell pointers and the cells, without trailing zeros.

#include "format/interior_codec.h"

#include <algorithm>
#include <array>
#include <utility>

#include "btree/page.h"
#include "btree/sqlite_coding.h"
#include "format/integer_column.h"
#include "util/compression.h"

namespace coldpage {
namespace {

constexpr size_t kChildSize = 4;
constexpr size_t kMaxVarintSize = 9;
constexpr size_t kMaxFieldCount = 32;  // Keeps the size of a record header within one byte.
constexpr uint64_t kStalePointerCountFactor =
    64;  // That count shares a varint with the field count.
constexpr int kInteriorCompressionLevel = 9;

bool IsIntegerType(uint64_t serial_type) { return serial_type >= 1 && serial_type <= 6; }

uint64_t GetFieldSize(uint64_t serial_type) {
  constexpr std::array<uint8_t, 12> kSizes = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0};
  return serial_type < kSizes.size() ? kSizes[serial_type] : (serial_type - kSizes.size()) / 2;
}

size_t GetVarintSize(uint64_t value) {
  return std::min<size_t>((std::bit_width(value | 1) + 6) / 7, kMaxVarintSize);
}

inline void StoreBigEndian(char*& position, uint64_t value, size_t size) {
  const uint64_t swapped = __builtin_bswap64(value);
  std::memcpy(position, reinterpret_cast<const char*>(&swapped) + sizeof(swapped) - size, size);
  position += size;
}

inline void StoreVarint(char*& output, uint64_t value) {
  char* const position = output;
  const size_t size = GetVarintSize(value);
  const bool is_longest = size == kMaxVarintSize;
  position[size - 1] = static_cast<char>(is_longest ? value : value & 0x7f);
  value >>= is_longest ? 8 : 7;
  for (size_t index = size - 1; index > 0; --index, value >>= 7) {
    position[index - 1] = static_cast<char>(value | 0x80);
  }
  output += size;
}

// One record field of every cell of an index page.
struct FieldColumns {
  std::vector<uint64_t> serial_types;
  std::vector<uint64_t> integers;        // For the cells in which the field is an integer.
  std::vector<uint64_t> prefix_lengths;  // For the other cells.
};

class InteriorEncoder {
 public:
  explicit InteriorEncoder(std::string_view page) : page_(page), is_covered_(page.size()) {}

  std::optional<std::string> Encode(const BtreePage& parsed) {
    size_t previous_offset = page_.size();
    for (size_t index = 0; index < parsed.GetCellCount(); ++index) {
      const std::optional<Cell> cell = parsed.GetCell(index);
      if (!cell || cell->first_overflow_page != 0) return std::nullopt;
      if (!parsed.IsTable() && !AddRecord(cell->local_payload)) return std::nullopt;
      const size_t offset = cell->bytes.data() - page_.data();
      children_.push_back(cell->left_child);
      rowids_.push_back(cell->rowid);
      gaps_.push_back(std::exchange(previous_offset, offset) - offset - cell->bytes.size());
      std::fill_n(is_covered_.begin() + offset, cell->bytes.size(), true);
    }
    std::string encoded(page_.substr(0, kInteriorHeaderSize));
    const std::vector<uint64_t> stale_pointers = TakeStalePointers();
    const std::string remaining_bytes = CollectRemainingBytes();
    AppendLengthPrefixed(encoded, remaining_bytes.empty()
                                      ? ""
                                      : Compress(remaining_bytes, kInteriorCompressionLevel));
    AppendIntegerColumn(encoded, children_);
    AppendIntegerColumn(encoded, gaps_);
    if (parsed.IsTable()) AppendIntegerColumn(encoded, rowids_);
    AppendVarint(encoded, fields_.size() + kStalePointerCountFactor * stale_pointers.size());
    for (const Field& field : fields_) {
      AppendIntegerColumn(encoded, field.serial_types);
      AppendIntegerColumn(encoded, field.integers);
      AppendIntegerColumn(encoded, field.prefix_lengths);
    }
    AppendIntegerColumn(encoded, stale_pointers);
    return encoded;
  }

 private:
  struct Field : FieldColumns {
    std::string suffixes;
    std::string_view previous_bytes;
  };

  static void AddValue(Field& field, uint64_t serial_type, std::string_view bytes) {
    field.serial_types.push_back(serial_type);
    if (IsIntegerType(serial_type)) {
      uint64_t value = static_cast<int8_t>(bytes.front()) < 0 ? UINT64_MAX : 0;
      for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
      field.integers.push_back(value);
      return;
    }
    const size_t prefix_length =
        std::ranges::mismatch(bytes, field.previous_bytes).in1 - bytes.begin();
    field.prefix_lengths.push_back(prefix_length);
    field.suffixes += bytes.substr(prefix_length);
    field.previous_bytes = bytes;
  }

  bool AddRecord(std::string_view record) {
    ByteReader body(record);
    const auto header_size = body.ReadFixed<uint8_t>();
    const std::string_view header = body.ReadBytes(header_size - uint64_t{1});
    const char* const header_end = header.data() + header.size();
    size_t field_count = 0;
    for (const char* position = header.data(); position != header_end; ++field_count) {
      uint64_t serial_type = 0;
      if (field_count == kMaxFieldCount || !ReadSqliteVarint(position, header_end, serial_type)) {
        return false;
      }
      const std::string_view bytes = body.ReadBytes(GetFieldSize(serial_type));
      if (!body.ok()) return false;
      if (field_count == fields_.size()) fields_.emplace_back();
      AddValue(fields_[field_count], serial_type, bytes);
    }
    return body.ok();
  }

  std::vector<uint64_t> TakeStalePointers() {
    std::vector<uint64_t> pointers;
    for (size_t offset = kInteriorHeaderSize + children_.size() * kCellPointerSize;
         offset + 1 < page_.size() && !is_covered_[offset + 1]; offset += kCellPointerSize) {
      const size_t pointer = LoadBigEndian16(&page_[offset]);
      if (pointer <= offset || pointer >= page_.size()) break;
      pointers.push_back(pointer);
      std::fill_n(is_covered_.begin() + offset, kCellPointerSize, true);
    }
    return pointers;
  }

  std::string CollectRemainingBytes() const {
    std::string unused_bytes(
        page_.substr(kInteriorHeaderSize + children_.size() * kCellPointerSize));
    const size_t start = page_.size() - unused_bytes.size();
    for (size_t index = 0; index < unused_bytes.size(); ++index) {
      if (is_covered_[start + index]) unused_bytes[index] = 0;
    }
    std::string bytes;
    for (const Field& field : fields_) bytes += field.suffixes;
    return bytes + unused_bytes.substr(0, unused_bytes.find_last_not_of('\0') + 1);
  }

  std::string_view page_;
  std::vector<bool> is_covered_;
  std::vector<uint64_t> children_;
  std::vector<uint64_t> gaps_;
  std::vector<uint64_t> rowids_;
  std::vector<Field> fields_;
};

class InteriorDecoder {
 public:
  InteriorDecoder(std::string_view encoded, uint32_t page_size)
      : reader_(encoded), page_(page_size, '\0') {}

  Result<std::string> Decode() && {
    const std::string_view header = reader_.ReadBytes(kInteriorHeaderSize);
    const std::string_view compressed = reader_.ReadLengthPrefixed();
    cell_count_ = reader_.ok() ? LoadBigEndian16(&header[kCellCountOffset]) : 0;
    cells_start_ = kInteriorHeaderSize + cell_count_ * kCellPointerSize;
    if (!reader_.ok() || cells_start_ > page_.size()) return MakeMalformedError();
    if (!compressed.empty()) {
      ASSIGN_OR_RETURN(remaining_bytes_, Decompress(compressed, 2 * page_.size()));
    }
    header.copy(page_.data(), kInteriorHeaderSize);
    children_ = ReadIntegerColumn(reader_, cell_count_);
    gaps_ = ReadIntegerColumn(reader_, cell_count_);
    const bool is_table = header.front() == static_cast<char>(PageType::kTableInterior);
    const std::vector<uint64_t> rowids = ReadIntegerColumn(reader_, is_table ? cell_count_ : 0);
    ByteReader bytes(remaining_bytes_);
    const uint64_t counts = reader_.ReadVarint();
    ReadFields(counts % kStalePointerCountFactor, bytes);
    const std::string_view unused_bytes = bytes.GetRemaining();
    if (!reader_.ok() || !bytes.ok() || unused_bytes.size() > page_.size() - cells_start_) {
      return MakeMalformedError();
    }
    unused_bytes.copy(&page_[cells_start_], unused_bytes.size());
    if (!WriteStalePointers(counts / kStalePointerCountFactor)) return MakeMalformedError();
    for (size_t index = 0; index < cell_count_; ++index) {
      if (!(is_table ? WriteTableCell(index, rowids[index]) : WriteIndexCell(index))) {
        return MakeMalformedError();
      }
    }
    return std::move(page_);
  }

 private:
  struct Field : FieldColumns {
    ByteReader suffixes{""};
    std::string_view previous_bytes;  // In `page_`.
    size_t integer_count = 0;         // Written so far.
  };

  static Status MakeMalformedError() { return {StatusCode::kCorrupt, "malformed interior page"}; }

  // Afterwards every field size is at most the page size, and covers its prefix length.
  void ReadFields(uint64_t field_count, ByteReader& bytes) {
    if (field_count > kMaxFieldCount) return reader_.SetFailed();
    fields_.resize(field_count);
    for (Field& field : fields_) {
      field.serial_types = ReadIntegerColumn(reader_, cell_count_);
      field.integers =
          ReadIntegerColumn(reader_, std::ranges::count_if(field.serial_types, IsIntegerType));
      field.prefix_lengths = ReadIntegerColumn(reader_, cell_count_ - field.integers.size());
      uint64_t suffix_bytes = 0;
      auto prefix_length = field.prefix_lengths.begin();
      for (const uint64_t serial_type : field.serial_types) {
        if (IsIntegerType(serial_type)) continue;
        const uint64_t size = GetFieldSize(serial_type);
        if (size > page_.size() || *prefix_length > size) return reader_.SetFailed();
        suffix_bytes += size - *prefix_length++;
      }
      field.suffixes = ByteReader(bytes.ReadBytes(suffix_bytes));
    }
  }

  bool WriteStalePointers(uint64_t pointer_count) {
    if (pointer_count > (page_.size() - cells_start_) / kCellPointerSize) return false;
    char* position = &page_[cells_start_];
    for (const uint64_t pointer : ReadIntegerColumn(reader_, pointer_count)) {
      StoreBigEndian(position, pointer, kCellPointerSize);
    }
    return reader_.ok();
  }

  // Writes the cell pointer and the child. Returns where the key goes, or null if it does not fit.
  char* StartCell(size_t index, size_t key_size) {
    const size_t cell_size = kChildSize + key_size;
    offset_ -= gaps_[index] + cell_size;
    if (offset_ < cells_start_ || offset_ > page_.size() || cell_size > page_.size() - offset_) {
      return nullptr;
    }
    char* position = &page_[kInteriorHeaderSize + index * kCellPointerSize];
    StoreBigEndian(position, offset_, kCellPointerSize);
    position = &page_[offset_];
    StoreBigEndian(position, children_[index], kChildSize);
    return position;
  }

  bool WriteTableCell(size_t index, uint64_t rowid) {
    char* position = StartCell(index, GetVarintSize(rowid));
    if (position != nullptr) StoreVarint(position, rowid);
    return position != nullptr;
  }

  bool WriteIndexCell(size_t index) {
    size_t header_size = 1;
    size_t body_size = 0;
    for (const Field& field : fields_) {
      header_size += GetVarintSize(field.serial_types[index]);
      body_size += GetFieldSize(field.serial_types[index]);
    }
    const size_t record_size = header_size + body_size;
    char* position = StartCell(index, GetVarintSize(record_size) + record_size);
    if (position == nullptr) return false;
    StoreVarint(position, record_size);
    StoreBigEndian(position, header_size, 1);
    for (const Field& field : fields_) StoreVarint(position, field.serial_types[index]);
    for (Field& field : fields_) {
      const size_t size = GetFieldSize(field.serial_types[index]);
      if (IsIntegerType(field.serial_types[index])) {
        StoreBigEndian(position, field.integers[field.integer_count++], size);
        continue;
      }
      const size_t prefix_length = field.prefix_lengths[index - field.integer_count];
      if (prefix_length > field.previous_bytes.size()) return false;
      if (prefix_length > 0) std::memmove(position, field.previous_bytes.data(), prefix_length);
      field.suffixes.ReadBytes(size - prefix_length).copy(position + prefix_length, size);
      field.previous_bytes = {position, size};
      position += size;
    }
    return true;
  }

  ByteReader reader_;
  std::string page_;
  size_t offset_ = page_.size();  // Of the last cell that was written.
  size_t cell_count_ = 0;
  size_t cells_start_ = 0;
  std::string remaining_bytes_;
  std::vector<uint64_t> children_;
  std::vector<uint64_t> gaps_;
  std::vector<Field> fields_;
};

}  // namespace

std::optional<std::string> EncodeInteriorPage(std::string_view page) {
  constexpr PageNumber kAnyLaterPage = 2;
  const std::optional<BtreePage> parsed = BtreePage::Parse(page, kAnyLaterPage, page.size());
  if (!parsed || parsed->IsLeaf()) return std::nullopt;
  std::optional<std::string> encoded = InteriorEncoder(page).Encode(*parsed);
  if (!encoded) return std::nullopt;
  const Result<std::string> decoded = DecodeInteriorPage(*encoded, page.size());
  if (!decoded.ok() || *decoded != page) return std::nullopt;
  return encoded;
}

Result<std::string> DecodeInteriorPage(std::string_view encoded, uint32_t page_size) {
  return InteriorDecoder(encoded, page_size).Decode();
}

}  // namespace coldpage
