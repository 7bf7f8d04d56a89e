#include "vfs/sql_functions.h"

#include <nlohmann/json.hpp>

#include "db/manifest/version_selector.h"
#include "vfs/database_file.h"
#include "vfs/files/last_error.h"

namespace coldpage {
namespace {

using SqlFunction = void (*)(sqlite3_context*, int, sqlite3_value**);

void SetTextResult(sqlite3_context* context, const std::string& text) {
  sqlite3_result_text(context, text.data(), static_cast<int>(text.size()), SQLITE_TRANSIENT);
}

// Sets an error and returns null unless the optional argument names a Coldpage database.
TransactionManager* FindSession(sqlite3_context* context, int argument_count,
                                sqlite3_value** arguments) {
  const char* schema_name = argument_count == 0
                                ? "main"
                                : reinterpret_cast<const char*>(sqlite3_value_text(arguments[0]));
  sqlite3* const connection = sqlite3_context_db_handle(context);
  DatabaseFile* file = FindDatabaseFile(connection, schema_name);
  if (file != nullptr && file->IsInherited()) {
    sqlite3_file_control(connection, schema_name, SQLITE_FCNTL_LOCKSTATE, nullptr);  // Reopens it.
    file = FindDatabaseFile(connection, schema_name);
  }
  if (file != nullptr && !file->IsInherited()) return &file->GetSession();
  const std::string message = file != nullptr
                                  ? GetLastError().message()
                                  : fmt::format("schema {} is not a Coldpage database",
                                                schema_name == nullptr ? "main" : schema_name);
  sqlite3_result_error(context, message.c_str(), -1);
  return nullptr;
}

// As FindSession. The session's version number is then final.
TransactionManager* FindVersionedSession(sqlite3_context* context, int argument_count,
                                         sqlite3_value** arguments) {
  TransactionManager* session = FindSession(context, argument_count, arguments);
  if (session != nullptr) session->WaitForVersionNumber();
  return session;
}

void ReturnVersion(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  if (const TransactionManager* session =
          FindVersionedSession(context, argument_count, arguments)) {
    sqlite3_result_int64(context, static_cast<sqlite3_int64>(session->GetVersionNumber()));
  }
}

void ReturnVersionTime(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  const TransactionManager* session = FindVersionedSession(context, argument_count, arguments);
  if (session != nullptr && session->GetVersionNumber() != 0) {
    SetTextResult(context, FormatWallTime(session->GetVersionTime()));
  }
}

void ReturnStats(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  TransactionManager* session = FindSession(context, argument_count, arguments);
  if (session == nullptr) return;
  const FetchStats fetch = session->GetEngine().GetScheduler().GetStats();
  const EngineStats engine = session->GetEngine().GetStats();
  const nlohmann::ordered_json stats = {
      {"request_count", fetch.request_count},
      {"put_count", fetch.put_count},
      {"retry_count", fetch.retry_count},
      {"received_bytes", fetch.received_bytes},
      {"sent_bytes", fetch.sent_bytes},
      {"validated_read_count", engine.validated_read_count},
      {"lease_read_count", engine.lease_read_count},
      {"saved_commit_count", engine.saved_commit_count},
      {"refused_commit_count", engine.refused_commit_count},
      {"unknown_commit_count", engine.unknown_commit_count},
      {"cache_memory_bytes", session->GetEngine().GetCache().GetStats().memory_bytes},
  };
  SetTextResult(context, stats.dump());
}

void ReturnLastError(sqlite3_context* context, int /*argument_count*/,
                     sqlite3_value** /*arguments*/) {
  if (!GetLastError().ok()) SetTextResult(context, GetLastError().ToString());
}

void RegisterFunction(sqlite3* connection, const char* name, int max_argument_count,
                      SqlFunction function) {
  for (int argument_count = 0; argument_count <= max_argument_count; ++argument_count) {
    sqlite3_create_function(connection, name, argument_count, SQLITE_UTF8 | SQLITE_DIRECTONLY,
                            nullptr, function, nullptr, nullptr);
  }
}

}  // namespace

void RegisterVersionFunction(sqlite3* connection) {
  RegisterFunction(connection, "coldpage_version", 1, ReturnVersion);
  RegisterFunction(connection, "coldpage_version_time", 1, ReturnVersionTime);
}

void RegisterProcessFunctions(sqlite3* connection) {
  RegisterFunction(connection, "coldpage_stats", 1, ReturnStats);
  RegisterFunction(connection, "coldpage_last_error", 0, ReturnLastError);
}

}  // namespace coldpage
