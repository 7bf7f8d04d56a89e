#include "vfs/checks/schema_cookie_guard.h"

#include "btree/sqlite_coding.h"

namespace coldpage {
namespace {

bool IsResettingDatabase(sqlite3* connection) {
  int is_enabled = 0;
  sqlite3_db_config(connection, SQLITE_DBCONFIG_RESET_DATABASE, -1, &is_enabled);
  return is_enabled != 0;
}

}  // namespace

Result<uint32_t> UpdateSchemaCookie(SchemaCache& schemas, const DatabaseVersion& base,
                                    sqlite3* connection, WriteBuffer& changes) {
  if (base.snapshot->GetPageCount() == 0 || changes.GetPageCount() == 0) return 0U;
  const std::unique_ptr<PageSource> base_pages = CreatePageSource(base.snapshot, {});
  ASSIGN_OR_RETURN(const DatabaseHeader base_header, ReadDatabaseHeader(*base_pages));
  ASSIGN_OR_RETURN(const DatabaseHeader new_header, ReadDatabaseHeader(changes));
  const auto increase = static_cast<int32_t>(new_header.schema_cookie - base_header.schema_cookie);
  if (increase > 0) return 0U;
  if (increase == 0) {
    ASSIGN_OR_RETURN(const bool has_changed, schemas.HasSchemaChanged(base, changes));
    if (!has_changed) return 0U;
  } else if (!IsResettingDatabase(connection)) {
    return MakeError(StatusCode::kUnsupported,
                     "the commit would lower schema_version from {} to {}, and other connections "
                     "could then use an outdated schema; store an application's version number "
                     "with PRAGMA user_version",
                     base_header.schema_cookie, new_header.schema_cookie);
  }
  const uint32_t raised_cookie = base_header.schema_cookie + 1;
  std::string field(sizeof(raised_cookie), '\0');
  StoreBigEndian32(field.data(), raised_cookie);
  RETURN_IF_ERROR(changes.Write(kSchemaCookieOffset, field));
  return raised_cookie - new_header.schema_cookie;
}

}  // namespace coldpage
