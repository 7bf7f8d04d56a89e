#include "server/change_counters.h"

namespace coldpage {
namespace {

template <int64_t ChangeCounts::*kField>
void ReturnCount(sqlite3_context* context, int /*argument_count*/, sqlite3_value** /*arguments*/) {
  const auto& counters = *static_cast<const ChangeCounters*>(sqlite3_user_data(context));
  sqlite3_result_int64(context, counters.GetCounts(sqlite3_context_db_handle(context)).*kField);
}

}  // namespace

Status ChangeCounters::Install(sqlite3* connection) {
  const auto replace_function = [&](const char* name, auto function) {
    return sqlite3_create_function(connection, name, 0, SQLITE_UTF8 | SQLITE_INNOCUOUS, this,
                                   function, nullptr, nullptr) == SQLITE_OK;
  };
  if (replace_function("changes", ReturnCount<&ChangeCounts::change_count>) &&
      replace_function("total_changes", ReturnCount<&ChangeCounts::total_change_count>)) {
    return {};
  }
  return MakeError(StatusCode::kInternal, "replace changes(): {}", sqlite3_errmsg(connection));
}

ChangeCounts ChangeCounters::GetCounts(sqlite3* connection) const {
  const int64_t added_count = sqlite3_total_changes64(connection) - earlier_change_count_;
  return {.last_insert_rowid = sqlite3_last_insert_rowid(connection),
          .change_count =
              added_count == 0 ? initial_counts_.change_count : sqlite3_changes64(connection),
          .total_change_count = initial_counts_.total_change_count + added_count};
}

void ChangeCounters::SetCounts(sqlite3* connection, const ChangeCounts& counts) {
  initial_counts_ = counts;
  earlier_change_count_ = sqlite3_total_changes64(connection);
  sqlite3_set_last_insert_rowid(connection, counts.last_insert_rowid);
}

}  // namespace coldpage
