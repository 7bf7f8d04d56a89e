#include "cli/command_line.h"

#include <unistd.h>

#include <cctype>
#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/sqlite_extensions.h"
#include "cli/terminal.h"
#include "db/manifest/version_selector.h"
#include "server/api/api_error.h"
#include "server/api/json_writer.h"
#include "util/exceptions.h"
#include "version/build_version.h"

namespace coldpage {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;
constexpr int kExitNotFound = 3;
constexpr int kExitRetryable = 4;
constexpr int kExitCommitUnknown = 5;
constexpr int kExitPartiallySaved = 6;

constexpr const char* kStoreHelp =
    "s3://BUCKET/PREFIX, az://CONTAINER/PREFIX or file:///DIRECTORY. Default: COLDPAGE_STORE, or "
    "else the embedded store";

int GetExitCode(StatusCode code) {
  switch (code) {
    case StatusCode::kOk:
      return 0;
    case StatusCode::kNoSuchDatabase:
    case StatusCode::kNotFound:
      return kExitNotFound;
    case StatusCode::kPartiallySaved:
      return kExitPartiallySaved;
    case StatusCode::kCommitUnknown:
      return kExitCommitUnknown;
    default:
      return IsRetryableByClient(code) ? kExitRetryable : kExitFailure;
  }
}

// A mistyped store URL can contain a secret key, as its user or in text that follows it.
std::string RedactStoreUrl(const std::string& argument) {
  constexpr std::string_view kStoreOptionPrefix = "--store=";
  const bool has_password = argument.find('@', argument.find(':')) != std::string::npos;
  if (!has_password && argument.find("://") == std::string::npos) return argument;
  const auto is_path_character = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("/:._-").find(character) != std::string_view::npos;
  };
  std::string_view url = argument;
  if (url.starts_with(kStoreOptionPrefix)) url.remove_prefix(kStoreOptionPrefix.size());
  return std::ranges::all_of(url, is_path_character) ? argument : "(redacted URL)";
}

void PrintAdminAction(std::span<const char* const> arguments, int exit_code) {
  signal(SIGPIPE, SIG_IGN);  // The exit code must state the command's outcome.
  std::vector<std::string> redacted_arguments;
  std::ranges::transform(arguments, std::back_inserter(redacted_arguments), RedactStoreUrl);
  PrintDiagnostic("{}\n", FormatJson(nlohmann::ordered_json{
                              {"time", FormatWallTime(GetSystemRuntime().GetWallTime())},
                              {"level", "info"},
                              {"message", "admin action"},
                              {"arguments", redacted_arguments},
                              {"exit_code", exit_code},
                              {"user_id", getuid()}}));
}

}  // namespace

std::string RefuseEmptyValue(const std::string& value) {
  return value.empty() ? "the value is empty" : "";
}

CommandLine::CommandLine() : application_("SQLite databases in object storage.", "coldpage") {
  application_.set_version_flag("--version", fmt::format("coldpage {}", GetBuildVersion()));
  application_.add_option("--store", store_url_, kStoreHelp)
      ->type_name("URL")
      ->check(RefuseEmptyValue);
  application_.require_subcommand(0, 1);
}

CLI::App& CommandLine::AddCommandGroup(const std::string& name, const std::string& description) {
  CLI::App* group = application_.add_subcommand(name, description)->require_subcommand(1);
  group->add_option("--store", store_url_, kStoreHelp)->type_name("URL")->check(RefuseEmptyValue);
  return *group;
}

CLI::App& CommandLine::AddCommand(CLI::App& group, const std::string& name,
                                  const std::string& description, std::function<Status()> run) {
  CLI::App* command = group.add_subcommand(name, description);
  command->add_option("--store", store_url_, kStoreHelp)->type_name("URL")->check(RefuseEmptyValue);
  command
      ->add_option("--load-extension", sqlite_extensions_,
                   "A SQLite extension for every connection. Can be repeated")
      ->type_name("PATH[:ENTRY_POINT]")
      ->envname("COLDPAGE_SQLITE_EXTENSIONS")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(RefuseEmptyValue);
  command->callback([this, run = std::move(run)] { selected_command_ = run; });
  return *command;
}

bool CommandLine::IsAdminAction() const {
  return std::ranges::any_of(admin_action_checks_, [](const auto& entry) {
    const auto& [command, is_action] = entry;
    return command->parsed() && (!is_action || is_action());
  });
}

int CommandLine::Run(int argument_count, const char* const* arguments) {
  try {
    application_.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return application_.exit(error) == 0 ? 0 : kExitUsage;
  }
  if (!selected_command_) {
    PrintDiagnostic("{}", application_.help());
    return kExitUsage;
  }
  Status status = CatchExceptions([this]() -> Status {
    RETURN_IF_ERROR(LoadSqliteExtensions(sqlite_extensions_));
    return selected_command_();
  });
  if (Status flushed = FlushOutput(); status.ok()) status = std::move(flushed);
  // A terminal keeps no log. The error stays the last line.
  if (IsAdminAction() && isatty(STDERR_FILENO) == 0) {
    PrintAdminAction({arguments + 1, arguments + argument_count}, GetExitCode(status.code()));
  }
  if (!status.ok()) PrintDiagnostic("coldpage: {}\n", status.ToString());
  return GetExitCode(status.code());
}

}  // namespace coldpage
