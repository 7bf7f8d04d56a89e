#pragma once

#include <cstdint>
#include <string_view>

namespace coldpage {

enum class ValueType : uint8_t { kNull, kInteger, kReal, kText, kBlob, kUnknown };

// One column of a record. `bytes` points into the page or summary that it came from, and text is in
// the encoding of the database.
struct Value {
  ValueType type = ValueType::kUnknown;
  bool is_prefix = false;  // kText and kBlob: `bytes` is a proper prefix of the stored value.
  int64_t integer = 0;
  double real = 0;
  std::string_view bytes;
};

}  // namespace coldpage
