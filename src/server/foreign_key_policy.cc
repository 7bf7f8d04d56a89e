#include "server/foreign_key_policy.h"

namespace coldpage {
namespace {

void SetEnforcement(sqlite3* connection, bool is_enforced) {
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_FKEY, is_enforced ? 1 : 0, nullptr);
}

bool UsesLegacyAlterTable(sqlite3* connection) {
  int is_enabled = 0;
  sqlite3_db_config(connection, SQLITE_DBCONFIG_LEGACY_ALTER_TABLE, -1, &is_enabled);
  return is_enabled != 0;
}

}  // namespace

void ForeignKeyPolicy::SetStreamSetting(sqlite3* connection, std::optional<bool> setting) {
  stream_setting_ = setting;
  is_off_in_transaction_ = false;
  SetEnforcement(connection, IsEnforced());
}

void ForeignKeyPolicy::BeginStatement(sqlite3* connection, const StatementActions& actions) const {
  const bool is_rebuild_step =
      actions.drops_table || (actions.alters_table && UsesLegacyAlterTable(connection));
  SetEnforcement(connection, IsEnforced() && (stream_setting_.has_value() || !is_rebuild_step));
}

void ForeignKeyPolicy::EndStatement(sqlite3* connection, const StatementActions& actions) {
  if (sqlite3_get_autocommit(connection) != 0) {
    is_off_in_transaction_ = false;
    if (const std::optional<bool> value = actions.foreign_keys_value) {
      const bool restores_default = *value && default_setting_ && !IsEnforced();
      stream_setting_ = restores_default ? std::nullopt : value;
    }
  } else if (!actions.foreign_keys_value.value_or(true)) {
    is_off_in_transaction_ = true;
  }
  SetEnforcement(connection, IsEnforced());
}

bool ForeignKeyPolicy::IsEnforced() const {
  return stream_setting_.value_or(default_setting_) && !is_off_in_transaction_;
}

}  // namespace coldpage
