#include "vfs/index_overlay.h"

#include <mutex>

#include "vfs/files/last_error.h"
#include "vfs/files/private_file.h"
#include "vfs/vfs.h"

namespace coldpage {
namespace {

constexpr const char* kOverlayVfsName = "coldpage-index-overlay";

// xOpen receives no context. These are valid while the thread's overlay connection is open.
thread_local WriteBuffer* current_overlay = nullptr;
thread_local const std::shared_ptr<TemporarySpace>* current_overlay_space = nullptr;

class OverlayFile final : public File {
 public:
  explicit OverlayFile(WriteBuffer& overlay) : overlay_(overlay) {}

  int Read(uint64_t offset, std::span<char> output) override {
    const std::span<char> part = ClipToFileSize(offset, output, GetSize());
    if (Status status = overlay_.Read(offset, part); !status.ok()) {
      return ReportError(SQLITE_IOERR_READ, std::move(status));
    }
    return part.size() == output.size() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
  }
  int Write(uint64_t offset, std::string_view bytes) override {
    return ReportWriteStatus(overlay_.Write(offset, bytes));
  }
  int Truncate(uint64_t size) override {
    overlay_.Truncate(size);
    return SQLITE_OK;
  }
  uint64_t GetSize() override { return overlay_.GetSize(); }

 private:
  WriteBuffer& overlay_;
};

void RegisterOverlayVfs() {
  const auto open_database = [](const char*, int&) -> Result<std::unique_ptr<File>> {
    return std::make_unique<OverlayFile>(*current_overlay);
  };
  RegisterVfs({kOverlayVfsName, open_database, [] { return *current_overlay_space; }});
}

}  // namespace

Status WriteIndexOverlay(WriteBuffer& overlay, const std::shared_ptr<TemporarySpace>& space,
                         const std::function<Status(sqlite3*)>& rebuild_indexes) {
  static std::once_flag once;
  std::call_once(once, RegisterOverlayVfs);
  current_overlay = &overlay;
  current_overlay_space = &space;
  sqlite3* connection = nullptr;
  int code = sqlite3_open_v2("overlay", &connection,
                             SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_PRIVATECACHE,
                             kOverlayVfsName);
  const SqliteHandle handle(connection);
  const auto run_sql = [&](const char* sql) -> Status {
    if (code == SQLITE_OK) code = sqlite3_exec(connection, sql, nullptr, nullptr, nullptr);
    if (code == SQLITE_OK) return {};
    RETURN_IF_ERROR(GetLastError());
    return {StatusCode::kIoError, sqlite3_errstr(code)};
  };
  RETURN_IF_ERROR(run_sql("PRAGMA journal_mode=OFF; BEGIN IMMEDIATE"));
  RETURN_IF_ERROR(rebuild_indexes(connection));
  return run_sql("COMMIT");
}

}  // namespace coldpage
