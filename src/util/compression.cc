#include "util/compression.h"

#include <zstd.h>
#include <zstd_errors.h>

#include <memory>

#include "util/thread_instance.h"

namespace coldpage {
namespace {

struct ContextDeleter {
  void operator()(ZSTD_CCtx* context) const { ZSTD_freeCCtx(context); }
  void operator()(ZSTD_DCtx* context) const { ZSTD_freeDCtx(context); }
};

template <typename Context>
Context* GetThreadContext(Context* (*create_context)()) {
  auto& context = GetThreadInstance<std::unique_ptr<Context, ContextDeleter>>();
  if (!context) context.reset(create_context());
  if (!context) throw std::bad_alloc();
  return context.get();
}

}  // namespace

std::string Compress(std::string_view input, int level, std::string_view prefix) {
  ZSTD_CCtx* const context = GetThreadContext(ZSTD_createCCtx);
  ZSTD_CCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, level);
  if (!prefix.empty()) ZSTD_CCtx_refPrefix(context, prefix.data(), prefix.size());
  std::string frame(ZSTD_compressBound(input.size()), '\0');
  const size_t frame_size =
      ZSTD_compress2(context, frame.data(), frame.size(), input.data(), input.size());
  if (ZSTD_getErrorCode(frame_size) == ZSTD_error_memory_allocation) throw std::bad_alloc();
  COLDPAGE_CHECK(!ZSTD_isError(frame_size));
  frame.resize(frame_size);
  return frame;
}

Result<std::string> Decompress(std::string_view frame, size_t max_bytes, std::string_view prefix) {
  ZSTD_DCtx* const context = GetThreadContext(ZSTD_createDCtx);
  // The error values of ZSTD_getFrameContentSize are the two largest integers.
  const uint64_t content_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (content_size >= ZSTD_CONTENTSIZE_ERROR || content_size > max_bytes) {
    return MakeError(StatusCode::kCorrupt, "zstd frame has no content size within max_bytes={}",
                     max_bytes);
  }
  ZSTD_DCtx_reset(context, ZSTD_reset_session_and_parameters);
  if (!prefix.empty() && ZSTD_isError(ZSTD_DCtx_refPrefix(context, prefix.data(), prefix.size()))) {
    throw std::bad_alloc();  // After the reset, only the allocation of a dictionary can fail.
  }
  std::string content(content_size, '\0');
  const size_t result =
      ZSTD_decompressDCtx(context, content.data(), content.size(), frame.data(), frame.size());
  if (result != content_size) {
    return MakeError(StatusCode::kCorrupt, "malformed zstd frame: {}", ZSTD_getErrorName(result));
  }
  return content;
}

size_t FindCompressedSize(std::string_view bytes) {
  const size_t size = ZSTD_findFrameCompressedSize(bytes.data(), bytes.size());
  return ZSTD_isError(size) ? 0 : size;
}

}  // namespace coldpage
