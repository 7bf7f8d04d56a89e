#include "sqlite_guard/sqlite_guard.h"

#include <cstdarg>
#include <tuple>

#include "btree/page_source_connection.h"
#include "sql/cpu_limit.h"
#include "sqlite_guard/connection_resources.h"
#include "sqlite_guard/statement_watch.h"

namespace coldpage {
namespace {

using Routines = sqlite3_api_routines;

// These connections only compile SQL, also outside the memory account of a request. A view can
// expand exponentially.
constexpr int64_t kMaxPageSourceConnectionBytes = 256 * kMiB;

Routines original_routines;
Routines guarded_routines;

// A connection is itself a memory block. A statement can be in its lookaside buffer instead.
ConnectionResources* FindResources(sqlite3* connection) {
  return connection == nullptr ? nullptr : GetBlockHeader(connection)->owner;
}

ConnectionResources* FindResources(sqlite3_stmt* statement) {
  return FindResources(original_routines.db_handle(statement));
}

bool IsAbandoned(const ConnectionResources* resources) {
  return resources != nullptr && resources->IsAbandoned();
}

int GetAbandonmentCode(const ConnectionResources& resources) {
  if (resources.abandon_reason == AbandonReason::kStackNotCharged ||
      resources.abandon_reason == AbandonReason::kExtensionAllocationFailed) {
    return SQLITE_NOMEM;
  }
  if (resources.abandon_reason == AbandonReason::kNullDereference) return SQLITE_INTERNAL;
  return resources.abandon_reason == AbandonReason::kStackExhausted ? SQLITE_TOOBIG
                                                                    : SQLITE_INTERRUPT;
}

template <auto Routine>
int GetErrorCode(sqlite3* connection) {
  const ConnectionResources* const resources = FindResources(connection);
  return IsAbandoned(resources) ? GetAbandonmentCode(*resources)
                                : (original_routines.*Routine)(connection);
}

const char* GetErrorMessage(sqlite3* connection) {
  const ConnectionResources* const resources = FindResources(connection);
  if (!IsAbandoned(resources)) return original_routines.errmsg(connection);
  if (GetAbandonmentCode(*resources) == SQLITE_NOMEM) return sqlite3_errstr(SQLITE_NOMEM);
  if (GetAbandonmentCode(*resources) == SQLITE_INTERNAL) {
    return "SQLite dereferenced a null pointer; write the statement differently, and run PRAGMA "
           "integrity_check";
  }
  return resources->abandon_reason == AbandonReason::kStackExhausted
             ? "SQLite exceeded its stack limit: the statement, or a view, trigger or value that "
               "it uses, is nested too deeply"
             : "the statement was stopped";
}

// For a routine that takes linear time. On an abandoned connection it returns zero or null.
template <auto Routine, typename Value, typename Handle, typename... Arguments>
Value CallToCompletion(Handle* handle, Arguments... arguments) {
  ConnectionResources* const resources = FindResources(handle);
  if (IsAbandoned(resources)) return Value();
  const ScopedResourceOwner owner_scope(resources);
  return (original_routines.*Routine)(handle, arguments...);
}

template <auto Routine, typename... Arguments>
int CallWithJumpTarget(ConnectionResources& resources, Arguments... arguments) {
  AbandonableCall call(__builtin_frame_address(0));
  if (sigsetjmp(call.jump_buffer, 0) == 0) return (original_routines.*Routine)(arguments...);
  pthread_sigmask(SIG_SETMASK, &call.signal_mask, nullptr);
  resources.abandon_reason = call.reason;
  return GetAbandonmentCode(resources);
}

template <auto Routine, typename Handle, typename... Arguments>
int CallAbandonably(Handle* handle, Arguments... arguments) {
  ConnectionResources* const resources = FindResources(handle);
  if (IsAbandoned(resources)) return GetAbandonmentCode(*resources);
  const ScopedResourceOwner owner_scope(resources);
  // After a reentrant call, SQLite continues on the same connection.
  if (resources == nullptr || std::exchange(resources->is_in_abandonable_call, true)) {
    return (original_routines.*Routine)(handle, arguments...);
  }
  const int result_code = CallWithJumpTarget<Routine>(*resources, handle, arguments...);
  resources->is_in_abandonable_call = false;
  return result_code;
}

int OpenConnection(const char* name, sqlite3** connection, int flags, const char* vfs_name) {
  auto* const resources = new ConnectionResources;
  if (vfs_name != nullptr && std::string_view(vfs_name) == kPageSourceVfsName) {
    resources->max_memory_bytes = kMaxPageSourceConnectionBytes;
  }
  const ScopedResourceOwner owner_scope(resources);
  // A call that holds the connection's mutex could never be abandoned.
  const int result_code =
      original_routines.open_v2(name, connection, flags | SQLITE_OPEN_NOMUTEX, vfs_name);
  if (*connection == nullptr) {
    delete resources;
  } else {
    COLDPAGE_CHECK(FindResources(*connection) == resources);
  }
  return result_code;
}

template <auto Routine, typename... Arguments>
int PrepareStatement(sqlite3* connection, Arguments... arguments) {
  const int result_code = CallAbandonably<Routine>(connection, arguments...);
  sqlite3_stmt*& statement = *std::get<sqlite3_stmt**>(std::tuple(arguments...));
  ConnectionResources* const resources = FindResources(connection);
  if (IsAbandoned(resources)) statement = nullptr;
  if (resources == nullptr) return result_code;
  if (statement != nullptr) ++resources->handle_count;
  // This reverts PRAGMA threads. A sorter's threads would free the connection's blocks
  // concurrently.
  original_routines.limit(connection, SQLITE_LIMIT_WORKER_THREADS, 0);
  return result_code;
}

template <auto Routine, typename Handle>
int ReleaseHandle(Handle* handle) {
  ConnectionResources* const resources = FindResources(handle);
  const int result_code = CallToCompletion<Routine, int>(handle);
  if (resources != nullptr && --resources->handle_count == 0) delete resources;
  return result_code;
}

// Name resolution can call the authorizer at each level of a recursion that allocates nothing. Each
// page of the stack reserve could then be touched first by the authorizer, and never by SQLite.
int CallAuthorizer(void* context, int action, const char* first, const char* second,
                   const char* schema_name, const char* trigger_name) {
  PollSafePoint();
  const auto& resources = *static_cast<ConnectionResources*>(context);
  return resources.authorizer(resources.authorizer_context, action, first, second, schema_name,
                              trigger_name);
}

int SetAuthorizer(sqlite3* connection, ConnectionResources::Authorizer authorizer, void* context) {
  ConnectionResources* const resources = FindResources(connection);
  if (resources != nullptr && authorizer != nullptr) {
    resources->authorizer = std::exchange(authorizer, CallAuthorizer);
    resources->authorizer_context = std::exchange(context, resources);
  }
  return CallToCompletion<&Routines::set_authorizer, int>(connection, authorizer, context);
}

// A change of an option walks the connection's list of statements.
int ConfigureConnection(sqlite3* connection, int option, ...) {
  COLDPAGE_CHECK(option >= SQLITE_DBCONFIG_ENABLE_FKEY);  // Earlier options take other arguments.
  va_list arguments;
  va_start(arguments, option);
  const int value = va_arg(arguments, int);
  int* const new_value = va_arg(arguments, int*);
  va_end(arguments);
  return CallToCompletion<&Routines::db_config, int>(connection, option, value, new_value);
}

template <auto... Routine>
void GuardLinearRoutines() {
  ((guarded_routines.*Routine = CallToCompletion<Routine>), ...);
}

// The other routines in use allocate nothing, and access only fields of the handle itself.
void ReplaceRoutines() {
  guarded_routines = original_routines = *sqlite3_api;
  guarded_routines.open_v2 = OpenConnection;
  guarded_routines.prepare_v2 = PrepareStatement<&Routines::prepare_v2>;
  guarded_routines.prepare_v3 = PrepareStatement<&Routines::prepare_v3>;
  guarded_routines.step = CallAbandonably<&Routines::step>;
  guarded_routines.exec = CallAbandonably<&Routines::exec>;
  guarded_routines.table_column_metadata = CallAbandonably<&Routines::table_column_metadata>;
  guarded_routines.finalize = ReleaseHandle<&Routines::finalize>;
  guarded_routines.close_v2 = ReleaseHandle<&Routines::close_v2>;
  guarded_routines.errcode = GetErrorCode<&Routines::errcode>;
  guarded_routines.extended_errcode = GetErrorCode<&Routines::extended_errcode>;
  guarded_routines.errmsg = GetErrorMessage;
  GuardLinearRoutines<
      &Routines::bind_blob, &Routines::bind_blob64, &Routines::bind_double, &Routines::bind_int,
      &Routines::bind_int64, &Routines::bind_null, &Routines::bind_pointer, &Routines::bind_text,
      &Routines::bind_text64, &Routines::clear_bindings, &Routines::column_blob,
      &Routines::column_bytes, &Routines::column_database_name, &Routines::column_decltype,
      &Routines::column_origin_name, &Routines::column_name, &Routines::column_text,
      &Routines::create_collation, &Routines::create_function, &Routines::create_module,
      &Routines::create_window_function, &Routines::db_release_memory, &Routines::expanded_sql,
      &Routines::file_control, &Routines::next_stmt, &Routines::reset, &Routines::txn_state>();
  guarded_routines.db_config = ConfigureConnection;
  guarded_routines.set_authorizer = SetAuthorizer;
  guarded_routines.malloc = [](int size) {
    const ScopedResourceOwner owner_scope(nullptr);  // The caller frees the block.
    return original_routines.malloc(size);
  };
  guarded_routines.vfs_register = [](sqlite3_vfs* vfs, int is_default) {
    TrackOpenFiles(*vfs);
    return original_routines.vfs_register(vfs, is_default);
  };
  sqlite3_api = &guarded_routines;
}

}  // namespace

void InstallSqliteGuard() {
  COLDPAGE_CHECK(sqlite3_shutdown() == SQLITE_OK);
  InstallAbandonmentHandlers();
  TrackMemoryBlocks();
  COLDPAGE_CHECK(sqlite3_initialize() == SQLITE_OK);
  TrackOpenFiles(*sqlite3_vfs_find(nullptr));
  ReplaceRoutines();
  SetSqliteCpuLimiter(RunWithCpuTimeWatch);
}

bool IsSqliteGuardInstalled() { return sqlite3_api == &guarded_routines; }

Status CheckNotAbandoned(sqlite3* connection) {
  if (!IsSqliteGuardInstalled() || !IsAbandoned(FindResources(connection))) return {};
  const bool is_internal = GetAbandonmentCode(*FindResources(connection)) == SQLITE_INTERNAL;
  return {is_internal ? StatusCode::kInternal : StatusCode::kLimitExceeded,
          GetErrorMessage(connection)};
}

}  // namespace coldpage
