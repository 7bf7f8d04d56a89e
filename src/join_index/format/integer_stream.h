#pragma once

// Entropy coding of integer sequences. Each value becomes a residual under the cheapest of four
// transforms. The residual's magnitude class is a byte that zstd compresses, and its low bits are
// stored as they are. See journal/join-index-encoding.md.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "util/coding.h"

namespace coldpage {

// Appends nothing if `values` is empty. The count is not stored.
void AppendIntegerStream(std::string& output, std::span<const int64_t> values);

// Returns `count` values, which the caller bounds. They are arbitrary if `reader` fails.
std::vector<int64_t> ReadIntegerStream(ByteReader& reader, size_t count);
// Reads a stream that is not empty if all of its values are equal, and otherwise reads nothing.
std::optional<int64_t> ReadConstantStream(ByteReader& reader);

// A length-prefixed string that is compressed if that makes it smaller.
void AppendCompressedBytes(std::string& output, std::string_view bytes);
std::string ReadCompressedBytes(ByteReader& reader, size_t max_bytes);

}  // namespace coldpage
