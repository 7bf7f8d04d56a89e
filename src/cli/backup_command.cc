#include "cli/bulk_job.h"
#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/transfer_meter.h"
#include "db/base/key_store.h"
#include "db/transfer/backup.h"
#include "format/keys.h"

namespace coldpage {
namespace {

struct BackupArguments {
  std::string destination_url;
  std::string profile_name;
  std::vector<std::string> database_names;
  BackupOptions options;
  BulkOptions bulk{.job_count = 128, .max_items_per_second = 1000};
};

Status RunBackup(Engine& engine, const BackupArguments& arguments) {
  StoreOptions store_options = GetUnpooledStoreOptions();
  store_options.profile_name = arguments.profile_name;
  ASSIGN_OR_RETURN(auto store, OpenObjectStore(arguments.destination_url, store_options));
  std::shared_ptr<KeyStore> keys;
  if (const std::shared_ptr<KeyStore>& source_keys = engine.GetContext().options.keys) {
    // OpenBackup binds the destination to the master key.
    if (!arguments.options.is_forced) {
      FetchScheduler raw_destination(engine.GetRuntime(), store);
      RETURN_IF_ERROR(CheckIsOwnDestination(engine.GetScheduler(), raw_destination));
    }
    ASSIGN_OR_RETURN(keys, source_keys->OpenBackup(store, arguments.options.is_forced));
    store = keys->GetDecryptedStore();
  }
  FetchScheduler destination(engine.GetRuntime(), std::move(store));
  Backup backup(engine, destination, arguments.options, keys.get());
  std::vector<std::string> names = arguments.database_names;
  for (const std::string& name : names) {
    RETURN_IF_ERROR(ValidateDatabaseName(name));
    ASSIGN_OR_RETURN(const auto stored,
                     ReadManifest(engine.GetScheduler(), name, Priority::kLarge));
    if (stored->etag.empty()) return CheckIsLive(stored->manifest);
  }
  ASSIGN_OR_RETURN(const NameShard shard, ResolveShard(engine, arguments.bulk.shard));
  if (names.empty()) {
    ASSIGN_OR_RETURN(names, backup.ListDatabaseNames(shard));
  }
  RETURN_IF_ERROR(backup.Prepare());
  // The backup can hold databases that the source has lost.
  if (keys && arguments.database_names.empty()) {
    RETURN_IF_ERROR(
        keys->RewrapRings([&](const auto& name) { return shard.ContainsDatabase(name); }));
  }
  std::erase_if(names, [&](const auto& name) { return !shard.ContainsDatabase(name); });
  Status status =
      RunBulkJob(names, arguments.bulk, {"backup", "unchanged", &backup.GetCopiedBytes()},
                 [&](const std::string& name) -> Result<ItemOutcome> {
                   // The job's own progress counts finished databases.
                   std::optional<TransferMeter> meter;
                   if (names.size() == 1) meter.emplace("backup", engine.GetScheduler());
                   ASSIGN_OR_RETURN(const bool is_copied, backup.CopyDatabase(name));
                   return is_copied ? ItemOutcome::kDone : ItemOutcome::kSkipped;
                 });
  if (!arguments.database_names.empty()) return status;
  const Status reset_status = backup.ResetRecoveryTimeUnlessServed();
  return status.ok() ? reset_status : status;
}

}  // namespace

void AddBackupCommand(CommandLine& command_line) {
  constexpr uint64_t kCopyMemoryBytes = 512 * kMiB;
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& command = command_line.AddCommand(
      "backup", "Copy what has changed in every database to a second store",
      [&command_line, arguments] {
        return RunWithEngine(command_line, {.bulk_memory_bytes = kCopyMemoryBytes},
                             [&](Engine& engine) { return RunBackup(engine, *arguments); });
      });
  command
      .add_option("DESTINATION", arguments->destination_url,
                  "s3://BUCKET/PREFIX, az://CONTAINER/PREFIX or file:///DIRECTORY")
      ->required()
      ->check(RefuseEmptyValue);
  command
      .add_option(
          "--profile", arguments->profile_name,
          "The AWS profile with the destination's credentials, region and endpoint. For az://, "
          "the suffix of its variables: DR selects AZURE_STORAGE_ACCOUNT_DR")
      ->check(RefuseEmptyValue);
  CLI::Option* force = command.add_flag(
      "--force", arguments->options.is_forced,
      "Also replace databases that this backup has not written, and check every copied object");
  command
      .add_flag("--discard-labels", arguments->options.discards_labels,
                "With --force, also replace a copy that has labels which the source lacks")
      ->needs(force);
  command.add_flag("--accept-unproven-history", arguments->options.accepts_unproven_history,
                   "Also replace a copy that is older than the source's history");
  command
      .add_option("--database", arguments->database_names, "Copy only this database. Repeatable")
      ->type_name("NAME")
      ->allow_extra_args(false);
  AddBulkOptions(command, arguments->bulk);
  AddShardOption(command, arguments->bulk.shard);
  command_line.LogAsAdminAction(command);
}

}  // namespace coldpage
