#include "cli/migration/migration_job.h"

#include <fnmatch.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cli/command_line.h"
#include "cli/migration/migration_steps.h"
#include "cli/terminal.h"
#include "db/lifecycle/lifecycle.h"
#include "server/api/json_writer.h"

namespace coldpage {
namespace {

std::string FormatMigrationReport(const std::string& database_name, const MigrationReport& report,
                                  bool is_json) {
  const std::pair<const char*, const std::vector<std::string>&> lists[] = {
      {"applied", report.applied_ids},
      {"pending", report.pending_ids},
      {"changed", report.changed_ids},
      {"other", report.other_ids}};
  nlohmann::json object = {{"_database", database_name}};
  std::string line = database_name;
  for (const auto& [label, ids] : lists) {
    object[label] = ids;
    if (!ids.empty()) line += fmt::format("|{}: {}", label, fmt::join(ids, ", "));
  }
  return is_json ? FormatJson(object) : line + '\n';
}

class MigrationJobRun {
 public:
  MigrationJobRun(Engine& engine, LeasedEngine& leased_engine, const MigrationJob& job,
                  RowPrinter& printer)
      : engine_(engine), leased_engine_(leased_engine), job_(job), printer_(printer) {}

  Status Run() {
    if (!job_.directory.empty()) {
      ASSIGN_OR_RETURN(migrations_, ReadMigrationDirectory(job_.directory));
    }
    if (job_.prints_status) return PrintStatus();
    if (!job_.marked_id.empty()) return MarkApplied(job_.marked_id, /*includes_earlier=*/false);
    if (!job_.baseline_id.empty()) return MarkApplied(job_.baseline_id, /*includes_earlier=*/true);
    if (job_.directory.empty()) {
      return RunOnDatabases(std::bind_front(ApplyMigration, Migration(job_.sql, job_.migration_id)),
                            "this migration id is already applied");
    }
    return RunOnDatabases(
        std::bind_front(ApplyNextMigration, std::span(migrations_), job_.allows_out_of_order),
        "no migration is pending");
  }

 private:
  Result<std::vector<std::string>> SelectDatabases() const {
    std::vector<std::string> names;
    std::set<std::string> unmatched_patterns(job_.name_patterns.begin(), job_.name_patterns.end());
    const auto is_match = [](const std::string& name, const std::string& pattern) {
      return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
    };
    ASSIGN_OR_RETURN(const NameShard shard, ResolveShard(engine_, job_.bulk.shard));
    const auto add_name = [&](const std::string& name) {
      std::erase_if(unmatched_patterns, std::bind_front(is_match, std::cref(name)));
      if (shard.ContainsDatabase(name)) names.push_back(name);
      return Status();
    };
    const auto matches_any_pattern = [&](const std::string& name) {
      return std::ranges::any_of(job_.name_patterns, std::bind_front(is_match, std::cref(name)));
    };
    // The only match of a pattern can be in another shard.
    RETURN_IF_ERROR(ListDatabases(engine_, add_name,
                                  job_.name_patterns.empty()
                                      ? ListOptions{.shard = shard}
                                      : ListOptions{.is_selected = matches_any_pattern}));
    if (unmatched_patterns.empty()) return names;
    return MakeError(StatusCode::kNotFound, "no database name matches --match {:?}",
                     *unmatched_patterns.begin());
  }

  Status RunOnDatabases(const MigrationStep& step, std::string_view skip_reason) const {
    const auto run_steps = [&](const std::string& name) {
      return RunMigrationSteps(engine_, leased_engine_, name, step, printer_, job_.sql);
    };
    if (!job_.database_name) {
      ASSIGN_OR_RETURN(const std::vector<std::string> names, SelectDatabases());
      return RunBulkJob(names, job_.bulk, {"sql", skip_reason}, run_steps);
    }
    ASSIGN_OR_RETURN(const ItemOutcome outcome, run_steps(*job_.database_name));
    if (outcome == ItemOutcome::kSkipped) PrintDiagnostic("sql: skipped ({})\n", skip_reason);
    return {};
  }

