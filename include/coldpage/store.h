// The C++17 interface of Coldpage: an inline wrapper of coldpage.h.

#pragma once

#include <coldpage/coldpage.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

namespace coldpage {

// A SQLite result code, and the cause of a failure.
struct [[nodiscard]] Outcome {
  int result_code = SQLITE_OK;
  std::string message;

  bool ok() const { return result_code == SQLITE_OK; }
};

struct ConnectionCloser {
  void operator()(sqlite3* connection) const { sqlite3_close_v2(connection); }
};

using ConnectionHandle = std::unique_ptr<sqlite3, ConnectionCloser>;

// The databases under one store URL. Thread-safe.
class Store {
 public:
  // See coldpage_import_v2.
  struct ImportOptions {
    int flags = 0;
    std::vector<std::string> rebuild_full_text;
    std::vector<std::string> keep_full_text;
  };

  // An empty `url` selects COLDPAGE_STORE, or else the embedded store. Makes no request.
  explicit Store(std::string url = {}) : url_(std::move(url)) { coldpage_initialize(); }

  Outcome OpenDatabase(const std::string& database_name, ConnectionHandle& connection,
                       int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE) const {
    sqlite3* opened = nullptr;
    const int result_code = coldpage_open(url_.c_str(), database_name.c_str(), flags, &opened);
    connection.reset(opened);
    return MakeOutcome(result_code);
  }
  Outcome CreateDatabase(const std::string& database_name) const {
    return MakeOutcome(coldpage_create(url_.c_str(), database_name.c_str()));
  }
  Outcome DeleteDatabase(const std::string& database_name, int flags = 0) const {
    return MakeOutcome(coldpage_delete_v2(url_.c_str(), database_name.c_str(), flags));
  }
  Outcome UndeleteDatabase(const std::string& database_name, int flags = 0) const {
    return MakeOutcome(coldpage_undelete(url_.c_str(), database_name.c_str(), flags));
  }
  Outcome ImportDatabase(const std::string& file_path, const std::string& database_name,
                         int flags = 0) const {
    return MakeOutcome(
        coldpage_import(url_.c_str(), file_path.c_str(), database_name.c_str(), flags));
  }
  Outcome ImportDatabaseWithOptions(const std::string& file_path, const std::string& database_name,
                                    const ImportOptions& options) const {
    return MakeOutcome(coldpage_import_v2(url_.c_str(), file_path.c_str(), database_name.c_str(),
                                          options.flags,
                                          MakeTextArray(options.rebuild_full_text).data(),
                                          MakeTextArray(options.keep_full_text).data()));
  }
  Outcome ExportDatabase(const std::string& database_name, const std::string& file_path,
                         int flags = 0) const {
    return MakeOutcome(
        coldpage_export(url_.c_str(), database_name.c_str(), file_path.c_str(), flags));
  }
  Outcome ForkDatabase(const std::string& source_name, const std::string& database_name,
                       int flags = 0) const {
    return MakeOutcome(
        coldpage_fork(url_.c_str(), source_name.c_str(), database_name.c_str(), flags));
  }

 private:
  static std::vector<const char*> MakeTextArray(const std::vector<std::string>& texts) {
    std::vector<const char*> pointers(texts.size() + 1);
    for (size_t index = 0; index < texts.size(); ++index) pointers[index] = texts[index].c_str();
    return pointers;
  }

  static Outcome MakeOutcome(int result_code) {
    if (result_code == SQLITE_OK) return {};
    const char* cause = coldpage_get_last_error();
    return {result_code, cause != nullptr ? cause : sqlite3_errstr(result_code)};
  }

  std::string url_;
};

}  // namespace coldpage
