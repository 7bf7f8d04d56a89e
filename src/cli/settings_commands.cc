#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/size_option.h"
#include "cli/terminal.h"
#include "server/admin/report_json.h"

namespace coldpage {

void AddSettingsCommands(CommandLine& command_line) {
  struct Arguments {
    std::string database_name;
    uint64_t max_bytes = UINT64_MAX;
    std::string write_mode;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& configure = AddEngineCommand(
      command_line, "configure", "Show or set a database's size limit and write block",
      [arguments](Engine& engine) -> Status {
        SettingsChange change;
        if (arguments->max_bytes != UINT64_MAX) change.max_bytes = arguments->max_bytes;
        if (!arguments->write_mode.empty())
          change.blocks_writes = arguments->write_mode == "blocked";
        ASSIGN_OR_RETURN(const DatabaseSettings settings,
                         ChangeSettings(engine, arguments->database_name, change));
        PrintLine("{}", ConvertToJson(settings).dump());
        return {};
      });
  AddDatabaseArgument(configure, arguments->database_name);
  command_line.LogAsAdminAction(configure, [arguments] {
    return arguments->max_bytes != UINT64_MAX || !arguments->write_mode.empty();
  });
  AddSizeOption(configure, "--max-size", arguments->max_bytes,
                "The size beyond which no commit grows the database; 0 for no limit");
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
