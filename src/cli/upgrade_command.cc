#include <algorithm>

#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/terminal.h"
#include "db/lifecycle/upgrade.h"
#include "util/log.h"

namespace coldpage {
namespace {

Status PrintUpgradeStatus(Engine& engine) {
  ASSIGN_OR_RETURN(UpgradeStatus status, ReadUpgradeStatus(engine));
  PrintLine("store format {}", status.store_format);
  std::ranges::sort(status.leases, {}, &LeaseRecord::node_id);
  for (const LeaseRecord& lease : status.leases) {
    if (lease.build == BuildInfo()) {
      PrintLine("{}: version {}, announces no format", lease.node_id, lease.build.version);
      continue;
    }
    PrintLine("{}: version {}, reads up to format {}", lease.node_id, lease.build.version,
              lease.build.max_format);
  }
  if (status.store_format < kNewestStoreFormat) {
    PrintLine("not finalized: `coldpage upgrade --finalize` changes to format {}, irreversibly",
              kNewestStoreFormat);
    return {};
  }
  ASSIGN_OR_RETURN(const bool is_unfinished, IsFinalizationUnfinished(engine));
  if (is_unfinished) {
    PrintLine(
        "finalization is running or was interrupted: `coldpage upgrade --finalize` rewrites the "
        "remaining manifests");
  }
  return {};
}

}  // namespace

void AddUpgradeCommand(CommandLine& command_line) {
  const auto should_finalize = std::make_shared<bool>(false);
  CLI::App& command = AddEngineCommand(
      command_line, "upgrade", "Show the store's format and the nodes' versions",
      [should_finalize](Engine& engine) -> Status {
        if (!*should_finalize) return PrintUpgradeStatus(engine);
        RETURN_IF_ERROR(FinalizeUpgrade(engine));
        if (const Status status = PrintUpgradeStatus(engine); !status.ok()) {
          GetLogger().warn("the store is finalized, but its status cannot be read: {}",
                           status.ToString());
        }
        return {};
      });
  command.add_flag("--finalize", *should_finalize,
                   "Change the store to this build's format. No rollback is possible afterwards");
  command_line.LogAsAdminAction(command, [should_finalize] { return *should_finalize; });
}

}  // namespace coldpage
