#pragma once

// The interpreter's values, and SQLite's rules for them extended to values that are not known.

#include <compare>
#include <memory_resource>
#include <span>
#include <string>
#include <vector>

#include "btree/compare.h"
#include "prefetch/bytecode/opcode.h"

namespace coldpage {

// A longer text or blob is unknown to the planner.
inline constexpr size_t kMaxPlannedValueBytes = 256 << 10;

enum class Truth : uint8_t { kFalse, kTrue, kUnknown };

inline Truth ToTruth(bool value) { return value ? Truth::kTrue : Truth::kFalse; }
inline Truth Negate(Truth truth) {
  return truth == Truth::kUnknown ? truth : ToTruth(truth == Truth::kFalse);
}

// A value that is exact, a prefix or unknown. Trivially copyable: it owns no memory.
struct Register : Value {
  // kUnknown: inclusive integer bounds if `is_bounded`, with the lower one in `integer`.
  // Without bounds, `max_integer` is zero or identifies the cell and column that it was read from.
  int64_t max_integer = 0;
  // The output of MakeRecord, with `integer` fields. Its type is kUnknown.
  const Register* fields = nullptr;
  // Values that are not exact: the fetch rounds after which the value is known.
  uint8_t round_count = 0;
  int16_t virtual_cursor = -1;  // The cursor of the virtual table that it was read from.
  bool is_bounded = false;
  bool is_nullable = false;  // NULL on another execution path.
  bool is_assigned = true;
  bool has_counted_row = false;  // LIMIT counters: a row has reached it since it was set.

  Register() = default;
  Register(const Value& value) : Value(value), round_count(value.IsExact() ? 0 : 1) {}

  static Register CreateUnknown(int round_count);
  static Register CreateBounded(int64_t min_integer, int64_t max_integer, int round_count);
  static Register CreateRecord(std::span<const Register> fields);

  bool IsNull() const { return type == ValueType::kNull; }
  bool IsInteger() const { return type == ValueType::kInteger; }
  bool IsUnknown() const { return type == ValueType::kUnknown; }
  // Returns whether both are unknown, and nothing tells them apart.
  bool IsSameUnknown(const Register& other) const {
    const auto is_plain = [](const Register& value) {
      return value.IsUnknown() && value.is_assigned && !value.is_bounded && !value.is_nullable &&
             value.fields == nullptr && value.virtual_cursor < 0;
    };
    return is_plain(*this) && is_plain(other) && round_count == other.round_count &&
           max_integer == other.max_integer;
  }
  // Returns whether both are unknown and were read from the same column of the same row.
  bool HasSameOrigin(const Register& other) const {
    return max_integer != 0 && IsSameUnknown(other);
  }
  std::span<const Register> GetFields() const {
    return {fields, fields == nullptr ? 0 : static_cast<size_t>(integer)};
  }
};

using Key = std::span<const Register>;

struct KeyColumn {
  Collation collation = Collation::kBinary;
  bool is_descending = false;
  bool sorts_null_high = false;
};

// Columns past its end are ascending and binary.
using KeyInfo = std::vector<KeyColumn>;

int GetRoundCount(Key values);
bool IsExactKey(Key values);
// Returns a register that covers both execution paths.
Register MergeRegisters(const Register& left, const Register& right);

// Converts and compares values in the text encoding of one database, and owns the bytes of those
// that it computes.
class ValueContext {
 public:
  explicit ValueContext(TextEncoding encoding) : encoding_(encoding) {}

  TextEncoding GetEncoding() const { return encoding_; }
  size_t GetMemoryBytes() const { return memory_bytes_; }
  // Returns the size of the values that were compared or converted.
  uint64_t GetProcessedBytes() const { return processed_bytes_; }

  Register CreateText(std::string_view utf8_text);
  Register CreateBlob(std::string_view bytes);
  // Returns a copy of `fields` that lives as long as this context.
  Key CopyRecord(Key fields);
  // Requires an exact value.
  std::string ConvertToUtf8Text(const Value& value) const;

  std::partial_ordering Compare(const Register& left, const Register& right,
                                Collation collation) const;
  // Compares in the order of column `column` of an index.
  std::partial_ordering CompareKeyColumn(const Register& left, const Register& right,
                                         const KeyInfo& key_info, size_t column) const;
  // Compares the columns that both keys have.
  std::partial_ordering CompareKeys(Key left, Key right, const KeyInfo& key_info) const;
  // NULL is kFalse.
  Truth TestValue(const Register& value) const;

  // `affinity` is one of SQLite's characters, from 'A' for BLOB to 'E' for REAL.
  void ApplyAffinity(Register& value, char affinity);
  Register Cast(const Register& value, char affinity);
  // Returns `left` `opcode` `right`, for the opcodes from kConcat to kShiftRight, kAnd and kOr.
  Register ComputeBinary(Opcode opcode, const Register& left, const Register& right);

 private:
  std::string_view CopyBytes(std::string_view bytes);
  // Converts an exact value that is not NULL, as arithmetic does.
  Value ConvertToNumber(const Value& value) const;
  Register ComputeLogical(Opcode opcode, const Register& left, const Register& right) const;

  TextEncoding encoding_;
  std::pmr::monotonic_buffer_resource arena_;
  size_t memory_bytes_ = 0;
  mutable uint64_t processed_bytes_ = 0;
};

}  // namespace coldpage
