#include "util/compression.h"

#include <sched.h>
#include <zstd.h>
#include <zstd_errors.h>

#include <array>
#include <atomic>

namespace coldpage {
namespace {

constexpr size_t kContextSlotCount = 64;
// Only an input above 16 KiB needs a larger context, and its compression takes much longer than
// the allocation.
constexpr size_t kMaxIdleContextBytes = 512 * 1024;
constexpr int kLevelMinMatchBytes = 0;  // zstd then uses the value of the compression level.

// Borrows the idle context of the current CPU, or creates one. A node has far more threads than
// CPUs, so a context for each thread would exceed its memory limit. The slots need no lock, so
// they stay usable after a fork and during the exit.
template <typename Context, Context* (*CreateContext)(), size_t (*FreeContext)(Context*),
          size_t (*GetContextBytes)(const Context*)>
class BorrowedContext {
 public:
  BorrowedContext() : context_(GetSlot().exchange(nullptr)) {
    if (context_ == nullptr) context_ = CreateContext();
    if (context_ == nullptr) throw std::bad_alloc();
  }
  BorrowedContext(const BorrowedContext&) = delete;
  BorrowedContext& operator=(const BorrowedContext&) = delete;
  ~BorrowedContext() {
    const bool is_kept = GetContextBytes(context_) <= kMaxIdleContextBytes;
    FreeContext(is_kept ? GetSlot().exchange(context_) : context_);
  }

  Context* GetPointer() const { return context_; }

 private:
  struct alignas(64) Slot {
    std::atomic<Context*> context = nullptr;
  };

  static std::atomic<Context*>& GetSlot() {
    static constinit std::array<Slot, kContextSlotCount> slots;
    return slots[static_cast<size_t>(sched_getcpu()) % kContextSlotCount].context;
  }

  Context* context_;
};

}  // namespace

std::string Compress(std::string_view input, int level, std::string_view prefix) {
  return CompressWithMinMatch(input, level, kLevelMinMatchBytes, prefix);
}

std::string CompressWithMinMatch(std::string_view input, int level, int min_match_bytes,
                                 std::string_view prefix) {
  const BorrowedContext<ZSTD_CCtx, ZSTD_createCCtx, ZSTD_freeCCtx, ZSTD_sizeof_CCtx> borrowed;
  ZSTD_CCtx* const context = borrowed.GetPointer();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_and_parameters);
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, min_match_bytes);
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
  const uint64_t content_size = GetDecompressedSize(frame);
  if (content_size == UINT64_MAX || content_size > max_bytes) {
    return MakeError(StatusCode::kCorrupt, "zstd frame has no content size within max_bytes={}",
                     max_bytes);
  }
  std::string content(content_size, '\0');
  RETURN_IF_ERROR(Decompress(frame, std::span(content), prefix));
  return content;
}

Status Decompress(std::string_view frame, std::span<char> output, std::string_view prefix) {
  const BorrowedContext<ZSTD_DCtx, ZSTD_createDCtx, ZSTD_freeDCtx, ZSTD_sizeof_DCtx> borrowed;
  ZSTD_DCtx* const context = borrowed.GetPointer();
  ZSTD_DCtx_reset(context, ZSTD_reset_session_and_parameters);
  if (!prefix.empty() && ZSTD_isError(ZSTD_DCtx_refPrefix(context, prefix.data(), prefix.size()))) {
    throw std::bad_alloc();  // After the reset, only the allocation of a dictionary can fail.
  }
  const size_t result =
      ZSTD_decompressDCtx(context, output.data(), output.size(), frame.data(), frame.size());
  if (result != output.size()) {
    return MakeError(StatusCode::kCorrupt, "malformed zstd frame: {}", ZSTD_getErrorName(result));
  }
  return {};
}

uint64_t GetDecompressedSize(std::string_view frame) {
  // The error values of ZSTD_getFrameContentSize are the two largest integers.
  const uint64_t content_size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  return content_size >= ZSTD_CONTENTSIZE_ERROR ? UINT64_MAX : content_size;
}

size_t FindCompressedSize(std::string_view bytes) {
  const size_t size = ZSTD_findFrameCompressedSize(bytes.data(), bytes.size());
  return ZSTD_isError(size) ? 0 : size;
}

}  // namespace coldpage
