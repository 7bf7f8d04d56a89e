#pragma once

// Copies databases, with their history, to a second store, which nodes can then serve.
//
// Invariants:
//  1. The destination gets a manifest only after every object that it references, each checked
//     against its checksum. The write is conditional on a manifest that was read before the
//     source's, so concurrent backups never go back in time.
//  2. An object is deleted only if it is dead in that manifest, and so in every later one.
//  3. Unless forced, a backup replaces only what a backup of the same source has written.

#include "db/engine.h"
#include "db/manifest_store.h"

namespace coldpage {

struct EngineContext;

// Returns whether the store has been the source or destination of a backup. Blocks.
Result<bool> HasBackup(FetchScheduler& scheduler);

// Thread-safe after Prepare. Every function blocks.
class Backup {
 public:
  Backup(Engine& source, FetchScheduler& destination, bool is_forced);

  // Checks both stores, and copies the objects that belong to no database.
  Status Prepare();
  // Returns the names in the source, those of deleted databases included.
  Result<std::vector<std::string>> ListDatabaseNames() const;
  // Returns false if the destination was current.
  Result<bool> CopyDatabase(const std::string& database_name);
  const std::atomic<uint64_t>& GetCopiedBytes() const { return copied_bytes_; }

 private:
  Status CheckSourceIdentity();
  Result<bool> TryCopyDatabase(const std::string& database_name);
  // Returns the keys that the destination no longer needs once it has `manifest`.
  Result<std::vector<std::string>> CopyObjects(const Manifest& manifest);
  Status DeleteCopies(const std::vector<std::string>& keys);
  Status CopyObject(const ListedObject& object,
                    const std::function<bool(std::string_view)>& is_intact);
  // As CopyObject, for an object that can be missing.
  Status CopyHint(const ListedObject& object);

  EngineContext& source_;
  FetchScheduler& destination_;
  const bool is_forced_;
  std::atomic<uint64_t> copied_bytes_ = 0;
};

}  // namespace coldpage
