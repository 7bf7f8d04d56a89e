#include "server/migration/migration_steps.h"

#include "server/migration/external_history.h"
#include "server/migration/migration_files.h"
#include "sql/analysis.h"

namespace coldpage {
namespace {

// A condition for FindSchemaEntry that only an empty database lacks.
constexpr std::string_view kUserEntryCondition =
    "tbl_name != '_coldpage_migrations' AND name NOT GLOB 'sqlite_*'";

enum class MigrationState { kPending, kApplied, kEdited, kRenamed };

struct MigrationMatch {
  MigrationState state = MigrationState::kPending;
  std::string recorded_id;
};

// Returns a match for each migration, and removes its record from `records`.
std::vector<MigrationMatch> MatchMigrationRecords(std::span<const DirectoryMigration> migrations,
                                                  MigrationRecords& records) {
  using enum MigrationState;
  std::vector<MigrationMatch> matches(migrations.size());
  const auto has_hash = [&](size_t index, const MigrationRecords::value_type& record) {
    return std::ranges::count(migrations[index].sql_hashes, record.second) != 0;
  };
  const auto assign_record = [&](size_t index, MigrationRecords::iterator record,
                                 MigrationState state) {
    if (matches[index].state != kPending || record == records.end()) return;
    matches[index] = {has_hash(index, *record) ? state : kEdited, record->first};
    records.erase(record);
  };
  // Two migrations can have the same SQL, so each pass ends before a less exact one starts.
  for (size_t index = 0; index < migrations.size(); ++index) {
    assign_record(index, records.find(migrations[index].id), kApplied);
  }
  for (size_t index = 0; index < migrations.size(); ++index) {
    for (const std::string& id : migrations[index].alternative_ids) {
      assign_record(index, records.find(id), kApplied);
    }
  }
  for (size_t index = 0; index < migrations.size(); ++index) {
    assign_record(index, std::ranges::find_if(records, std::bind_front(has_hash, index)), kRenamed);
  }
  return matches;
}

std::vector<MigrationMatch> MatchMigrations(std::span<const DirectoryMigration> migrations,
                                            MigrationRecords records) {
  return MatchMigrationRecords(migrations, records);
}

size_t FindFirstPendingIndex(const std::vector<MigrationMatch>& matches) {
  return std::ranges::find(matches, MigrationState::kPending, &MigrationMatch::state) -
         matches.begin();
}

Status MakeOrderError(const std::string& pending_id, const std::string& applied_id) {
  return MakeError(StatusCode::kPreconditionFailed,
                   "migration {} is pending, but the later {} is applied; give it a number "
                   "after the applied ones, or pass --allow-out-of-order",
                   pending_id, applied_id);
}

// A record without a file can be of another branch.
Status CheckHasNoLaterRecord(const std::string& pending_id, const MigrationRecords& other_records,
                             const MigrationTransaction& transaction) {
  const auto is_later = [&](const std::string& id, const std::string&) {
    return (other_records.contains(id) || !transaction.records.contains(id)) &&
           IsLaterMigrationId(id, pending_id);
  };
  ASSIGN_OR_RETURN(const auto records, ReadMigrationRecords(transaction.connection, is_later));
  return records.empty() ? Status() : MakeOrderError(pending_id, records.begin()->first);
}

Status CheckMigrationHistory(std::span<const DirectoryMigration> migrations,
                             bool allows_out_of_order, const std::vector<MigrationMatch>& matches) {
  const size_t pending_index = FindFirstPendingIndex(matches);
  for (size_t index = 0; index < migrations.size(); ++index) {
    const auto& [state, recorded_id] = matches[index];
    const std::string& id = migrations[index].id;
    if (state == MigrationState::kEdited) {
      return MakeError(StatusCode::kAlreadyExists,
                       "migration {0} was applied with other SQL; restore its file and add a new "
                       "migration, or accept the edit without running it with --mark-applied {0}",
                       id);
    }
    if (state == MigrationState::kRenamed) {
      return MakeError(StatusCode::kAlreadyExists,
                       "the SQL of migration {0} was applied as {1}; accept the new name with "
                       "--mark-applied {0}, or add a comment to its file to run it again",
                       id, recorded_id);
    }
    if (state == MigrationState::kApplied && index > pending_index && !allows_out_of_order) {
      return MakeOrderError(migrations[pending_index].id, id);
    }
  }
  return {};
}

// Returns the name of an entry of sqlite_schema that satisfies `condition`, or an empty string.
Result<std::string> FindSchemaEntry(Connection& connection, std::string_view condition) {
  std::string name;
  RETURN_IF_ERROR(RunStatements(
      connection, fmt::format("SELECT name FROM main.sqlite_schema WHERE {} LIMIT 1", condition),
      [&](sqlite3_stmt* row) {
        name = reinterpret_cast<const char*>(sqlite3_column_text(row, 0));
      }));
  return name;
}

// The migrations that another tool applied before the import would run a second time.
Status CheckHasNoOtherHistory(Connection& connection) {
  ASSIGN_OR_RETURN(const std::string table_name,
                   FindSchemaEntry(connection, kHistoryTableCondition));
  std::string evidence = "table " + table_name;
  if (table_name.empty()) {
    int version = 0;
    RETURN_IF_ERROR(RunStatements(connection, "PRAGMA main.user_version", [&](sqlite3_stmt* row) {
      version = sqlite3_column_int(row, 0);
    }));
    ASSIGN_OR_RETURN(const std::string entry_name,
                     FindSchemaEntry(connection, kUserEntryCondition));
    if (version == 0 || entry_name.empty()) return {};
    evidence = fmt::format("user_version {}", version);
  }
  return MakeError(StatusCode::kPreconditionFailed,
                   "{} shows that another tool has migrated the database; name the last "
                   "migration that it has with --baseline ID. If it has none of this directory, "
                   "add an empty first migration, and name that",
                   evidence);
}

}  // namespace

MigrationReport CompareMigrations(std::span<const DirectoryMigration> migrations,
                                  const MigrationRecords& records) {
  MigrationRecords other_records = records;
  const std::vector<MigrationMatch> matches = MatchMigrationRecords(migrations, other_records);
  MigrationReport report;
  for (size_t index = 0; index < migrations.size(); ++index) {
    std::vector<std::string>* ids = &report.changed_ids;
    if (matches[index].state == MigrationState::kApplied) ids = &report.applied_ids;
    if (matches[index].state == MigrationState::kPending) ids = &report.pending_ids;
    ids->push_back(migrations[index].id);
  }
  for (const auto& [id, sql_hash] : other_records) report.other_ids.push_back(id);
  return report;
}

Result<StepOutcome> ApplyNextMigration(std::span<const DirectoryMigration> migrations,
                                       bool allows_out_of_order,
                                       const MigrationTransaction& transaction) {
  MigrationRecords other_records = transaction.records;
  const std::vector<MigrationMatch> matches = MatchMigrationRecords(migrations, other_records);
  RETURN_IF_ERROR(CheckMigrationHistory(migrations, allows_out_of_order, matches));
  const size_t index = FindFirstPendingIndex(matches);
  if (index == migrations.size()) return StepOutcome::kSkipped;
  if (std::ranges::count(matches, MigrationState::kApplied, &MigrationMatch::state) == 0) {
    RETURN_IF_ERROR(CheckHasNoOtherHistory(transaction.connection));
  }
  RETURN_IF_ERROR(CheckIsNotAppliedExternally(
      transaction.connection, migrations,
      [&](size_t other_index) { return matches[other_index].state == MigrationState::kPending; }));
  for (size_t later_index = index; later_index < migrations.size(); ++later_index) {
    if (matches[later_index].state != MigrationState::kPending) continue;
    RETURN_IF_ERROR(migrations[later_index].ambiguity);
  }
  const DirectoryMigration& migration = migrations[index];
  if (!allows_out_of_order) {
    RETURN_IF_ERROR(CheckHasNoLaterRecord(migration.id, other_records, transaction));
  }
  Status status = HasStatement(migration.sql)
                      ? transaction.RunSql(migration.sql, migration.is_drizzle)
                      : Status();
  if (status.ok()) status = AddToDrizzleHistory(migration, transaction);
  if (status.ok()) status = transaction.RecordId(migration.id, migration.sql_hashes.front());
  if (!status.ok()) return status.AddContext("migration " + migration.id);
  return index + 1 == migrations.size() ? StepOutcome::kDone : StepOutcome::kHasNextStep;
}

Result<StepOutcome> MarkMigrationsApplied(std::span<const DirectoryMigration> migrations,
                                          size_t first_index, size_t last_index,
                                          const MigrationTransaction& transaction) {
  Connection& connection = transaction.connection;
  ASSIGN_OR_RETURN(const std::string entry_name, FindSchemaEntry(connection, kUserEntryCondition));
  if (entry_name.empty()) {
    transaction.context.report_warning(connection.GetDatabase().GetName(),
                                       "the database is empty, and is not marked");
    return StepOutcome::kSkipped;
  }
  const std::vector<MigrationMatch> matches = MatchMigrations(migrations, transaction.records);
  if (const size_t index = FindFirstPendingIndex(matches); index < first_index) {
    return MakeError(StatusCode::kPreconditionFailed,
                     "the earlier migration {} is pending; apply or mark it first, or mark all "
                     "earlier ones too with --baseline {}",
                     migrations[index].id, migrations[last_index].id);
  }
  StepOutcome outcome = StepOutcome::kSkipped;
  for (size_t index = first_index; index <= last_index; ++index) {
    if (matches[index].state == MigrationState::kApplied) continue;
    RETURN_IF_ERROR(
        transaction.RecordId(migrations[index].id, migrations[index].sql_hashes.front()));
    outcome = StepOutcome::kDone;
  }
  return outcome;
}

}  // namespace coldpage
