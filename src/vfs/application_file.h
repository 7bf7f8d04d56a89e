#pragma once

#include "vfs/database_file.h"
#include "vfs/machine_lock.h"

namespace coldpage {

// A database that an application opens with sqlite3_open and uses without announcing its requests.
//
// The open starts round 1 of the cold path, and waits only for what SQLite needs to parse the
// schema. The first statement waits for its part of the section bundle. It validates its own
// version meanwhile, and fetches its leaves in round 2.
//
// A write transaction also holds a MachineLock, so the processes of one machine take turns.
class ApplicationFile final : public DatabaseFile {
 public:
  struct Source {
    std::function<Result<Engine*>()> get_engine;  // Returns that of the calling process.
    std::string store_location;                   // Equal in all processes that use the store.
    std::string database_name;
    ConnectionOptions options;
  };

  // Blocks for one read of the manifest.
  static Result<std::unique_ptr<ApplicationFile>> Open(const Source& source);
  // If the main database of the new `connection` is an ApplicationFile, parses its schema with no
  // store request. Call it before sqlite3_open returns.
  static void LoadSchema(sqlite3* connection);

  ApplicationFile(Engine& engine, std::shared_ptr<Database> database, Source source);
  ~ApplicationFile() override;

  // The file name may mean a local file. If the database does not exist, ATTACH and VACUUM INTO
  // fail instead of creating it.
  void RefuseCreationByAttach() {
    refuses_attach_ = opening_version_ && !opening_version_->snapshot;
  }

  int Lock(int level) override;
  int Unlock(int level) override;
  int Control(int opcode, void* argument) override;
  Result<std::unique_ptr<File>> ReopenAfterFork() const override;

 private:
  static Result<std::unique_ptr<ApplicationFile>> Create(const Source& source);
  Status BeginWrite(Duration lock_timeout) override;
  Status UpgradeToWrite() override;
  Status SaveChanges(PageChanges& changes) override;

  const Source source_;
  MachineLock machine_lock_;
  TimePoint transaction_start_time_;
  uint64_t base_epoch_ = 0;  // When the write transaction began.
  bool refuses_attach_ = false;
  bool is_committing_ = false;  // From phase two until the next call of Unlock.
  std::optional<DatabaseVersion> opening_version_;
};

}  // namespace coldpage
