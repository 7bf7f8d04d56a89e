#include "prefetch/virtual_tables.h"

namespace coldpage {

std::unique_ptr<Cursor> VirtualTables::OpenCursor(const Program&, const Instruction&) {
  (void)view_;
  (void)connection_;
  return std::make_unique<Cursor>();
}

Truth VirtualTables::Filter(Cursor&, const Instruction&, Key) { return Truth::kUnknown; }

}  // namespace coldpage
