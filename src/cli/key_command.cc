#include "cli/bulk_job.h"
#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/terminal.h"
#include "db/lifecycle/catalog.h"
#include "db/lifecycle/key_rotation.h"
#include "db/lifecycle/lifecycle.h"

namespace coldpage {
namespace {

struct KeyArguments {
  std::string database_name;
  bool selects_all = false;
  bool is_forced = false;
  BulkOptions bulk{.job_count = 32};
};

// Includes the deleted databases, which can be undeleted.
Status RotateAllKeys(Engine& engine, const KeyArguments& arguments) {
  if (!engine.GetContext().options.keys) return MakeMissingMasterKeyError();
  ASSIGN_OR_RETURN(const NameShard shard, ResolveShard(engine, arguments.bulk.shard));
  std::vector<std::string> names;
  RETURN_IF_ERROR(ListDatabasePrefixes(engine.GetScheduler(), shard, [&](const NameBatch& batch) {
    names.insert(names.end(), batch.names.begin(), batch.names.end());
    return Status();
  }));
  Status status =
      RunBulkJob(names, arguments.bulk, {"key rotation", "deleted"},
                 [&](const std::string& name) -> Result<ItemOutcome> {
                   const Status rotation = RotateDatabaseKey(engine, name);
                   if (rotation.code() == StatusCode::kNoSuchDatabase) {
                     RETURN_IF_ERROR(CheckManifestIsNotLost(engine.GetScheduler(), name));
                     return ItemOutcome::kSkipped;
                   }
                   RETURN_IF_ERROR(rotation);
                   return ItemOutcome::kDone;
                 });
  RETURN_IF_ERROR(RotateFleetKey(engine));
  RETURN_IF_ERROR(engine.GetContext().options.keys->RewrapRings(
      [&](const std::string& name) { return shard.ContainsDatabase(name); }));
  RETURN_IF_ERROR(engine.GetContext().options.keys->RewrapBranchKeys());
  return status;
}

Status RunKeyRotation(const CommandLine& command_line, const KeyArguments& arguments) {
  if (arguments.selects_all != arguments.database_name.empty()) {
    return {StatusCode::kInvalidArgument, "expected either NAME or --all"};
  }
  constexpr uint64_t kRotationMemoryBytes = 512 * kMiB;
  return RunWithEngine(
      command_line, {.bulk_memory_bytes = kRotationMemoryBytes}, [&](Engine& engine) -> Status {
        if (arguments.selects_all) return RotateAllKeys(engine, arguments);
        RETURN_IF_ERROR(RotateDatabaseKey(engine, arguments.database_name, arguments.is_forced));
        PrintLine("{}: encrypted with a new key", arguments.database_name);
        return {};
      });
}

Status RunKeyDestruction(const CommandLine& command_line, const KeyArguments& arguments) {
  if (!arguments.is_forced) {
    return MakeError(StatusCode::kInvalidArgument,
                     "this makes database {:?}, its history and its backups unreadable for good; "
                     "add --force to confirm",
                     arguments.database_name);
  }
  return RunWithEngine(command_line, {}, [&](Engine& engine) -> Status {
    ASSIGN_OR_RETURN(const PurgeReport report,
                     DestroyDatabaseKeys(engine, arguments.database_name));
    PrintLine("{}: destroyed its keys, and erased {} objects. The next backup does the same",
              arguments.database_name, report.deleted_object_count);
    for (const UnconfirmedNode& node : report.unconfirmed_nodes) {
      PrintLine("node {}: can have the keys in memory until it reaches the store: {}", node.node_id,
                node.reason);
    }
    return {};
  });
}

}  // namespace

void AddKeyCommands(CommandLine& command_line) {
  const auto arguments = std::make_shared<KeyArguments>();
  CLI::App& group = command_line.AddCommandGroup("key", "Rotate or destroy encryption keys");

  CLI::App& rotation = command_line.AddCommand(
      group, "rotate", "Encrypt a database with a new key, under COLDPAGE_MASTER_KEY",
      [&command_line, arguments] { return RunKeyRotation(command_line, *arguments); });
  rotation.add_option("NAME", arguments->database_name, "The database, which can be plain");
  CLI::Option* const all =
      rotation.add_flag("--all", arguments->selects_all, "Every database, deleted ones included");
  rotation
      .add_flag("--force", arguments->is_forced,
                "Trust the plain objects of a database that is encrypted already")
      ->excludes(all);
  AddBulkOptions(rotation, arguments->bulk);
  AddShardOption(rotation, arguments->bulk.shard)->needs(all);
  command_line.LogAsAdminAction(rotation);

  CLI::App& destruction = command_line.AddCommand(
      group, "destroy", "Purge a database, and make every copy of its bytes unreadable",
      [&command_line, arguments] { return RunKeyDestruction(command_line, *arguments); });
  AddDatabaseArgument(destruction, arguments->database_name);
  destruction.add_flag("--force", arguments->is_forced, "Confirm that this cannot be undone");
  command_line.LogAsAdminAction(destruction);
}

}  // namespace coldpage
