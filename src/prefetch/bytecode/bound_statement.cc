#include "prefetch/bytecode/bound_statement.h"

namespace coldpage {

int BindValue(sqlite3_stmt* statement, int index, const SqlValue& value,
              sqlite3_destructor_type lifetime) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    return sqlite3_bind_int64(statement, index, *integer);
  }
  if (const auto* real = std::get_if<double>(&value)) {
    return sqlite3_bind_double(statement, index, *real);
  }
  if (const auto* text = std::get_if<std::string>(&value)) {
    return sqlite3_bind_text64(statement, index, text->data(), text->size(), lifetime, SQLITE_UTF8);
  }
  if (const auto* blob = std::get_if<Blob>(&value)) {
    return sqlite3_bind_blob64(statement, index, blob->bytes.data(), blob->bytes.size(), lifetime);
  }
  return sqlite3_bind_null(statement, index);
}

}  // namespace coldpage
