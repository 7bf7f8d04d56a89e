#pragma once

#include "tests/simulator/cluster.h"

namespace coldpage::simulator {

// Operations of one process on one database. Each blocks, and checks its result against the model.
class Client {
 public:
  Client(SimulationState& world, Cluster& cluster, Process& process, DatabaseModel& model)
      : environment_(world), cluster_(cluster), process_(process), model_(model) {}

  using Operation = Status (Client::*)();
  // Traces and counts the operation, and reports an error that no injected fault explains.
  Status RunOperation(std::string_view name, Operation operation);

  // Defined in client_transactions.cc.
  Status ReadCurrentVersion();
  // Reads when the database may have been evicted.
  Status ReadAfterIdleTime();
  Status ReadPastVersion();
  Status ReadSelectedVersion(const std::string& selector);
  Status CommitChanges();
  Status UpgradeAndCommit();
  Status ReadInWriteTransaction();

  // Defined in client_lifecycle.cc.
  Status CreateDatabase();
  Status DeleteDatabase();
  Status UndeleteDatabase();
  Status PurgeDatabase();
  Status ImportDatabase();
  Status ForkDatabase();
  Status RestoreVersion();
  Status CreateLabel();
  Status DeleteLabel();
  Status CompactDatabase();
  Status CollectGarbage();
  Status VerifyDatabase();
  Status ReleaseDatabase();
  Status DropCaches();
  Status ReadChangeFeed();
  Status SuspectNode();

  // Defined in client_history.cc. Compares the listed versions with the model, and reads some of
  // them by number and by time. Requires that no process writes.
  Status CheckHistory();
  // Selects the present time. CheckHistory requires the same result.
  Status SelectByTime();

 private:
  Engine& GetEngine() { return process_.GetEngine(); }
  // Returns the number of changes that a transaction has to see if it begins now.
  ChangeCount GetRequiredChangeCount() const;
  // Returns a version number or label, mostly one that is retained.
  std::string DrawSelector(const DatabaseModel& model);
  ReadOptions DrawReadOptions();
  // Sometimes blocks, as a client does between two statements.
  void DelayByChance();
  // Blocks, reads all pages of `version`, and checks them.
  Status CheckVersion(const DatabaseVersion& version, ChangeCount min_count);
  // Checks a kNoSuchDatabase error, and returns `status`.
  Status CheckBeginStatus(Status status, ChangeCount min_count) const;

  Status UseConnection(const std::function<Status(Connection&)>& run_transaction);
  Status CommitTransaction(WriteTransaction& transaction);
  Status RunReplacement(std::function<bool(StateId)> is_expected_state,
                        const std::function<Status()>& replace, uint64_t undone_version = 0);
  // `start_time` is on the store's clock.
  void CheckCommitTime(WallTime start_time, WallTime commit_time) const;
  Status CheckTimeSelection(const std::string& time);
  void FinishChange(Change& change, const Status& status);
  // A stale lease read has a window of milliseconds, which random reads would rarely hit.
  void StartLeaseReads();
  void CheckLeaseHasEnded(uint64_t incarnation);

  SimulationState& environment_;
  Cluster& cluster_;
  Process& process_;
  DatabaseModel& model_;
};

}  // namespace coldpage::simulator
