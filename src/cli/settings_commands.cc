#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/duration_option.h"
#include "cli/size_option.h"
#include "cli/terminal.h"
#include "server/admin/report_json.h"

namespace coldpage {

void AddSettingsCommands(CommandLine& command_line) {
  struct Arguments {
    SettingsChange MakeChange() const {
      SettingsChange change{.max_request_rate = max_request_rate};
      if (max_bytes != UINT64_MAX) change.max_bytes = max_bytes;
      if (!write_mode.empty()) change.blocks_writes = write_mode == "blocked";
      if (max_query_time != Duration::max()) {
        change.max_query_milliseconds = std::min<int64_t>(
            std::chrono::ceil<std::chrono::milliseconds>(max_query_time).count(), UINT32_MAX);
      }
      return change;
    }

    std::string database_name;
    std::optional<uint32_t> max_request_rate;
    Duration max_query_time = Duration::max();
    uint64_t max_bytes = UINT64_MAX;
    std::string write_mode;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& configure = AddEngineCommand(
      command_line, "configure", "Show or set a database's limits and write block",
      [arguments](Engine& engine) -> Status {
        ASSIGN_OR_RETURN(const DatabaseSettings settings,
                         ChangeSettings(engine, arguments->database_name, arguments->MakeChange()));
        PrintLine("{}", ConvertToJson(settings).dump());
        return {};
      });
  AddDatabaseArgument(configure, arguments->database_name);
  command_line.LogAsAdminAction(configure,
                                [arguments] { return !arguments->MakeChange().IsEmpty(); });
  AddSizeOption(configure, "--max-size", arguments->max_bytes,
                "The size beyond which no commit grows the database; 0 for no limit");
  configure
      .add_option("--max-request-rate", arguments->max_request_rate,
                  "The requests per second that nodes run; 0 for no limit")
      ->check(RefuseEmptyValue)
      ->check(CLI::Range(0U, UINT32_MAX).description(""));
  AddDurationOption(configure, "--max-query-time", arguments->max_query_time,
                    "The CPU time after which a node stops a request; 0s for no limit");
  configure.add_option("--writes", arguments->write_mode, "Whether commits are refused")
      ->check(CLI::IsMember({"allowed", "blocked"}));

  CLI::App& revoke = AddEngineCommand(
      command_line, "revoke", "Revoke every token that has been issued for a database",
      [arguments](Engine& engine) {
        return ChangeSettings(engine, arguments->database_name, {.revokes_tokens = true}).status();
      });
  AddDatabaseArgument(revoke, arguments->database_name);
  command_line.LogAsAdminAction(revoke);
}

}  // namespace coldpage
