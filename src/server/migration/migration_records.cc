#include "server/migration/migration_records.h"

#include "server/migration/script.h"
#include "vfs/migration_log.h"

namespace coldpage {
namespace {

constexpr uint64_t kMaxMigrationRecordBytes = 8 * kMiB;
constexpr uint64_t kMigrationRecordOverheadBytes = 128;  // Of a node of the map.

}  // namespace

Result<MigrationRecords> ReadMigrationRecords(Connection& connection,
                                              const MigrationRecordFilter& filter) {
  MigrationRecords records;
  uint64_t byte_count = 0;
  const auto add_record = [&](const std::string& id, const std::string& sql_hash) {
    if (byte_count > kMaxMigrationRecordBytes || records.contains(id)) return;
    if (filter && !filter(id, sql_hash)) return;
    byte_count += kMigrationRecordOverheadBytes + id.size() + sql_hash.size();
    records.emplace(id, sql_hash);
  };
  if (VisitMigrationRecords(connection.GetHandle(), add_record) != SQLITE_OK) {
    return GetConnectionError(connection);
  }
  if (byte_count <= kMaxMigrationRecordBytes) return records;
  return MakeError(StatusCode::kLimitExceeded,
                   "the records of table _coldpage_migrations exceed {} bytes; query that table to "
                   "see them",
                   kMaxMigrationRecordBytes);
}

}  // namespace coldpage
