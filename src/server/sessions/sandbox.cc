#include "server/sessions/sandbox.h"

#include <algorithm>
#include <initializer_list>

#include "execution/foreign_key_policy.h"
#include "server/admission/limits.h"
#include "server/sessions/baton.h"
#include "sql/tokenizer.h"
#include "util/exceptions.h"
#include "vfs/checks/pragma_filter.h"

namespace coldpage {
namespace {

using SqlNames = std::initializer_list<const char*>;

// Pragmas whose argument leaves nothing on the connection.
constexpr SqlNames kStatelessPragmas = {
    "application_id", "foreign_key_check", "foreign_key_list", "incremental_vacuum",
    "index_info",     "index_list",        "index_xinfo",      "integrity_check",
    "optimize",       "quick_check",       "table_info",       "table_list",
    "table_xinfo",    "user_version",      "wal_checkpoint"};

// Settings of one connection.
constexpr SqlNames kSessionPragmas = {"analysis_limit",
                                      "auto_vacuum",
                                      "automatic_index",
                                      "cache_size",

                                      "case_sensitive_like",
                                      "cell_size_check",
                                      "count_changes",
                                      "defer_foreign_keys",
                                      "encoding",
                                      "full_column_names",
                                      "ignore_check_constraints",
                                      "journal_mode",
                                      "legacy_alter_table",
                                      "max_page_count",
                                      "page_size",
                                      "query_only",
                                      "recursive_triggers",
                                      "reverse_unordered_selects",
                                      "secure_delete",
                                      "short_column_names"};

// The session pragmas that change what a constraint or an index computes, so that a commit can
// violate the schema for other connections.
constexpr SqlNames kConstraintPragmas = {"case_sensitive_like", "ignore_check_constraints"};

// Tuning of local files and locks. Applications set these at start-up, so they succeed and do
// nothing. cache_spill and temp_store could keep a whole database in memory.
constexpr SqlNames kIgnoredPragmas = {
    "busy_timeout", "cache_spill",    "checkpoint_fullfsync", "fullfsync",   "journal_size_limit",
    "locking_mode", "mmap_size",      "read_uncommitted",     "synchronous", "temp_store",
    "threads",      "trusted_schema", "wal_autocheckpoint"};

// Pragmas that are allowed only without an argument.
constexpr SqlNames kReadOnlyPragmas = {"collation_list", "compile_options", "data_version",
                                       "database_list",  "freelist_count",  "function_list",
                                       "module_list",    "page_count",      "pragma_list",
                                       "schema_version", "shrink_memory",   "writable_schema"};

constexpr SqlNames kDeniedFunctions = {"load_extension", "fts3_tokenizer"};

bool ContainsName(SqlNames names, const char* name) {
  return std::any_of(names.begin(), names.end(),
                     [&](const char* listed) { return sqlite3_stricmp(listed, name) == 0; });
}

bool IsTemporarySchema(const char* schema_name) {
  return schema_name != nullptr && sqlite3_stricmp(schema_name, "temp") == 0;
}

// SQLite keeps a database's journal mode from its first change to the end of the transaction. In an
// empty database, BEGIN IMMEDIATE already writes the first page.
bool HasOpenJournal(sqlite3* connection, const char* schema_name) {
  sqlite3_file* journal = nullptr;
  sqlite3_file_control(connection, schema_name, SQLITE_FCNTL_JOURNAL_POINTER,
                       static_cast<void*>(&journal));
  return sqlite3_txn_state(connection, schema_name) == SQLITE_TXN_WRITE && journal != nullptr &&
         journal->pMethods != nullptr;
}

// Returns zero after an error.
int64_t QueryIntegerPragma(sqlite3* connection, const std::string& sql) {
  int64_t value = 0;
  const auto read_row = [](void* output, int, char** texts, char**) {
    if (texts[0] == nullptr) return SQLITE_NOMEM;
    *static_cast<int64_t*>(output) = std::strtoll(texts[0], nullptr, 10);
    return SQLITE_OK;
  };
  sqlite3_exec(connection, sql.c_str(), read_row, &value, nullptr);
  return value;
}

}  // namespace

Status Sandbox::Install(sqlite3* connection) {
  connection_ = connection;
  sqlite3_limit(connection, SQLITE_LIMIT_LENGTH, kMaxResultBytes);
  sqlite3_limit(connection, SQLITE_LIMIT_WORKER_THREADS, 0);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_DEFENSIVE, 1, nullptr);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER, 0, nullptr);
  sqlite3_db_config(connection, SQLITE_DBCONFIG_ENABLE_LOAD_EXTENSION, 0, nullptr);

  // SQLite does not authorize the expressions that it reads from a schema, such as a CHECK that
  // ALTER TABLE added to a temporary table. So the denied functions are also replaced.
  const auto deny_call = [](sqlite3_context* context, int, sqlite3_value**) {
    sqlite3_result_error_code(context, SQLITE_AUTH);
  };
  for (const char* name : kDeniedFunctions) {
    for (const int argument_count : {1, 2}) {
      if (sqlite3_create_function(connection, name, argument_count, SQLITE_UTF8, nullptr, deny_call,
                                  nullptr, nullptr) != SQLITE_OK) {
        return MakeError(StatusCode::kInternal, "replace function {}: {}", name,
                         sqlite3_errmsg(connection));
      }
    }
  }
  const auto authorize = [](void* self, int action, const char* first, const char* second,
                            const char* schema_name, const char* trigger_name) {
    return static_cast<Sandbox*>(self)->Authorize(action, first, second, schema_name, trigger_name);
  };
  // The virtual table sqlite_stmt would show the cached statements of earlier streams.
  if (sqlite3_create_module(connection, "sqlite_stmt", nullptr, nullptr) != SQLITE_OK ||
      sqlite3_set_authorizer(connection, authorize, this) != SQLITE_OK) {
    return MakeError(StatusCode::kInternal, "install sandbox: {}", sqlite3_errmsg(connection));
  }
  return {};
}

