#pragma once

#include <span>
#include <string>
#include <string_view>

#include "util/status.h"

namespace coldpage {

// Returns one zstd frame that records its content size. The frame can refer to `prefix`, which
// Decompress then needs unchanged. Both functions reuse one context for each CPU.
std::string Compress(std::string_view input, int level, std::string_view prefix = {});
// As Compress, but with matches of at least `min_match_bytes`. Fewer matches decompress faster.
std::string CompressWithMinMatch(std::string_view input, int level, int min_match_bytes,
                                 std::string_view prefix = {});

// Returns kCorrupt if `frame` is malformed or its content is larger than `max_bytes`.
Result<std::string> Decompress(std::string_view frame, size_t max_bytes,
                               std::string_view prefix = {});
// As above, into `output`. Returns kCorrupt unless the content has exactly its size.
Status Decompress(std::string_view frame, std::span<char> output, std::string_view prefix = {});
// Returns the content size that `frame` records, or UINT64_MAX if it has none.
uint64_t GetDecompressedSize(std::string_view frame);
// Returns the size of the zstd frame that `bytes` starts with, or zero if it has no complete one.
size_t FindCompressedSize(std::string_view bytes);

}  // namespace coldpage
