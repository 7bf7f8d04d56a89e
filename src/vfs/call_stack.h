#pragma once

// Searches of the calling thread's stack. Only a result of true is certain: a frame can lack unwind
// tables, and a compiler can inline or split a function.

#include <string_view>

namespace coldpage {

bool IsCalledFrom(const void* function);
// Returns whether the innermost call of `function` comes from outside its shared object.
bool IsCalledFromOtherObject(const void* function);

// An unknown name is empty.
struct Caller {
  std::string_view file_name;  // Of its executable or shared object, without the directory.
  std::string_view symbol;     // Mangled, and known only if it is exported.
};

// Returns the innermost caller of `function`.
Caller FindCaller(const void* function);

}  // namespace coldpage