void Sandbox::LimitCacheSizes(sqlite3* connection, int64_t max_bytes) {
  for (const std::string& schema_name : resized_schema_names_) {
    const std::string prefix = fmt::format("PRAGMA {}.", QuoteIdentifier(schema_name));
    const int64_t size = QueryIntegerPragma(connection, prefix + "cache_size");
    const int64_t byte_count =
        size < 0 ? -size * 1024 : size * QueryIntegerPragma(connection, prefix + "page_size");
    if (byte_count > max_bytes) {
      QueryIntegerPragma(connection, fmt::format("{}cache_size = {}", prefix, -max_bytes / 1024));
    }
  }
  resized_schema_names_.clear();
}

// Unlike the pragma, its file control loads no schema.
void Sandbox::SetJournalModeIndex(size_t index) {
  if (index == 0 && journal_mode_index_ == 0) return;
  journal_mode_index_ = index;
  const char* arguments[] = {nullptr, "journal_mode", kJournalModes[index].name};
  sqlite3_file_control(connection_, "main", SQLITE_FCNTL_PRAGMA, static_cast<void*>(arguments));
  sqlite3_free(const_cast<char*>(arguments[0]));
}

int Sandbox::ResetSchemas() {
  is_resetting_schemas_ = true;
  const int result_code =
      sqlite3_exec(connection_, "PRAGMA writable_schema = RESET", nullptr, nullptr, nullptr);
  is_resetting_schemas_ = false;
  return result_code;
}

int Sandbox::Deny(std::string reason) {
  denial_reason_ = std::move(reason);
  return SQLITE_DENY;
}

int Sandbox::Authorize(int action, const char* first, const char* second, const char* schema_name,
                       const char* trigger_name) {
  // An exception would unwind SQLite's parser, which then leaks and keeps its mutex.
  int result_code = SQLITE_DENY;
  LogExceptions(
      [&] { result_code = AuthorizeAction(action, first, second, schema_name, trigger_name); });
  return result_code;
}

