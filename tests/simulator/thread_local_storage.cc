#include "tests/simulator/thread_local_storage.h"

#include <link.h>

#include <algorithm>
#include <span>

namespace coldpage::simulator {
namespace {

// The executable's PT_TLS segment. Shared libraries have their own, which fibers share.
struct Segment {
  std::span<const std::byte> initial_bytes;  // The remaining bytes start as zero.
  std::span<std::byte> thread_bytes;
};

int ReadSegment(dl_phdr_info* object, size_t /*object_size*/, void* output) {
  for (const auto& header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (header.p_type != PT_TLS) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* image = reinterpret_cast<const std::byte*>(object->dlpi_addr + header.p_vaddr);
    *static_cast<Segment*>(output) = {
        {image, header.p_filesz}, {static_cast<std::byte*>(object->dlpi_tls_data), header.p_memsz}};
  }
  return 1;  // The first object is the executable.
}

const Segment& GetSegment() {
  static const Segment segment = [] {
    Segment result;
    dl_iterate_phdr(ReadSegment, &result);
    return result;
  }();
  return segment;
}

}  // namespace

ThreadLocalStorage::ThreadLocalStorage() : bytes_(GetSegment().thread_bytes.size()) {
  std::ranges::copy(GetSegment().initial_bytes, bytes_.begin());
}

void ThreadLocalStorage::SwapWithThread() {
  std::ranges::swap_ranges(bytes_, GetSegment().thread_bytes);
}

}  // namespace coldpage::simulator
