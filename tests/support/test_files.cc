#include "tests/support/test_files.h"

#include <cstdlib>
#include <fstream>
#include <sstream>
#include <stdexcept>

#include "util/sqlite_api.h"

namespace coldpage {

TemporaryDirectory::TemporaryDirectory() {
  std::string path = std::filesystem::temp_directory_path() / "coldpage-test-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) throw std::runtime_error("mkdtemp failed for " + path);
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
}

std::string ReadTestFile(const std::string& path) {
  const std::ifstream file(path, std::ios::binary);
  if (!file) throw std::runtime_error("cannot read " + path);
  std::ostringstream content;
  content << file.rdbuf();
  return content.str();
}

void WriteTestFile(const std::string& path, std::string_view content) {
  std::ofstream file(path, std::ios::binary);
  if (!(file << content << std::flush)) throw std::runtime_error("cannot write " + path);
}

void RunSqlOnFile(const std::string& path, const std::string& sql) {
  sqlite3* connection = nullptr;
  const int open_result = sqlite3_open(path.c_str(), &connection);
  const SqliteHandle handle(connection);
  const std::string script = "PRAGMA synchronous=OFF;" + sql;
  if (open_result != SQLITE_OK ||
      sqlite3_exec(connection, script.c_str(), nullptr, nullptr, nullptr) != SQLITE_OK) {
    throw std::runtime_error(path + ": " + sqlite3_errmsg(connection));
  }
}

}  // namespace coldpage
