#pragma once

#include <cstdint>
#include <string_view>

namespace coldpage {

// The values are those of the database header.
enum class TextEncoding : uint8_t { kUtf8 = 1, kUtf16Le = 2, kUtf16Be = 3 };

enum class ValueType : uint8_t { kNull, kInteger, kReal, kText, kBlob, kUnknown };

// One column of a record. `bytes` points into the page or summary that it came from, and text is in
// the encoding of the database.
struct Value {
  ValueType type = ValueType::kUnknown;
  bool is_prefix = false;  // kText and kBlob: `bytes` is a proper prefix of the stored value.
  // kUnknown: the record ends before this column, which therefore has its default value.
  bool is_missing = false;
  int64_t integer = 0;
  double real = 0;
  std::string_view bytes;

  static Value CreateNull() { return {.type = ValueType::kNull}; }
  static Value CreateInteger(int64_t integer) {
    return {.type = ValueType::kInteger, .integer = integer};
  }
  static Value CreateReal(double real) { return {.type = ValueType::kReal, .real = real}; }
  static Value CreateText(std::string_view bytes) {
    return {.type = ValueType::kText, .bytes = bytes};
  }
  static Value CreateBlob(std::string_view bytes) {
    return {.type = ValueType::kBlob, .bytes = bytes};
  }

  bool HasBytes() const { return type == ValueType::kText || type == ValueType::kBlob; }
  bool IsExact() const { return type != ValueType::kUnknown && !is_prefix; }
  // Compares the representation. CompareValues gives the SQL order.
  bool operator==(const Value&) const = default;
};

}  // namespace coldpage
