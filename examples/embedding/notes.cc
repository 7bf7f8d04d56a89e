// Usage: notes_cpp NAME

#include <coldpage/store.h>

#include <iostream>

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const coldpage::Store store;
  coldpage::ConnectionHandle connection;
  if (const coldpage::Outcome outcome = store.OpenDatabase(argv[1], connection); !outcome.ok()) {
    std::cerr << outcome.message << '\n';
    return 1;
  }
  const auto print_row = [](void*, int, char** values, char**) {
    std::cout << values[0] << " notes\n";
    return 0;
  };
  const char* sql =
      "CREATE TABLE IF NOT EXISTS notes(id INTEGER PRIMARY KEY, body TEXT);"
      "INSERT INTO notes(body) VALUES ('from C++');"
      "SELECT count(*) FROM notes";
  if (sqlite3_exec(connection.get(), sql, print_row, nullptr, nullptr) == SQLITE_OK) return 0;
  std::cerr << sqlite3_errmsg(connection.get()) << '\n';
  return 1;
}
