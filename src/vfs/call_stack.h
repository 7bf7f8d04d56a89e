#pragma once

// Searches of the calling thread's stack. Only a result of true is certain: a frame can lack unwind
// tables, and a compiler can inline or split a function.

#include <string_view>

namespace coldpage {

bool IsCalledFrom(const void* function);
// Returns whether the innermost call of `function` comes from outside its shared object.
bool IsCalledFromOtherObject(const void* function);
// Returns the exported, mangled name of the innermost caller of `function`, or an empty string.
std::string_view FindCallerSymbol(const void* function);

}  // namespace coldpage
