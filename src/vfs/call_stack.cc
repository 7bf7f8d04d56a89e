#include "vfs/call_stack.h"

#include <dlfcn.h>
#include <unwind.h>

#include <bit>

namespace coldpage {
namespace {

// Returns the return address of the innermost call of `function`, or null.
const void* FindReturnAddress(const void* function) {
  struct Search {
    const void* function;
    bool is_found = false;
    const void* return_address = nullptr;
  } search{function};
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* argument) {
        Search& state = *static_cast<Search*>(argument);
        if (state.is_found) {
          state.return_address = std::bit_cast<const void*>(_Unwind_GetIP(frame));
          return _URC_END_OF_STACK;
        }
        state.is_found =
            std::bit_cast<const void*>(_Unwind_GetRegionStart(frame)) == state.function;
        return _URC_NO_REASON;
      },
      &search);
  return search.return_address;
}

}  // namespace

bool IsCalledFrom(const void* function) { return FindReturnAddress(function) != nullptr; }

bool IsCalledFromOtherObject(const void* function) {
  Dl_info caller{};
  Dl_info callee{};
  const void* const return_address = FindReturnAddress(function);
  return return_address != nullptr && dladdr(return_address, &caller) != 0 &&
         dladdr(function, &callee) != 0 && caller.dli_fbase != callee.dli_fbase;
}

Caller FindCaller(const void* function) {
  Dl_info caller{};
  const void* const return_address = FindReturnAddress(function);
  if (return_address == nullptr || dladdr(return_address, &caller) == 0) return {};
  const std::string_view path = caller.dli_fname == nullptr ? "" : caller.dli_fname;
  return {path.substr(path.rfind('/') + 1), caller.dli_sname == nullptr ? "" : caller.dli_sname};
}

}  // namespace coldpage
