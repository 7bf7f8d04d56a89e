#pragma once

// A short sequence of integers as bit-packed offsets from a base, of the values or of their
// differences, plus a list of outliers. The high bits of the offsets can be in unary, as in a Rice
// code. It decodes at about 2 ns a value and has no tables to build.

#include <span>
#include <string>
#include <vector>

#include "util/coding.h"

namespace coldpage {

// Appends nothing if `values` is empty. The count is not stored. Arithmetic wraps around.
void AppendIntegerColumn(std::string& output, std::span<const uint64_t> values);

// Returns `count` values, which the caller bounds. They are arbitrary if `reader` fails.
std::vector<uint64_t> ReadIntegerColumn(ByteReader& reader, size_t count);

}  // namespace coldpage
