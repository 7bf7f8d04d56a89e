#include "util/compression.h"

#include <zstd.h>
#include <zstd_errors.h>

#include <utility>

#include "tests/support/assertions.h"

namespace coldpage {
namespace {

bool should_fail_compression = false;

}  // namespace

// The linker's --wrap option redirects ZSTD_compress2.
decltype(ZSTD_compress2) CompressWithLibrary asm("__real_ZSTD_compress2");
[[gnu::used]] decltype(ZSTD_compress2) CompressWithFault asm("__wrap_ZSTD_compress2");

size_t CompressWithFault(ZSTD_CCtx* context, void* output, size_t output_size, const void* input,
                         size_t input_size) {
  if (std::exchange(should_fail_compression, false)) return -size_t{ZSTD_error_memory_allocation};
  return CompressWithLibrary(context, output, output_size, input, input_size);
}

namespace {

TEST(CompressionTest, FailedAllocationOfWorkspaceThrows) {
  should_fail_compression = true;
  EXPECT_THROW(Compress("text", 1), std::bad_alloc);
}

}  // namespace
}  // namespace coldpage
