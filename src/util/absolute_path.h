#pragma once

#include <filesystem>
#include <string>

namespace coldpage {

// Makes `path` independent of a later chdir. Returns it unchanged if it is empty, or if the working
// directory has been removed.
inline std::string MakeAbsolutePath(const std::string& path) {
  std::error_code error;
  const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  return error || path.empty() ? path : absolute_path.string();
}

}  // namespace coldpage
