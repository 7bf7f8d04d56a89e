#pragma once

// Compares what the clients of one database send and receive with the manifests that the store
// applied, and reports violations of P1, P2, P3 and P6.

#include <map>
#include <set>

#include "db/base/database.h"
#include "tests/simulator/page_states.h"

namespace coldpage::simulator {

using ProcessId = size_t;
// The number of commits, replacements and deletions that a state of the database includes.
using ChangeCount = size_t;

// A request that changes the pages: a commit, or a create, import, fork, restore or delete.
struct Change {
  enum class Outcome { kPending, kAcknowledged, kRefused, kUnknown };

  ProcessId process = 0;
  // Commits only.
  uint64_t base_version = 0;
  StateId parent = kEmptyState;
  // Other changes only.
  bool is_deletion = false;
  uint64_t undone_version = 0;  // The delete that an undelete undoes.
  std::function<bool(StateId)> is_expected_state;

  Outcome outcome = Outcome::kPending;
  uint64_t published_version = 0;
  ChangeCount change_count = 0;
};

class DatabaseModel {
 public:
  DatabaseModel(std::string name, Recorder& recorder)
      : name_(std::move(name)), recorder_(recorder) {}

  const std::string& GetName() const { return name_; }
  uint64_t GetVersion() const { return publications_.size() - 1; }
  // The version that each time has selected.
  std::map<std::string, uint64_t>& GetTimeSelections() { return time_selections_; }
  ProcessId GetLastWriter() const { return publications_.back().writer; }
  bool IsLastWriteUndelete() const { return publications_.back().undone_version != 0; }
  ChangeCount GetAcknowledgedCount() const { return acknowledged_count_; }
  // `selector` is a version number or a label. Returns nullopt if it has never named a state.
  std::optional<StateId> FindState(const std::string& selector) const;
  // Returns whether a version with at least `min_count` changes had `state`. Nullopt stands for a
  // database that does not exist.
  bool HasHadState(std::optional<StateId> state, ChangeCount min_count) const;

  // Returns the versions that changed the pages of the current database, also before an undelete.
  std::vector<uint64_t> ListChangedVersions() const;

  // Called for each manifest that the store applies.
  void RecordPublication(uint64_t version, ProcessId writer, std::optional<StateId> state,
                         bool is_new_lineage, bool is_barrier);
  // Called after RecordPublication. A new label names the current state.
  void RecordLabels(const std::set<std::string>& labels);
  void StartLabelDeletion(const std::string& label) { removable_labels_.insert(label); }

  Change& StartCommit(StateId state, Change change);
  // Returns null while an earlier replacement or delete of `process` can still be published,
  // because a manifest would not show which of the two it carries. For a delete,
  // `is_expected_state` is null.
  Change* StartReplacement(ProcessId process, std::function<bool(StateId)> is_expected_state);
  // Called when the client receives `status`.
  void FinishChange(Change& change, const Status& status);

  // `min_count` is the result of GetAcknowledgedCount before the transaction began.
  void CheckRead(const DatabaseVersion& version, StateId state, ChangeCount min_count);
  // For the base of a write transaction, which can be any commit of a published group.
  void CheckWriteBase(const DatabaseVersion& base, StateId state, ChangeCount min_count);
  void CheckAbsence(ChangeCount min_count) const;

 private:
  struct Publication {
    ProcessId writer = 0;
    std::optional<StateId> state;
    ChangeCount change_count = 0;
    bool is_new_lineage = false;
    bool is_barrier = false;      // It replaces no writer.
    uint64_t undone_version = 0;  // Of an undelete.
    std::set<std::string> labels;
  };

  void PublishCommits(Publication& publication, StateId state, StateId previous_state);
  void PublishReplacement(Publication& publication);
  void PublishChange(Change& change, Publication& publication);
  // Returns whether a manifest after `version` has another writer or lineage.
  bool IsReplacedSince(uint64_t version, ProcessId process) const;
  void CheckRecency(ChangeCount change_count, ChangeCount min_count) const;

  const std::string name_;
  Recorder& recorder_;
  std::map<std::string, uint64_t> time_selections_;
  std::vector<Publication> publications_{1};  // By version.
  std::map<StateId, Change> commits_;
  std::deque<Change> replacements_;
  std::map<std::string, StateId> labels_;  // Deleted ones too.
  std::set<std::string> removable_labels_;
  std::map<uint64_t, StateId> states_by_engine_id_;
  ChangeCount acknowledged_count_ = 0;
};

}  // namespace coldpage::simulator
