#include "server/query/push_records.h"

#include "btree/writable_page_source.h"
#include "execution/table_queries.h"

namespace coldpage {
namespace {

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

Status RaisePushTableRows(sqlite3* connection, const PushRecords& records) {
  RETURN_IF_ERROR(RunPushRecordSql(connection, "PRAGMA journal_mode = MEMORY"));
  RETURN_IF_ERROR(RunPushRecordSql(connection, "BEGIN"));
  RETURN_IF_ERROR(RunPushRecordSql(connection, kCreatePushTableSql));
  RETURN_IF_ERROR(CheckPushTableDefinition(connection));
  for (const PushRecord& record : records) {
    ASSIGN_OR_RETURN(const auto stored, ReadPushPosition(connection, record.client_id()));
    if (stored >= GetPushPosition(record)) continue;
    RETURN_IF_ERROR(RunPushRecordSql(
        connection, FormatSql("REPLACE INTO main.turso_sync_last_change_id(client_id, pull_gen, "
                              "change_id) VALUES (%Q, %lld, %lld)",
                              record.client_id().c_str(), sqlite3_int64{record.pull_generation()},
                              sqlite3_int64{record.change_id()})));
  }
  return RunPushRecordSql(connection, "COMMIT");
}

}  // namespace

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

Status MergePushRecords(const PushRecords& records, WritablePageSource& pages) {
  const Result<SqliteHandle> connection = OpenWritableConnection(pages);
  RETURN_IF_ERROR(pages.GetReadError());
  RETURN_IF_ERROR(connection);
  sqlite3* const handle = connection->get();
  // This connection has no sandbox, so it must run none of the tenant's SQL.
  sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_TRIGGER, 0, nullptr);
  sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_VIEW, 0, nullptr);
  sqlite3_db_config(handle, SQLITE_DBCONFIG_ENABLE_FKEY, 0, nullptr);
  Status status = RaisePushTableRows(handle, records);
  RETURN_IF_ERROR(pages.GetReadError());
  if (status.code() != StatusCode::kIoError) return status;
  return {StatusCode::kInvalidArgument, status.message()};
}

}  // namespace coldpage
