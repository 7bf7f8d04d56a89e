#include "server/query/push_records.h"

#include <algorithm>

#include "db/engine/exclusive_write.h"
#include "db/manifest/retention.h"
#include "execution/table_queries.h"
#include "vfs/connection.h"

namespace coldpage {
namespace {

// SQLite repeats a BEGIN IMMEDIATE whose version was replaced while it waited for ownership.
constexpr int kPushRecordBusyTimeoutMilliseconds = 5000;

PushPosition GetPushPosition(const PushRecord& record) {
  return {record.pull_generation(), record.change_id()};
}

Status RunPushRecordSql(sqlite3* connection, const std::string& sql) {
  return QueryFirstColumn(connection, sql).status();
}

// Another definition, or an index, could run the tenant's expressions.
Status CheckPushTableDefinition(sqlite3* connection) {
  const std::string sql = FormatSql(
      "SELECT name FROM main.sqlite_schema WHERE tbl_name = 'turso_sync_last_change_id' COLLATE "
      "NOCASE AND type <> 'trigger' AND sql <> replace(%Q, 'IF NOT EXISTS ', '')",
      kCreatePushTableSql);
  ASSIGN_OR_RETURN(const auto names, QueryFirstColumn(connection, sql));
  if (names.empty()) return {};
  return MakeError(StatusCode::kUnsupported, "the client has not created {:?}; drop it",
                   names.front());
}

}  // namespace

bool HasUnmergedPushRecords(const Manifest& manifest) {
  return !manifest.push_records().empty() && manifest.push_lineage_id() != manifest.lineage_id();
}

std::optional<PushPosition> FindPushRecord(const Manifest& manifest, std::string_view client_id) {
  for (const PushRecord& record : manifest.push_records()) {
    if (record.client_id() == client_id) return GetPushPosition(record);
  }
  return std::nullopt;
}

void SetPushRecord(const std::string& client_id, const PushPosition& position, Manifest& manifest) {
  auto& records = *manifest.mutable_push_records();
  EraseIf(records, [&](const PushRecord& record) { return record.client_id() == client_id; });
  PushRecord& added = *records.Add();
  added.set_client_id(client_id);
  added.set_pull_generation(position.pull_generation);
  added.set_change_id(position.change_id);
  int dropped_count = records.size();
  for (size_t byte_count = 0; dropped_count > 0; --dropped_count) {
    byte_count += records[dropped_count - 1].ByteSizeLong();
    if (byte_count > kMaxPushRecordBytes) break;
  }
  records.DeleteSubrange(0, dropped_count);
}

void MarkPushRecordsMerged(Manifest& manifest) {
  manifest.set_push_lineage_id(manifest.lineage_id());
}

Result<std::optional<PushPosition>> ReadPushPosition(sqlite3* connection,
                                                     const std::string& client_id) {
  std::optional<PushPosition> position;
  const std::string sql = FormatSql(
      "SELECT pull_gen, change_id FROM main.turso_sync_last_change_id WHERE client_id = %Q",
      client_id.c_str());
  RETURN_IF_ERROR(VisitQueryRows(connection, sql, [&](sqlite3_stmt* row) {
    position = {sqlite3_column_int64(row, 0), sqlite3_column_int64(row, 1)};
    return Status();
  }));
  return position;
}

Status MergePushRecords(sqlite3* connection, const Manifest& manifest) {
  if (!HasUnmergedPushRecords(manifest)) return {};
  for (const PushRecord& record : manifest.push_records()) {
    ASSIGN_OR_RETURN(const auto stored, ReadPushPosition(connection, record.client_id()));
    const PushPosition position =
        std::max(stored.value_or(PushPosition()), GetPushPosition(record));
    // It also replaces an equal row, since only a commit that changes a page writes the manifest.
    RETURN_IF_ERROR(RunPushRecordSql(
        connection, FormatSql("REPLACE INTO main.turso_sync_last_change_id(client_id, pull_gen, "
                              "change_id) VALUES (%Q, %lld, %lld)",
                              record.client_id().c_str(), sqlite3_int64{position.pull_generation},
                              sqlite3_int64{position.change_id})));
  }
  return {};
}

Status CommitPushRecords(Engine& engine, DatabaseHandle& database) {
  // A pull runs on any node, and a connection would leave the database to a live owner.
  RETURN_IF_ERROR(RunExclusiveWrite(database, false, CheckIsLive, [&](WriteAccess& access) {
    return access.queue->IsOwner() ? Status() : PublishTakeover(database, *access.queue);
  }));
  ASSIGN_OR_RETURN(const auto connection, Connection::Open(engine, database.GetName()));
  sqlite3* const handle = connection->GetHandle();
  sqlite3_busy_timeout(handle, kPushRecordBusyTimeoutMilliseconds);
  // This connection has no sandbox, so it must run none of the tenant's SQL.
  sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
  sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_VIEW, 0, nullptr);
  sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_FKEY, 0, nullptr);
  const auto run_transaction = [&]() -> Status {
    RETURN_IF_ERROR(RunPushRecordSql(handle, "BEGIN IMMEDIATE"));
    const ManifestPointer base = database.GetReader().GetTracker().GetLatest();
    if (!HasUnmergedPushRecords(base->manifest)) return {};
    RETURN_IF_ERROR(RunPushRecordSql(handle, kCreatePushTableSql));
    RETURN_IF_ERROR(CheckPushTableDefinition(handle));
    RETURN_IF_ERROR(MergePushRecords(handle, base->manifest));
    return RunPushRecordSql(handle, "COMMIT");
  };
  const BoundStatement statement{.sql = "BEGIN IMMEDIATE"};
  const ManifestEdit edit_manifest = MarkPushRecordsMerged;
  const RequestOptions options{.statements = {&statement, 1},
                               .writer = {.edit_manifest = &edit_manifest}};
  Status status = connection->BeginRequest(options);
  if (status.ok()) status = run_transaction();
  if (status.code() == StatusCode::kIoError) {
    const Status cause = connection->TakeVfsError();
    status = cause.ok() ? Status(StatusCode::kInvalidArgument, status.message()) : cause;
  }
  if (sqlite3_get_autocommit(handle) == 0) std::ignore = RunPushRecordSql(handle, "ROLLBACK");
  RETURN_IF_ERROR(connection->EndRequest());
  return status;
}

}  // namespace coldpage
