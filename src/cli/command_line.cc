#include "cli/command_line.h"

#include "cli/sqlite_extensions.h"
#include "cli/terminal.h"
#include "server/api/api_error.h"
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
    "s3://BUCKET/PREFIX or file:///DIRECTORY. Default: COLDPAGE_STORE, or else the embedded store";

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

CLI::App& CommandLine::AddCommand(const std::string& name, const std::string& description,
                                  std::function<Status()> run) {
  CLI::App* command = application_.add_subcommand(name, description);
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
  if (!status.ok()) PrintDiagnostic("coldpage: {}\n", status.ToString());
  return GetExitCode(status.code());
}

}  // namespace coldpage
