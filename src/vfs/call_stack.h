#pragma once

// Searches of the calling thread's stack. Only a result of true is certain: a frame can lack unwind
// tables, and a compiler can inline or split a function.

namespace coldpage {

bool IsCalledFrom(const void* function);
// Returns whether the innermost call of `function` comes from outside its shared object.
bool IsCalledFromOtherObject(const void* function);

}  // namespace coldpage
