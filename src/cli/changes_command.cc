#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/terminal.h"
#include "fetch/retry_policy.h"
#include "server/admin/fleet_feed_routes.h"

namespace coldpage {
namespace {

constexpr Duration kFleetFeedPollInterval = std::chrono::seconds(1);

struct ChangesArguments {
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

}  // namespace

void AddChangesCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<ChangesArguments>();
  CLI::App& command = AddEngineCommand(
      command_line, "changes", "Print what has changed, as lines of JSON",
      [arguments](Engine& engine) { return PrintFleetChanges(engine, *arguments); });
  CLI::Option* const all =
      command.add_flag("--all", arguments->selects_all, "Name the databases that have changed")
          ->required();
  command
      .add_option("--cursor", arguments->cursor,
                  "Continue from the cursor of an earlier line, or from `now`. Default: the oldest "
                  "entry")
      ->check(RefuseEmptyValue)
      ->needs(all);
  command.add_flag("--follow", arguments->should_follow, "Keep printing new changes");
}

}  // namespace coldpage
