#pragma once

// The directives with which Atlas, Liquibase, goose, MyBatis and Flyway change what a migration
// file runs.

#include <filesystem>
#include <span>
#include <string_view>

#include "util/status.h"

namespace coldpage {

// Fails if such a comment line applies to the first `up_section_size` bytes of `sql`.
// `comment_offsets` has the start of each comment line, in ascending order.
Status CheckHasNoDirective(std::string_view sql, std::span<const size_t> comment_offsets,
                           size_t up_section_size);

// Fails if Flyway's configuration file for `sql_path` can skip that migration.
Status CheckHasNoExecutionCondition(const std::filesystem::path& sql_path);

}  // namespace coldpage
