#pragma once

#include "vfs/database_file.h"

namespace coldpage {

// A database that an application opens with sqlite3_open and uses without announcing its requests.
//
// The open starts round 1 of the cold path, and waits only for what SQLite needs to parse the
// schema. The first statement waits for its part of the section bundle. It validates its own
// version meanwhile, and fetches its leaves in round 2.
class ApplicationFile final : public DatabaseFile {
 public:
  // Blocks for one read of the manifest.
  static Result<std::unique_ptr<ApplicationFile>> Open(Engine& engine,
                                                       const std::string& database_name,
                                                       const ConnectionOptions& options);
  // If the main database of the new `connection` is an ApplicationFile, parses its schema with no
  // store request. Call it before sqlite3_open returns.
  static void LoadSchema(sqlite3* connection);

  ApplicationFile(Engine& engine, std::shared_ptr<Database> database,
                  const ConnectionOptions& options);
  ~ApplicationFile() override;

  // The file name may mean a local file. If the database does not exist, ATTACH and VACUUM INTO
  // fail instead of creating it.
  void RefuseCreationByAttach() {
    refuses_attach_ = opening_version_ && !opening_version_->snapshot;
  }

  int Lock(int level) override;

 private:
  bool refuses_attach_ = false;
  std::optional<DatabaseVersion> opening_version_;
};

}  // namespace coldpage
