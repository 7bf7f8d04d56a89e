#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace coldpage {

// A new directory that is removed, with its contents, on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  std::string GetPath(std::string_view file_name = "") const { return path_ / file_name; }

 private:
  std::filesystem::path path_;
};

// These throw std::runtime_error on failure.
std::string ReadTestFile(const std::string& path);
void WriteTestFile(const std::string& path, std::string_view content);
// Runs `sql` on the ordinary SQLite file at `path`, which is created if it is missing.
void RunSqlOnFile(const std::string& path, const std::string& sql);

}  // namespace coldpage