int Sandbox::AuthorizeAction(int action, const char* first, const char* second,
                             const char* schema_name, const char* trigger_name) {
  actions_.RecordAction(action, first, second, trigger_name);
  if (DiscardsDeferredViolations(connection_, action, first, second)) return SQLITE_IGNORE;
  switch (action) {
    case SQLITE_ATTACH:
      if (is_stepping_ && first != nullptr && *first == '\0') return SQLITE_OK;
      return Deny("ATTACH and VACUUM INTO are not allowed on a node");
    case SQLITE_PRAGMA:
      has_session_state_ |= IsTemporarySchema(schema_name);  // Such as temp.user_version.
      // Two values of data_version are comparable only on one connection. FTS5 reads it while
      // stepping too, but names the schema, which the table pragma_data_version does not.
      has_session_state_ |=
          ContainsName({"data_version"}, first) && (!is_stepping_ || schema_name == nullptr);
      if (second != nullptr && ContainsName({"cache_size"}, first)) {
        resized_schema_names_.insert(schema_name != nullptr ? schema_name : "main");
      }
      if (second != nullptr && !ignores_settings_ && ContainsName({"journal_mode"}, first) &&
          !IsTemporarySchema(schema_name)) {
        return AuthorizeJournalMode(second);
      }
      return AuthorizePragma(first, second);
    case SQLITE_ANALYZE:  // A query of the table pragma_optimize runs it too.
      if (has_sql_limits_) return Deny("the token does not allow ANALYZE");
      has_prepared_analyze_ = true;
      return SQLITE_OK;
    case SQLITE_FUNCTION:
      if (!ContainsName(kDeniedFunctions, second)) return SQLITE_OK;
      return Deny(fmt::format("function {} is not allowed on a node", second));
    case SQLITE_INSERT:  // Every temporary object is a row of the temporary schema table.
      has_session_state_ |= IsTemporarySchema(schema_name);
      may_have_changed_fts5_config_ |= is_stepping_ && std::string_view(first).ends_with("_config");
      return SQLITE_OK;
    default:
      return SQLITE_OK;
  }
}

int Sandbox::AuthorizeJournalMode(const char* argument) {
  // The VFS would report an emulated mode as set.
  if (HasOpenJournal(connection_, "main")) return SQLITE_IGNORE;
  if (const JournalMode* const mode = FindJournalMode(argument)) {
    journal_mode_index_ = mode - kJournalModes;
    has_session_state_ |= !IsPortableJournalMode(journal_mode_index_);
  }
  return SQLITE_OK;
}

int Sandbox::AuthorizePragma(const char* name, const char* argument) {
  if (is_resetting_schemas_ || ContainsName(kStatelessPragmas, name)) return SQLITE_OK;
  if (has_sql_limits_ && argument != nullptr && ContainsName(kConstraintPragmas, name)) {
    return Deny(fmt::format("the token does not allow a change of PRAGMA {}", name));
  }
  const bool is_portable = ContainsName({"foreign_keys"}, name);  // See PortableStreamState.
  if (is_portable || ContainsName(kSessionPragmas, name)) {
    if (argument == nullptr) return SQLITE_OK;
    actions_.changes_setting = true;
    if (ignores_settings_) return SQLITE_IGNORE;
    has_session_state_ |= !is_portable;
    return SQLITE_OK;
  }
  if (ContainsName(kIgnoredPragmas, name)) return argument == nullptr ? SQLITE_OK : SQLITE_IGNORE;
  if (argument == nullptr && ContainsName(kReadOnlyPragmas, name)) return SQLITE_OK;
  const bool writes_schema = sqlite3_stricmp(name, "writable_schema") == 0;
  return Deny(fmt::format(
      "PRAGMA {:.64} is not allowed on a node{}", name,
      writes_schema ? "; load such a script with the sqlite3 shell, and import that file" : ""));
}

}  // namespace coldpage
