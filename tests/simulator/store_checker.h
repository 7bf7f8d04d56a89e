#pragma once

// Inspects the bucket after each write. It checks P4 and the manifest rules, and passes the pages
// of each manifest to the database's model.

#include <set>

#include "format/manifest.h"
#include "tests/simulator/database_model.h"
#include "tests/simulator/feed_checker.h"
#include "tests/simulator/process_runtime.h"
#include "tests/support/memory_store.h"

namespace coldpage::simulator {

class StoreChecker {
 public:
  using StateReader = std::function<Result<StateId>(Snapshot&)>;

  StoreChecker(MemoryStore& bucket, const PageStates& states, std::deque<DatabaseModel>& models,
               Recorder& recorder);
  ~StoreChecker();

  // Called from a timer, after the bucket has applied `request`.
  void CheckWrite(ProcessId writer, const StoreRequest& request, WallTime now);
  // Requires that an object exists for `duration` after the write that drops it from the current
  // version, unless the database is deleted. Nullopt ends the check.
  void SetReaderGracePeriod(std::optional<Duration> duration) { reader_grace_period_ = duration; }

  // Replaces PageStates::ReadAllPages as the check of each manifest's pages.
  void SetStateReader(StateReader reader) { read_state_ = std::move(reader); }

  const FeedChecker& GetFeedChecker() const { return feed_checker_; }
  const Manifest& GetManifest(const std::string& name) const {
    return databases_.at(name).manifest;
  }
  // Requires that the bucket has, or has had, the copies that `manifest` names.
  std::set<std::string> ListReferencedKeys(const Manifest& manifest);
  // Returns the immutable objects of the database that its manifest does not reference.
  std::vector<std::string> ListUnreferencedKeys(const std::string& name) const;

 private:
  struct StoredDatabase {
    DatabaseModel* model = nullptr;
    std::shared_ptr<SnapshotLoader> loader;
    Manifest manifest;
    std::string content_bytes;
    std::optional<StateId> state;
    std::set<std::string> referenced_keys;
    std::map<std::string, WallTime> drop_times;  // By key, on the store's clock.
  };

  void CheckDelete(const StoredDatabase& database, ProcessId writer, const std::string& key,
                   WallTime now) const;
  void CheckManifest(StoredDatabase& database, ProcessId writer, const Bytes& body, WallTime now);
  void CheckBarrier(const Manifest& previous, const Manifest& next) const;
  void CheckSuccession(const Manifest& previous, const Manifest& next, bool has_same_writer) const;
  // Adds the key of the copy `name` to `keys`, and returns the copy.
  const Manifest& AddCopyKey(const Manifest& manifest, const ObjectName& name,
                             std::set<std::string>& keys);
  void AddArchiveKeys(const Manifest& manifest, const Manifest& parent,
                      std::set<std::string>& keys);
  void CheckReferences(const StoredDatabase& database, const Manifest& next,
                       const std::set<std::string>& keys) const;
  StateId ReadState(StoredDatabase& database, const Content& content);

  MemoryStore& bucket_;
  StateReader read_state_;
  Recorder& recorder_;
  FeedChecker feed_checker_{bucket_, recorder_};
  // Pages are read on a second scheduler, so that no other event comes between a write and its
  // check.
  Random random_{0};
  Scheduler scheduler_{random_, recorder_};
  ProcessRuntime runtime_{scheduler_, random_};
  FetchScheduler fetch_scheduler_{runtime_, bucket_.CreateClient(runtime_), {.max_copy_count = 1}};
  std::optional<Duration> reader_grace_period_;
  std::map<std::string, StoredDatabase> databases_;
  std::map<std::string, Bytes> object_bodies_;  // Deleted objects too.
  std::map<std::string, Manifest> manifest_copies_;
};

}  // namespace coldpage::simulator