  Status MarkApplied(const std::string& id, bool includes_earlier) const {
    const size_t index =
        std::ranges::find(migrations_, id, &DirectoryMigration::id) - migrations_.begin();
    if (index == migrations_.size()) {
      return MakeError(StatusCode::kNotFound,
                       "{} has no migration with the id {:?}; its last id is {:?}", job_.directory,
                       id, migrations_.back().id);
    }
    return RunOnDatabases(
        [&](const MigrationTransaction& transaction) {
          return MarkMigrationsApplied(migrations_, includes_earlier ? 0 : index, index,
                                       transaction);
        },
        "already marked, or empty");
  }

  Status PrintStatus() const {
    Mutex mutex;
    std::map<std::string, size_t> applied_counts;
    size_t database_count = 0;
    Status status = RunOnDatabases(
        [&](const MigrationTransaction& transaction) {
          const MigrationReport report = CompareMigrations(migrations_, transaction.records);
          printer_.PrintRow(FormatMigrationReport(transaction.connection.GetDatabase().GetName(),
                                                  report, printer_.PrintsJson()));
          const MutexLock lock(mutex);
          ++database_count;
          for (const std::string& id : report.applied_ids) ++applied_counts[id];
          return StepOutcome::kDone;
        },
        "not reported");
    for (const DirectoryMigration& migration : migrations_) {
      if (database_count == 0) break;
      PrintDiagnostic("{}: applied to {} of {} databases\n", migration.id,
                      applied_counts[migration.id], database_count);
    }
    return status;
  }

  Engine& engine_;
  LeasedEngine& leased_engine_;
  const MigrationJob& job_;
  RowPrinter& printer_;
  std::vector<DirectoryMigration> migrations_;
};

}  // namespace

void AddMigrationOptions(CLI::App& command, CLI::Option* all_option, MigrationJob& job) {
  const auto add_option = [&](const char* name, const char* type_name, auto& value,
                              const char* description) {
    return command.add_option(name, value, description)
        ->type_name(type_name)
        ->check(RefuseEmptyValue)
        ->excludes("--at");
  };
  add_option("--match", "GLOB", job.name_patterns,
             "Select only the databases whose names match. Can be repeated")
      ->allow_extra_args(false)
      ->needs(all_option);
  CLI::Option* id_option =
      add_option("--migration-id", "ID", job.migration_id,
                 "Writes are applied to each database once for each id. Default with --all: a hash "
                 "of SQL");
  CLI::Option* directory_option =
      add_option("--migrations", "DIRECTORY", job.directory,
                 "Instead of SQL, apply the pending migrations of this directory in order")
          ->excludes(id_option);
  command
      .add_flag("--allow-out-of-order", job.allows_out_of_order,
                "Also apply a migration that sorts before an applied one")
      ->needs(directory_option);
  CLI::Option* status_option =
      command.add_flag("--status", job.prints_status, "Only print each database's migrations")
          ->excludes("--at", "--migration-id");
  CLI::Option* mark_option = add_option("--mark-applied", "ID", job.marked_id,
                                        "Only record this migration as applied, without running it")
                                 ->needs(directory_option)
                                 ->excludes(status_option);
  add_option("--baseline", "ID", job.baseline_id, "As --mark-applied, with all earlier migrations")
      ->needs(directory_option)
      ->excludes(status_option, mark_option);
  AddBulkOptions(command, job.bulk);
  AddShardOption(command, job.bulk.shard)->needs(all_option);
}

Status RunMigrationJob(Engine& engine, LeasedEngine& leased_engine, const MigrationJob& job,
                       RowPrinter& printer) {
  return MigrationJobRun(engine, leased_engine, job, printer).Run();
}

}  // namespace coldpage
