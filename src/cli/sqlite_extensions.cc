#include "cli/sqlite_extensions.h"

#include <dlfcn.h>

#include <filesystem>
#include <set>
#include <vector>

#include "execution/sql_limits.h"
#include "execution/table_queries.h"
#include "server/sessions/sqlite_account.h"
#include "sqlite_guard/abandonable_call.h"
#include "util/sqlite_api.h"
#include "util/text.h"

namespace coldpage {
namespace {

using ExtensionEntryPoint = int (*)(sqlite3*, char**, const sqlite3_api_routines*);

// Never destroyed, since a thread can open a connection while the process exits.
std::vector<ExtensionEntryPoint>& GetExtensionEntryPoints() {
  static auto* const entry_points = new std::vector<ExtensionEntryPoint>;
  return *entry_points;
}

const sqlite3_api_routines* unwrapped_routines = nullptr;

template <auto Routine, typename... Arguments>
void* AllocateWithReserve(Arguments... arguments) {
  const ScopedReserveAccess reserve_access;
  void* const block = (unwrapped_routines->*Routine)(arguments...);
  AbandonableCall* const call = AbandonableCall::innermost_call;
  if (block == nullptr && call != nullptr)
    call->failed_allocation_caller = __builtin_return_address(0);
  return block;
}

// The error paths of an extension are rarely tested. sqlite-vec 0.1.9 frees uninitialized pointers
// after a failed allocation, and clears the bindings of a statement that it failed to prepare.
sqlite3_api_routines WrapExtensionRoutines(const sqlite3_api_routines* routines) {
  unwrapped_routines = routines;
  sqlite3_api_routines wrapped = *routines;
  wrapped.malloc = AllocateWithReserve<&sqlite3_api_routines::malloc>;
  wrapped.malloc64 = AllocateWithReserve<&sqlite3_api_routines::malloc64>;
  wrapped.realloc = AllocateWithReserve<&sqlite3_api_routines::realloc>;
  wrapped.realloc64 = AllocateWithReserve<&sqlite3_api_routines::realloc64>;
  wrapped.clear_bindings = [](sqlite3_stmt* statement) {
    return statement == nullptr ? SQLITE_MISUSE : unwrapped_routines->clear_bindings(statement);
  };
  return wrapped;
}

int InitializeExtensions(sqlite3* connection, char** error, const sqlite3_api_routines* routines) {
  static const sqlite3_api_routines wrapped_routines = WrapExtensionRoutines(routines);
  for (const ExtensionEntryPoint entry_point : GetExtensionEntryPoints()) {
    const int result_code = entry_point(connection, error, &wrapped_routines);
    if (result_code != SQLITE_OK && result_code != SQLITE_OK_LOAD_PERMANENTLY) return result_code;
  }
  return SQLITE_OK;
}

// Returns the names that sqlite3_load_extension tries. That function would call dlopen for each
// connection, through a VFS that need not support it.
std::vector<std::string> ListDefaultEntryPoints(const std::filesystem::path& path) {
  std::string stem = ConvertToLowerCase(path.filename().string());
  stem = stem.substr(0, stem.find('.')).substr(stem.starts_with("lib") ? 3 : 0);
  std::erase_if(stem,
                [](char letter) { return !IsDigit(letter) && (letter < 'a' || letter > 'z'); });
  std::string letters = stem;
  std::erase_if(letters, IsDigit);
  return {"sqlite3_extension_init", "sqlite3_" + letters + "_init", "sqlite3_" + stem + "_init"};
}

Result<ExtensionEntryPoint> FindEntryPoint(const std::string& argument) {
  const size_t colon_offset = argument.find(':', argument.rfind('/') + 1);
  const std::filesystem::path path = std::filesystem::absolute(argument.substr(0, colon_offset));
  const std::string suffix = !std::filesystem::exists(path) && !path.has_extension() ? ".so" : "";
  void* const library = dlopen((path.string() + suffix).c_str(), RTLD_NOW);
  if (library == nullptr) return Status(StatusCode::kInvalidArgument, dlerror());
  const std::vector<std::string> names = colon_offset == std::string::npos
                                             ? ListDefaultEntryPoints(path)
                                             : std::vector{argument.substr(colon_offset + 1)};
  for (const std::string& name : names) {
    if (void* const symbol = dlsym(library, name.c_str())) {
      return reinterpret_cast<ExtensionEntryPoint>(symbol);
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "it has no entry point {}; give PATH:ENTRY_POINT",
                   fmt::join(names, " or "));
}

// Returns the functions of a new connection, or the error of an extension's entry point.
Result<std::set<std::string>> ListConnectionFunctions() {
  // The guard does not track this connection, so it never frees what the extension allocates once.
  sqlite3* raw_connection = nullptr;
  const int result_code = sqlite3_open(":memory:", &raw_connection);
  const SqliteHandle connection(raw_connection);
  if (result_code != SQLITE_OK) {
    return Status(StatusCode::kInvalidArgument, sqlite3_errmsg(raw_connection));
  }
  std::set<std::string> names;
  RETURN_IF_ERROR(VisitQueryRows(raw_connection, "PRAGMA function_list", [&](sqlite3_stmt* row) {
    names.insert(GetColumnString(row, 0));
    return Status();
  }));
  return names;
}

Status LoadExtension(const std::string& argument) {
  ASSIGN_OR_RETURN(const ExtensionEntryPoint entry_point, FindEntryPoint(argument));
  ASSIGN_OR_RETURN(const auto earlier_names, ListConnectionFunctions());
  GetExtensionEntryPoints().push_back(entry_point);
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(InitializeExtensions));
  ASSIGN_OR_RETURN(const auto names, ListConnectionFunctions());
  for (const std::string& name : names) {
    if (!earlier_names.contains(name)) AllowExtensionFunction(name);
  }
  return {};
}

}  // namespace

Status LoadSqliteExtensions(std::span<const std::string> arguments) {
  for (const std::string& argument : arguments) {
    RETURN_IF_ERROR(
        LoadExtension(argument).AddContext(fmt::format("--load-extension {:?}", argument)));
  }
  return {};
}

}  // namespace coldpage
