#include "server/migration/migration_directives.h"

#include <algorithm>
#include <fstream>
#include <sstream>
#include <vector>

#include "server/migration/script_validation.h"
#include "util/text.h"

namespace coldpage {
namespace {

constexpr std::string_view kPreconditionRemedy =
    "remove it, and insert each condition into a temporary table with a CHECK constraint";
constexpr std::string_view kVariableRemedy = "remove it, and write the values into the file";

// Returns the words after "--" in the first line of `text`, in lower case. The last one is empty.
std::vector<std::string> SplitDirectiveWords(std::string_view text) {
  std::string line = ConvertToLowerCase(text.substr(0, text.find_first_of("\r\n")));
  std::ranges::replace_if(
      line, [](unsigned char byte) { return byte >= 0x80; }, ' ');
  line.erase(0, line.find_first_not_of(" \t"));
  std::istringstream input(line.starts_with("--") ? line.substr(2) : "");
  std::vector<std::string> words;
  while (input >> words.emplace_back()) {
  }
  return words;
}

// Returns whether Liquibase can skip or repeat a changeset with `attribute` on SQLite.
bool IsConditionalAttribute(std::string_view attribute) {
  const std::string_view name = attribute.substr(0, attribute.find(':') + 1);
  const std::string_view value = attribute.substr(name.size());
  if (name == "dbms:") {
    if (value.find("!sqlite") != std::string_view::npos) return true;
    return value.find("sqlite") == std::string_view::npos && value != "all";
  }
  if (name == "ignore:" || name == "runalways:") return value != "false";
  return name == "context:" || name == "contextfilter:" || name == "labels:" || name == "runwith:";
}

Status MakeDirectiveError(std::string_view directive, std::string_view remedy) {
  return MakeError(StatusCode::kInvalidArgument, "has the unsupported directive {}; {}", directive,
                   remedy);
}

Status CheckLiquibaseLine(const std::vector<std::string>& words) {
  const std::string& keyword = words.front();
  if (keyword.starts_with("precondition-")) return MakeDirectiveError(keyword, kPreconditionRemedy);
  if (keyword.starts_with("ignorelines:")) {
    return MakeDirectiveError(keyword, "remove it and the lines that must not run");
  }
  if (words.size() > 1 && (keyword == "include" || keyword == "includeall") &&
      words[1].find(':') != std::string::npos) {
    return MakeDirectiveError(keyword, "replace it by the included SQL");
  }
  if (keyword != "changeset" || words.size() < 3) return {};
  // The first argument is AUTHOR:ID.
  const auto attribute = std::find_if(words.begin() + 2, words.end(), IsConditionalAttribute);
  if (attribute == words.end()) return {};
  return MakeDirectiveError(*attribute,
                            "remove it if the changeset must run once on every database, and "
                            "remove the changeset otherwise");
}

Status CheckDirectiveLine(const std::vector<std::string>& words) {
  const std::string& keyword = words.front();
  if (keyword == "atlas:txtar" || keyword == "atlas:assert") {
    return MakeDirectiveError(
        keyword, fmt::format("{}; start down.sql with \"-- migrate:down\"", kPreconditionRemedy));
  }
  if (keyword == "atlas:checkpoint") {
    return MakeDirectiveError(
        keyword,
        "delete the file if the earlier migrations exist, and remove the directive otherwise");
  }
  if (keyword == "atlas:import") {
    return MakeDirectiveError(keyword, "replace it by the imported SQL");
  }
  if (keyword == "+goose" && words.size() > 2 && words[1] == "envsub" && words[2] == "on") {
    return MakeDirectiveError("+goose ENVSUB ON", kVariableRemedy);
  }
  return {};
}

}  // namespace

Status CheckHasNoDirective(std::string_view sql, std::span<const size_t> comment_offsets,
                           size_t up_section_size) {
  bool is_liquibase = false;
  bool is_mybatis = false;
  for (const size_t offset : comment_offsets) {
    const std::vector<std::string> words = SplitDirectiveWords(sql.substr(offset));
    is_liquibase |= words[0] == "liquibase" && words[1] == "formatted";
    is_mybatis |= words[0] == "//@undo" || (words[0] == "//" && words[1] == "@undo");
    if (offset >= up_section_size) continue;
    Status status = CheckDirectiveLine(words);
    if (status.ok() && is_liquibase) status = CheckLiquibaseLine(words);
    if (status.ok()) continue;
    return MakeError(status.code(), "line {} {}", GetLineNumber(sql, offset), status.message());
  }
  const size_t offset = sql.find("${");
  if (offset >= up_section_size || !(is_liquibase || is_mybatis)) return {};
  return MakeError(StatusCode::kInvalidArgument,
                   "line {} has a placeholder, but variable substitution is not supported; write "
                   "its value into the file, or '$' || '{{' for that text",
                   GetLineNumber(sql, offset));
}

Status CheckHasNoExecutionCondition(const std::filesystem::path& sql_path) {
  const std::string configuration_path = sql_path.string() + ".conf";
  std::ifstream input(configuration_path);
  for (std::string line; std::getline(input, line);) {
    std::erase_if(line, [](unsigned char byte) { return byte <= ' ' || byte >= 0x80; });
    if (!line.starts_with("shouldExecute") || line == "shouldExecute=true") continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has the unsupported setting shouldExecute; remove it if the migration "
                     "must run on every database, and delete both files otherwise",
                     configuration_path);
  }
  return {};
}

}  // namespace coldpage
