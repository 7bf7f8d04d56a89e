#pragma once

// The comments with which dbmate, goose, sql-migrate and others divide one migration file.

#include <string_view>

#include "util/status.h"

namespace coldpage {

struct UpSection {
  size_t size = 0;  // It starts with the file.
  // Not ok if a comment can give the section another end or meaning. It must then not run.
  Status ambiguity;
};

// Fails if a down section has statements and does not follow the up section.
Result<UpSection> FindUpSection(std::string_view sql);

}  // namespace coldpage
