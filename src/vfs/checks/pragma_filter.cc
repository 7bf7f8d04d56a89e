#include "vfs/checks/pragma_filter.h"

#include <cstring>

#include "util/sqlite_api.h"

namespace coldpage {
namespace {

constexpr size_t kReplyIndex = 0;
constexpr size_t kNameIndex = 1;
constexpr size_t kValueIndex = 2;

bool IsKeyword(const char* text, const char* keyword) {
  return text != nullptr && sqlite3_stricmp(text, keyword) == 0;
}

}  // namespace

const JournalMode* FindJournalMode(const char* prefix) {
  if (prefix == nullptr) return nullptr;
  for (const JournalMode& mode : kJournalModes) {
    if (sqlite3_strnicmp(prefix, mode.name, static_cast<int>(std::strlen(prefix))) == 0) {
      return &mode;
    }
  }
  return nullptr;
}

int PragmaFilter::HandlePragma(char** arguments) {
  const char* value = arguments[kValueIndex];
  const char* reply = nullptr;
  if (IsKeyword(arguments[kNameIndex], "journal_mode")) {
    if (const JournalMode* mode = FindJournalMode(value)) {
      reported_journal_mode_ = mode->is_emulated ? mode->name : nullptr;
    }
    reply = reported_journal_mode_;
  } else if (IsKeyword(arguments[kNameIndex], "locking_mode")) {
    if (IsKeyword(value, "exclusive")) reported_locking_mode_ = "exclusive";
    if (IsKeyword(value, "normal")) reported_locking_mode_ = nullptr;
    reply = reported_locking_mode_;
  } else if (ignores_cache_size_ && (IsKeyword(arguments[kNameIndex], "cache_size") ||
                                     IsKeyword(arguments[kNameIndex], "default_cache_size"))) {
    reply = value;
  }
  if (reply == nullptr) return SQLITE_NOTFOUND;
  arguments[kReplyIndex] = sqlite3_mprintf("%s", reply);
  return SQLITE_OK;
}

}  // namespace coldpage
