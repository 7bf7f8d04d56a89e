#include "util/compression.h"

#include <zstd.h>
#include <zstd_errors.h>

#include <utility>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

bool should_fail_compression = false;
bool should_fail_prefix = false;

}  // namespace

// The linker's --wrap option redirects ZSTD_compress2.
decltype(ZSTD_compress2) CompressWithLibrary asm("__real_ZSTD_compress2");
[[gnu::used]] decltype(ZSTD_compress2) CompressWithFault asm("__wrap_ZSTD_compress2");

size_t CompressWithFault(ZSTD_CCtx* context, void* output, size_t output_size, const void* input,
                         size_t input_size) {
  if (std::exchange(should_fail_compression, false)) return -size_t{ZSTD_error_memory_allocation};
  return CompressWithLibrary(context, output, output_size, input, input_size);
}

decltype(ZSTD_DCtx_refPrefix) SetPrefixWithLibrary asm("__real_ZSTD_DCtx_refPrefix");
[[gnu::used]] decltype(ZSTD_DCtx_refPrefix) SetPrefixWithFault asm("__wrap_ZSTD_DCtx_refPrefix");

size_t SetPrefixWithFault(ZSTD_DCtx* context, const void* prefix, size_t prefix_size) {
  if (std::exchange(should_fail_prefix, false)) return -size_t{ZSTD_error_memory_allocation};
  return SetPrefixWithLibrary(context, prefix, prefix_size);
}

namespace {

TEST(CompressionTest, FailedAllocationOfWorkspaceThrows) {
  should_fail_compression = true;
  EXPECT_THROW(Compress("text", 1), std::bad_alloc);
}

TEST(CompressionTest, FailedAllocationOfPrefixThrows) {
  const std::string text = "The frame refers to this text in its prefix.";
  const std::string frame = Compress(text, 1, text);
  should_fail_prefix = true;
  EXPECT_THROW(std::ignore = Decompress(frame, text.size(), text), std::bad_alloc);
  EXPECT_EQ(GetValueOrThrow(Decompress(frame, text.size(), text)), text);
}

}  // namespace
}  // namespace coldpage
