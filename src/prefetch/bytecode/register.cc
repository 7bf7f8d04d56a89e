#include "prefetch/bytecode/register.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <memory>

#include "btree/text_encoding.h"
#include "util/sqlite_api.h"

namespace coldpage {
namespace {

constexpr size_t kMaxMergedValueBytes = 1024;
constexpr double kTwoToThe63 = 9223372036854775808.0;
constexpr std::string_view kSpaces = " \t\n\v\f\r";

double GetReal(const Value& number) {
  return number.type == ValueType::kReal ? number.real : static_cast<double>(number.integer);
}

int64_t GetInteger(const Value& number) {
  if (number.type == ValueType::kInteger) return number.integer;
  if (!(number.real > -kTwoToThe63)) return INT64_MIN;
  return number.real >= kTwoToThe63 ? INT64_MAX : static_cast<int64_t>(number.real);
}

Value NarrowToInteger(const Value& number) {
  const bool is_integral =
      std::abs(GetReal(number)) < kTwoToThe63 && GetReal(number) == std::trunc(GetReal(number));
  return is_integral ? Value::CreateInteger(GetInteger(number)) : number;
}

// Parses the longest numeric prefix of `text`, and returns whether it is the whole text.
bool ParseNumericText(std::string_view text, Value& number) {
  number = Value::CreateInteger(0);
  text.remove_prefix(std::min(text.find_first_not_of(kSpaces), text.size()));
  text = text.substr(0, text.find_last_not_of(kSpaces) + 1);
  if (text.starts_with('+')) text.remove_prefix(1);
  if (text.find_first_of("0123456789.") != (text.starts_with('-') ? 1U : 0U)) return false;
  const char* end = text.data() + text.size();
  double real = 0;
  const auto real_result = std::from_chars(text.data(), end, real);
  if (real_result.ec != std::errc()) return false;
  const auto integer_result = std::from_chars(text.data(), end, number.integer);
  if (integer_result.ec != std::errc() || integer_result.ptr != real_result.ptr) {
    number = Value::CreateReal(real);
  }
  return real_result.ptr == end;
}

Value ComputeBitwise(Opcode opcode, int64_t left, int64_t right) {
  if (opcode == Opcode::kBitAnd) return Value::CreateInteger(left & right);
  if (opcode == Opcode::kBitOr) return Value::CreateInteger(left | right);
  const int64_t distance = std::abs(std::clamp<int64_t>(right, -64, 64));
  if ((opcode == Opcode::kShiftLeft) == (right >= 0)) {
    return Value::CreateInteger(distance == 64 ? 0 : left << distance);
  }
  return Value::CreateInteger(left >> std::min<int64_t>(distance, 63));
}

Value ComputeRemainder(const Value& left, const Value& right) {
  const int64_t divisor = GetInteger(right);
  if (divisor == 0) return Value::CreateNull();
  const int64_t remainder = divisor == -1 ? 0 : GetInteger(left) % divisor;
  return left.type == ValueType::kInteger && right.type == ValueType::kInteger
             ? Value::CreateInteger(remainder)
             : Value::CreateReal(static_cast<double>(remainder));
}

// Integer arithmetic that overflows is repeated in floating point.
Value ComputeArithmetic(Opcode opcode, const Value& left, const Value& right) {
  int64_t integer = 0;
  double real = 0;
  bool overflows = false;
  if (opcode == Opcode::kAdd) {
    overflows = __builtin_add_overflow(left.integer, right.integer, &integer);
    real = GetReal(left) + GetReal(right);
  } else if (opcode == Opcode::kSubtract) {
    overflows = __builtin_sub_overflow(left.integer, right.integer, &integer);
    real = GetReal(left) - GetReal(right);
  } else if (opcode == Opcode::kMultiply) {
    overflows = __builtin_mul_overflow(left.integer, right.integer, &integer);
    real = GetReal(left) * GetReal(right);
  } else {
    if (GetReal(right) == 0) return Value::CreateNull();
    overflows = right.integer == 0 || (left.integer == INT64_MIN && right.integer == -1);
    if (!overflows) integer = left.integer / right.integer;
    real = GetReal(left) / GetReal(right);
  }
  if (left.type == ValueType::kInteger && right.type == ValueType::kInteger && !overflows) {
    return Value::CreateInteger(integer);
  }
  return std::isnan(real) ? Value::CreateNull() : Value::CreateReal(real);
}

}  // namespace

Register Register::CreateUnknown(int round_count) {
  Register result;
  result.round_count = std::min(round_count, UINT8_MAX);
  return result;
}

Register Register::CreateBounded(int64_t min_integer, int64_t max_integer, int round_count) {
  if (min_integer == max_integer) return Value::CreateInteger(min_integer);
  Register result = CreateUnknown(round_count);
  result.is_bounded = true;
  result.integer = min_integer;
  result.max_integer = max_integer;
  return result;
}

Register Register::CreateRecord(std::span<const Register> fields) {
  Register result;
  result.fields = fields.data();
  result.integer = static_cast<int64_t>(fields.size());
  return result;
}

int GetRoundCount(Key values) {
  int round_count = 0;
  for (const Register& value : values) round_count = std::max<int>(round_count, value.round_count);
  return round_count;
}

bool IsExactKey(Key values) { return std::ranges::all_of(values, &Register::IsExact); }

Register MergeRegisters(const Register& left, const Register& right) {
  if (!right.is_assigned) return left;
  if (!left.is_assigned) return right;
  Register result = left.IsNull() ? right : left;
  result.is_nullable = left.is_nullable || right.is_nullable || left.IsNull() != right.IsNull();
  if (left.IsNull() || right.IsNull() || left.fields != nullptr) return result;
  result.round_count = std::max(left.round_count, right.round_count);
  const bool is_same = left.type == right.type && left.is_prefix == right.is_prefix &&
                       left.integer == right.integer && left.real == right.real &&
                       left.is_bounded == right.is_bounded &&
                       left.max_integer == right.max_integer &&
                       left.bytes.size() == right.bytes.size() &&
                       (left.bytes.data() == right.bytes.data() ||
                        (left.bytes.size() <= kMaxMergedValueBytes && left.bytes == right.bytes));
  return is_same ? result : Register::CreateUnknown(std::max<int>(result.round_count, 1));
}

std::string_view ValueContext::CopyBytes(std::string_view bytes) {
  memory_bytes_ += bytes.size() + 1;
  auto* copy = static_cast<char*>(arena_.allocate(bytes.size() + 1, 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

Register ValueContext::CreateText(std::string_view utf8_text) {
  if (encoding_ == TextEncoding::kUtf8) return Value::CreateText(CopyBytes(utf8_text));
  return Value::CreateText(CopyBytes(ConvertFromUtf8(utf8_text, encoding_)));
}

Register ValueContext::CreateBlob(std::string_view bytes) {
  return Value::CreateBlob(CopyBytes(bytes));
}

Key ValueContext::CopyRecord(Key fields) {
  memory_bytes_ += fields.size_bytes() + 1;
  auto* copy = static_cast<Register*>(arena_.allocate(fields.size_bytes() + 1, alignof(Register)));
  std::uninitialized_copy(fields.begin(), fields.end(), copy);
  // A record inside a record, as in the queue of a recursive query, is read again as a whole.
  for (Register& field : std::span(copy, fields.size())) {
    if (field.fields == nullptr) continue;
    std::vector<Register> inner_fields(field.GetFields().begin(), field.GetFields().end());
    for (Register& inner_field : inner_fields) inner_field.fields = nullptr;
    field = Register::CreateRecord(CopyRecord(inner_fields));
  }
  return {copy, fields.size()};
}

std::string ValueContext::ConvertToUtf8Text(const Value& value) const {
  processed_bytes_ += value.bytes.size();
  if (value.HasBytes()) return ConvertToUtf8(value.bytes, encoding_);
  if (value.type != ValueType::kReal) return std::to_string(value.integer);
  char text[32];
  return sqlite3_snprintf(sizeof(text), text, "%!.15g", value.real);
}

Value ValueContext::ConvertToNumber(const Value& value) const {
  Value number = value;
  if (value.HasBytes()) ParseNumericText(ConvertToUtf8Text(value), number);
  return number;
}

std::partial_ordering ValueContext::Compare(const Register& left, const Register& right,
                                            Collation collation) const {
  processed_bytes_ += sizeof(int64_t) + left.bytes.size() + right.bytes.size();
  if (left.IsInteger() && right.IsInteger()) return left.integer <=> right.integer;
  if (!left.is_bounded && !right.is_bounded) {
    return CompareValues(left, right, collation, encoding_);
  }
  const auto get_min = [](const Register& value) -> Value {
    return value.is_bounded ? Value::CreateInteger(value.integer) : Value(value);
  };
  const auto get_max = [](const Register& value) -> Value {
    return value.is_bounded ? Value::CreateInteger(value.max_integer) : Value(value);
  };
  if (std::is_lt(CompareValues(get_max(left), get_min(right), collation, encoding_))) {
    return std::partial_ordering::less;
  }
  return std::is_gt(CompareValues(get_min(left), get_max(right), collation, encoding_))
             ? std::partial_ordering::greater
             : std::partial_ordering::unordered;
}

std::partial_ordering ValueContext::CompareKeyColumn(const Register& left, const Register& right,
                                                     const KeyInfo& key_info, size_t column) const {
  const KeyColumn info = column < key_info.size() ? key_info[column] : KeyColumn{};
  const std::partial_ordering order = Compare(left, right, info.collation);
  const bool reverses_null = info.sorts_null_high && (left.IsNull() || right.IsNull());
  if (info.is_descending == reverses_null) return order;
  if (std::is_lt(order)) return std::partial_ordering::greater;
  return std::is_gt(order) ? std::partial_ordering::less : order;
}

std::partial_ordering ValueContext::CompareKeys(Key left, Key right,
                                                const KeyInfo& key_info) const {
  for (size_t column = 0; column < std::min(left.size(), right.size()); ++column) {
    const auto order = CompareKeyColumn(left[column], right[column], key_info, column);
    if (std::is_neq(order)) return order;
  }
  return std::partial_ordering::equivalent;
}

Truth ValueContext::TestValue(const Register& value) const {
  if (!value.IsExact()) return Truth::kUnknown;
  if (value.IsNull() || GetReal(ConvertToNumber(value)) == 0) return Truth::kFalse;
  return value.is_nullable ? Truth::kUnknown : Truth::kTrue;
}

void ValueContext::ApplyAffinity(Register& value, char affinity) {
  if (affinity <= 'A' || value.IsNull() || value.type == ValueType::kBlob) return;
  if (affinity == 'B') {
    value.is_bounded = false;
    if (value.IsExact() && !value.HasBytes()) value = CreateText(ConvertToUtf8Text(value));
  } else if (value.type == ValueType::kReal) {
    value = NarrowToInteger(value);
  } else if (Value number; value.type == ValueType::kText && !value.is_prefix &&
                           ParseNumericText(ConvertToUtf8Text(value), number)) {
    value = NarrowToInteger(number);
  }
}

Register ValueContext::Cast(const Register& value, char affinity) {
  if (value.IsNull()) return value;
  if (!value.IsExact() && (affinity > 'B' || value.IsUnknown())) {
    return Register::CreateUnknown(value.round_count);
  }
  if (affinity <= 'B') {
    Register result = value.HasBytes() ? value : CreateText(ConvertToUtf8Text(value));
    result.type = affinity == 'B' ? ValueType::kText : ValueType::kBlob;
    return result;
  }
  const Value number = ConvertToNumber(value);
  if (affinity == 'D') return Value::CreateInteger(GetInteger(number));
  if (affinity == 'E') return Value::CreateReal(GetReal(number));
  return value.HasBytes() ? NarrowToInteger(number) : number;
}

Register ValueContext::ComputeLogical(Opcode opcode, const Register& left,
                                      const Register& right) const {
  const Truth deciding_truth = ToTruth(opcode == Opcode::kOr);
  for (const Register* operand : {&left, &right}) {
    if (!operand->IsNull() && TestValue(*operand) == deciding_truth) {
      return Value::CreateInteger(opcode == Opcode::kOr);
    }
  }
  if (!left.IsExact() || !right.IsExact()) {
    return Register::CreateUnknown(std::max(left.round_count, right.round_count));
  }
  return left.IsNull() || right.IsNull() ? Value::CreateNull()
                                         : Value::CreateInteger(opcode == Opcode::kAnd);
}

Register ValueContext::ComputeBinary(Opcode opcode, const Register& left, const Register& right) {
  if (opcode == Opcode::kAnd || opcode == Opcode::kOr) return ComputeLogical(opcode, left, right);
  if (left.IsNull() || right.IsNull()) return Value::CreateNull();
  if (!left.IsExact() || !right.IsExact() ||
      left.bytes.size() + right.bytes.size() > kMaxPlannedValueBytes) {
    return Register::CreateUnknown(std::max(left.round_count, right.round_count));
  }
  if (opcode == Opcode::kConcat) {
    return CreateText(ConvertToUtf8Text(left) + ConvertToUtf8Text(right));
  }
  const Value left_number = ConvertToNumber(left);
  const Value right_number = ConvertToNumber(right);
  if (opcode == Opcode::kRemainder) return ComputeRemainder(left_number, right_number);
  if (opcode >= Opcode::kBitAnd) {
    return ComputeBitwise(opcode, GetInteger(left_number), GetInteger(right_number));
  }
  return ComputeArithmetic(opcode, left_number, right_number);
}

}  // namespace coldpage
