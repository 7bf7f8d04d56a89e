#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/terminal.h"
#include "db/commit/expired_versions.h"
#include "fetch/retry_policy.h"
#include "server/admin/fleet_feed_routes.h"
#include "server/changes/row_feed.h"

namespace coldpage {
namespace {

constexpr Duration kFleetFeedPollInterval = std::chrono::seconds(1);

struct ChangesArguments {
  std::string database_name;
  std::string since;
  std::vector<std::string> table_lists;
  bool selects_all = false;
  std::string cursor;
  bool should_follow = false;
};

Status PrintFleetChanges(Engine& engine, const ChangesArguments& arguments) {
  std::string cursor = arguments.cursor;
  for (bool is_first_page = true;;) {
    const TimePoint next_poll_time = engine.GetRuntime().GetTime() + kFleetFeedPollInterval;
    const Result<FleetChanges> page = ReadFleetChanges(engine, cursor);
    if (page.ok()) {
      if (std::exchange(is_first_page, false) || !page->changes.empty()) {
        PrintLine("{}", FormatFleetChanges(*page));
        RETURN_IF_ERROR(FlushOutput());
      }
      cursor = page->cursor;
      if (page->has_more) continue;
      if (!arguments.should_follow) return {};
    } else {
      // A follower outlasts an outage, but reports a wrong address at once.
      if (!arguments.should_follow || is_first_page || !IsTransientError(page.status().code())) {
        return page.status();
      }
      PrintWarning("changes", page.status().message());
    }
    engine.GetRuntime().SleepFor(next_poll_time - engine.GetRuntime().GetTime());
  }
}

Status PrintRowChanges(Engine& engine, const ChangesArguments& arguments) {
  ASSIGN_OR_RETURN(const auto since_version, ParseSinceVersion(arguments.since, "--since"));
  ASSIGN_OR_RETURN(const auto database, engine.OpenHandle(arguments.database_name));
  ASSIGN_OR_RETURN(ManifestPointer stored, ReadCurrentManifest(*database));
  ASSIGN_OR_RETURN(stored, OmitExpiredVersions(engine.GetContext(), stored));
  RowFeedOptions options{since_version.value_or(stored->manifest.state_version())};
  for (const std::string& list : arguments.table_lists) {
    if (!options.table_names) options.table_names.emplace();
    options.table_names->merge(ParseTableList(list));
  }
  RowFeed feed(database, std::move(options));
  for (;;) {
    RETURN_IF_ERROR(feed.WriteChanges(stored->manifest, [](std::string_view line) {
      PrintText(line);
      return std::ferror(stdout) != 0 ? FlushOutput() : Status();
    }));
    RETURN_IF_ERROR(FlushOutput());
    if (!arguments.should_follow) return {};
    engine.GetRuntime().SleepFor(GetManifestPollInterval(*database));
    const Result<ManifestPointer> current = ReadCurrentManifest(*database);
    if (current.ok()) {
      stored = *current;
    } else if (IsTransientError(current.status().code())) {
      PrintWarning("changes", current.status().message());
    } else {
      return current.status();
    }
  }
}

}  // namespace

void AddChangesCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<ChangesArguments>();
  CLI::App& command = AddEngineCommand(
      command_line, "changes", "Print what has changed, as lines of JSON",
      [arguments](Engine& engine) {
        return (arguments->selects_all ? PrintFleetChanges : PrintRowChanges)(engine, *arguments);
      });
  CLI::App* const scope = command.add_option_group("Scope")->require_option(1);
  CLI::Option* const name =
      scope->add_option("NAME", arguments->database_name, "Print this database's changed rows");
  CLI::Option* const all =
      scope->add_flag("--all", arguments->selects_all, "Name the databases that have changed");
  name->needs(command
                  .add_option("--since", arguments->since,
                              "The last version that the reader has, 0 for all rows, or `now`")
                  ->needs(name));
  command.add_option("--tables", arguments->table_lists, "Only these tables, with commas between")
      ->allow_extra_args(false)
      ->check(RefuseEmptyValue)
      ->needs(name);
  command
      .add_option("--cursor", arguments->cursor,
                  "Continue from the cursor of an earlier line, or from `now`. Default: the oldest "
                  "entry")
      ->check(RefuseEmptyValue)
      ->needs(all);
  command.add_flag("--follow", arguments->should_follow, "Keep printing new changes");
}

}  // namespace coldpage
