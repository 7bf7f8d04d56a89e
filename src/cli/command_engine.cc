#include "cli/command_engine.h"

#include "cli/transfer_meter.h"
#include "db/lifecycle/lifecycle.h"
#include "db/lifecycle/upgrade.h"
#include "db/manifest/version_selector.h"
#include "util/log.h"
#include "version/build_version.h"
#include "vfs/application/http_peer_client.h"

namespace coldpage {

Status RunWithEngine(const CommandLine& command_line, EngineOptions options,
                     const std::function<Status(Engine&)>& run) {
  return RunWithEngines(command_line, std::move(options),
                        [&](Engine& engine, LeasedEngine&) { return run(engine); });
}

Status RunWithEngines(const CommandLine& command_line, EngineOptions options,
                      const std::function<Status(Engine&, LeasedEngine&)>& run) {
  ASSIGN_OR_RETURN(options.store,
                   OpenObjectStore(command_line.GetStoreUrl(), GetUnpooledStoreOptions()));
  // Such a command shows what a running node would do, and a node has open connections.
  constexpr size_t kInitialConnectionCount = 64;
  if (options.loads_fleet_state) options.store->OpenConnections(kInitialConnectionCount);
  options.peer_client = CreateHttpPeerClient(GetPeerCredentialsFromEnvironment());
  options.build_version = GetBuildVersion();
  options.is_short_lived = true;
  options.cache.hydrates = false;  // A command exits before it could use the bytes.
  ASSIGN_OR_RETURN(const std::unique_ptr<Engine> engine, Engine::Create(options));
  LeasedEngine leased_engine(*engine, std::move(options));
  Status status = run(*engine, leased_engine);
  std::fflush(stdout);
  // Only background work can fail here, which must not make a saved commit look failed.
  TransferMeter meter("background work", engine->GetScheduler());
  const Status shutdown_status = engine->Shutdown();
  meter.Stop();
  if (!shutdown_status.ok()) {
    GetLogger().warn("shutdown: {}", shutdown_status.ToString());
  }
  return status;
}

CLI::App& AddEngineCommand(CommandLine& command_line, const std::string& name,
                           const std::string& description, std::function<Status(Engine&)> run) {
  return command_line.AddCommand(name, description, [&command_line, run = std::move(run)] {
    return RunWithEngine(command_line, {}, run);
  });
}

void LoadObservedColumns(Engine& engine) {
  if (const Status status = engine.GetFleetState().LoadJoinColumns(); !status.ok()) {
    GetLogger().info("cannot load the observed join columns: {}", status.ToString());
  }
}

Result<std::vector<Member>> ListRunningNodes(Engine& engine) {
  ASSIGN_OR_RETURN(const UpgradeStatus status, ReadUpgradeStatus(engine));
  std::vector<Member> members;
  for (const LeaseRecord& lease : status.leases) {
    if (!lease.url.empty()) members.push_back({lease.node_id, lease.url});
  }
  return members;
}

CLI::Option* AddAllFlag(CLI::App& command, bool& selects_all,
                        const std::vector<std::string>& positional_names,
                        const std::string& description) {
  CLI::Option* const all = command.add_flag("--all", selects_all, description);
  for (const std::string& name : positional_names) all->excludes(name);
  command.parse_complete_callback([&command, &selects_all, positional_names] {
    for (const std::string& name : positional_names) {
      if (!selects_all && command.count(name) == 0) throw CLI::RequiredError(name);
    }
  });
  return all;
}

void AddDatabaseArgument(CLI::App& command, std::string& database_name) {
  command.add_option("NAME", database_name, "The database")->required();
}

void AddVersionOption(CLI::App& command, std::string& version_selector) {
  command.add_option("--at", version_selector, "Read a retained version, not the current one")
      ->type_name("LABEL|VERSION|TIME")
      ->check(RefuseEmptyValue);
}

Status ReportSelectedVersion(Engine& engine, const std::string& database_name,
                             std::string& version_selector, std::FILE* stream) {
  if (version_selector.empty()) return {};
  ASSIGN_OR_RETURN(const VersionInfo info,
                   ResolveSelector(engine, database_name, version_selector));
  std::fputs(fmt::format("selected {}\n", FormatVersion(info.version, info.time)).c_str(), stream);
  return {};
}

}  // namespace coldpage
