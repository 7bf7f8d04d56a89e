#include "store/token_file.h"

#include <fstream>

#include "store/text_formats.h"

namespace coldpage {

Result<std::string> ReadTokenFile(const std::string& path) {
  std::ifstream file(path);
  std::string content;
  if (!std::getline(file, content, '\0')) {
    return MakeError(StatusCode::kPermissionDenied, "the token file {} is unreadable or empty",
                     path);
  }
  return std::string(TrimWhitespace(content));
}

}  // namespace coldpage
