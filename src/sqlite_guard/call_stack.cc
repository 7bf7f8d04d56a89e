#include "sqlite_guard/call_stack.h"

#include <dlfcn.h>
#include <unwind.h>

#include <algorithm>
#include <array>

#include "util/sqlite_api.h"
#include "util/status.h"

// Only ThreadSanitizer defines these.
extern "C" [[gnu::weak]] void AnnotateIgnoreSyncBegin(const char* file, int line);
extern "C" [[gnu::weak]] void AnnotateIgnoreSyncEnd(const char* file, int line);

namespace coldpage {
namespace {

// SQLite's quadratic loops can spend nearly all of their time in these.
constexpr std::array kStatelessFunctionNames = {"memchr", "memcmp",  "memcpy", "memmove",
                                                "memset", "strchr",  "strcmp", "strcspn",
                                                "strlen", "strncmp", "strspn"};

std::array<uintptr_t, kStatelessFunctionNames.size()> stateless_functions;
uintptr_t sqlite_start_address = 0;
uintptr_t sqlite_end_address = 0;

struct StackWalk {
  enum class Phase { kBeforeSqlite, kInSqlite, kAfterSqlite };

  uintptr_t target_frame = 0;
  uintptr_t hook_return_address = 0;
  uintptr_t extension_start_address = 0;
  uintptr_t extension_end_address = 0;
  Phase phase = Phase::kBeforeSqlite;
  uintptr_t callee_function = 0;
  bool can_discard_frames = false;
};

_Unwind_Reason_Code VisitFrame(_Unwind_Context* context, void* argument) {
  StackWalk& walk = *static_cast<StackWalk*>(argument);
  int is_interrupted_by_signal = 0;
  const uintptr_t address = _Unwind_GetIPInfo(context, &is_interrupted_by_signal);
  const bool is_extension_frame =
      walk.extension_start_address <= address && address < walk.extension_end_address;
  if (is_extension_frame && _Unwind_GetLanguageSpecificData(context) != nullptr) {
    return _URC_END_OF_STACK;
  }
  const bool is_sqlite_frame =
      is_extension_frame || (sqlite_start_address <= address && address < sqlite_end_address);
  switch (walk.phase) {
    case StackWalk::Phase::kBeforeSqlite:
      if (!is_sqlite_frame) {
        walk.callee_function = _Unwind_GetRegionStart(context);
        return _URC_NO_REASON;
      }
      walk.phase = StackWalk::Phase::kInSqlite;
      return is_interrupted_by_signal != 0 || address == walk.hook_return_address ||
                     std::ranges::count(stateless_functions, walk.callee_function) != 0
                 ? _URC_NO_REASON
                 : _URC_END_OF_STACK;
    case StackWalk::Phase::kInSqlite:
      if (!is_sqlite_frame) walk.phase = StackWalk::Phase::kAfterSqlite;
      return _URC_NO_REASON;
    case StackWalk::Phase::kAfterSqlite:
      // This is the upper end of the frame that called SQLite. If the target is above it, that
      // frame belongs to a callback.
      walk.can_discard_frames = _Unwind_GetCFA(context) > walk.target_frame;
  }
  return _URC_END_OF_STACK;
}

bool WalkStack(StackWalk walk) {
  // The unwinder calls pthread_once. ThreadSanitizer records that under a lock, which it already
  // holds if the stack fault is in its own code.
  if (AnnotateIgnoreSyncBegin != nullptr) AnnotateIgnoreSyncBegin(__FILE__, __LINE__);
  _Unwind_Backtrace(VisitFrame, &walk);
  if (AnnotateIgnoreSyncEnd != nullptr) AnnotateIgnoreSyncEnd(__FILE__, __LINE__);
  return walk.can_discard_frames;
}

}  // namespace

void LocateSqliteCode() {
  dl_find_object sqlite_object{};
  dl_find_object own_object{};
  COLDPAGE_CHECK(_dl_find_object(reinterpret_cast<void*>(sqlite3_libversion), &sqlite_object) ==
                     0 &&
                 _dl_find_object(reinterpret_cast<void*>(VisitFrame), &own_object) == 0 &&
                 sqlite_object.dlfo_link_map != own_object.dlfo_link_map);
  sqlite_start_address = reinterpret_cast<uintptr_t>(sqlite_object.dlfo_map_start);
  sqlite_end_address = reinterpret_cast<uintptr_t>(sqlite_object.dlfo_map_end);
  std::ranges::transform(
      kStatelessFunctionNames, stateless_functions.begin(),
      [](const char* name) { return reinterpret_cast<uintptr_t>(dlsym(RTLD_DEFAULT, name)); });
  // The unwinder initializes itself on its first use, which must not be in a signal handler.
  CanDiscardFrames(nullptr, nullptr);
}

bool CanDiscardFrames(const void* target_frame, const void* hook_return_address) {
  return WalkStack({reinterpret_cast<uintptr_t>(target_frame),
                    reinterpret_cast<uintptr_t>(hook_return_address)});
}

bool CanDiscardExtensionFrames(const void* target_frame, void* extension_address) {
  dl_find_object extension{};
  return _dl_find_object(extension_address, &extension) == 0 &&
         WalkStack({reinterpret_cast<uintptr_t>(target_frame),
                    /*hook_return_address=*/0,
                    reinterpret_cast<uintptr_t>(extension.dlfo_map_start),
                    reinterpret_cast<uintptr_t>(extension.dlfo_map_end)});
}

}  // namespace coldpage
