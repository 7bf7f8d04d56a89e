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

ForeignKeySetting ApplyForeignKeysPragma(ForeignKeySetting setting, bool value) {
  using enum ForeignKeySetting;
  if (!value) return kOff;
  return setting == kOff ? kOnExceptRebuilds : kOn;
}

}  // namespace

void ForeignKeyPolicy::SetStreamSetting(sqlite3* connection, ForeignKeySetting setting) {
  stream_setting_ = setting;
  transaction_setting_ = ForeignKeySetting::kOn;
  SetEnforcement(connection, IsEnforced());
}

void ForeignKeyPolicy::BeginStatement(sqlite3* connection, const StatementActions& actions) const {
  const bool is_rebuild_step =
      actions.drops_table || (actions.alters_table && UsesLegacyAlterTable(connection));
  SetEnforcement(connection, IsEnforced(is_rebuild_step));
}

void ForeignKeyPolicy::EndStatement(sqlite3* connection, const StatementActions& actions) {
  const bool is_in_transaction =
      !is_transaction_implicit_ && sqlite3_get_autocommit(connection) == 0;
  if (!is_in_transaction) transaction_setting_ = ForeignKeySetting::kOn;
  if (actions.foreign_keys_value.has_value()) {
    ForeignKeySetting& setting = is_in_transaction ? transaction_setting_ : stream_setting_;
    setting = ApplyForeignKeysPragma(setting, *actions.foreign_keys_value);
  }
  SetEnforcement(connection, IsEnforced());
}

bool ForeignKeyPolicy::IsEnforced(bool is_rebuild_step) const {
  using enum ForeignKeySetting;
  if (is_rebuild_step) return stream_setting_ == kOn && transaction_setting_ == kOn;
  if (stream_setting_ == kOff || transaction_setting_ == kOff) return false;
  return stream_setting_ != kDefault || is_on_by_default_;
}

}  // namespace coldpage
