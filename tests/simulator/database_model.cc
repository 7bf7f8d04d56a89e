#include "tests/simulator/database_model.h"

#include <algorithm>
#include <utility>

namespace coldpage::simulator {
namespace {

using Outcome = Change::Outcome;

bool CanBePublished(const Change& change) {
  return change.outcome == Outcome::kPending ||
         (change.outcome == Outcome::kUnknown && change.published_version == 0);
}

}  // namespace

std::optional<StateId> DatabaseModel::FindState(const std::string& selector) const {
  if (const auto label = labels_.find(selector); label != labels_.end()) return label->second;
  const uint64_t version = std::strtoull(selector.c_str(), nullptr, 10);
  return version <= GetVersion() ? publications_[version].state : std::nullopt;
}

bool DatabaseModel::HasHadState(std::optional<StateId> state, ChangeCount min_count) const {
  return std::ranges::any_of(publications_, [&](const Publication& publication) {
    return publication.state == state && publication.change_count >= min_count;
  });
}

std::vector<uint64_t> DatabaseModel::ListChangedVersions() const {
  std::vector<uint64_t> versions;
  for (uint64_t version = GetVersion(); publications_[version].state; --version) {
    if (publications_[version].change_count != publications_[version - 1].change_count) {
      versions.push_back(version);
    }
    if (publications_[version].undone_version != 0) version = publications_[version].undone_version;
  }
  return versions;
}

void DatabaseModel::RecordPublication(uint64_t version, ProcessId writer,
                                      std::optional<StateId> state, bool is_new_lineage,
                                      bool is_barrier) {
  const Publication previous = publications_.back();
  Publication publication{writer, state, previous.change_count, is_new_lineage, is_barrier};
  publication.labels = previous.labels;
  if (state.has_value() != previous.state.has_value() || (state && is_new_lineage)) {
    PublishReplacement(publication);
  } else if (state && previous.state) {
    PublishCommits(publication, *state, *previous.state);
  }
  publications_.resize(std::max(publications_.size(), version + 1), publication);
}

void DatabaseModel::PublishCommits(Publication& publication, StateId state,
                                   StateId previous_state) {
  const uint64_t version = publications_.size();
  std::vector<Change*> group;
  for (StateId ancestor = state; ancestor != previous_state; ancestor = group.back()->parent) {
    const auto commit = commits_.find(ancestor);
    if (commit == commits_.end() || commit->second.published_version != 0) {
      recorder_.ReportViolation("P1", "version {} of {} has state {}, which lacks saved state {}",
                                version, name_, state, previous_state);
    }
    group.push_back(&commit->second);
  }
  if (group.size() > 1) recorder_.CountEvent("path: group commit");
  std::ranges::reverse(group);
  for (Change* const commit : group) {
    if (commit->process != publication.writer ||
        IsReplacedSince(commit->base_version, commit->process)) {
      recorder_.ReportViolation("P3", "version {} of {} merges a commit of replaced writer p{}",
                                version, name_, commit->process);
    }
    PublishChange(*commit, publication);
    // Each commit of a group is a version of its own.
    if (commit != group.front()) publications_.back().state = commit->parent;
    publications_.push_back(publication);
  }
}

void DatabaseModel::PublishReplacement(Publication& publication) {
  const auto change =
      std::find_if(replacements_.rbegin(), replacements_.rend(),
                   [&](const Change& entry) { return entry.process == publication.writer; });
  if (change == replacements_.rend() || change->published_version != 0 ||
      publication.state.has_value() == change->is_deletion ||
      (publication.state && !change->is_expected_state(*publication.state))) {
    recorder_.ReportViolation("P1", "version {} of {} replaces the pages as no client requested",
                              publications_.size(), name_);
  }
  if (change->undone_version != 0) {
    recorder_.CountEvent("path: undelete");
    publication.undone_version = change->undone_version;
    publication.labels = publications_[change->undone_version - 1].labels;
  }
  PublishChange(*change, publication);
}

void DatabaseModel::PublishChange(Change& change, Publication& publication) {
  change.published_version = publications_.size();
  change.change_count = ++publication.change_count;
  if (change.outcome == Outcome::kRefused) {
    recorder_.ReportViolation("P1", "version {} of {} saves a change that was reported as failed",
                              change.published_version, name_);
  }
  if (change.outcome == Outcome::kUnknown) recorder_.CountEvent("path: saved after unknown");
}

bool DatabaseModel::IsReplacedSince(uint64_t version, ProcessId process) const {
  return version > GetVersion() ||
         std::any_of(publications_.begin() + version + 1, publications_.end(),
                     [&](const Publication& publication) {
                       return (publication.writer != process && !publication.is_barrier) ||
                              publication.is_new_lineage;
                     });
}

void DatabaseModel::RecordLabels(const std::set<std::string>& labels) {
  Publication& publication = publications_.back();
  for (const std::string& label : std::exchange(publication.labels, labels)) {
    if (publication.state && !labels.contains(label) && !removable_labels_.contains(label)) {
      recorder_.ReportViolation("P1", "version {} of {} drops a label", GetVersion(), name_);
    }
  }
  if (!publication.state) return;
  for (const std::string& label : labels) labels_.try_emplace(label, *publication.state);
}

Change& DatabaseModel::StartCommit(StateId state, Change change) {
  return commits_[state] = std::move(change);
}

Change* DatabaseModel::StartReplacement(ProcessId process,
                                        std::function<bool(StateId)> is_expected_state) {
  for (const Change& change : replacements_) {
    if (change.process == process && CanBePublished(change)) return nullptr;
  }
  const bool is_deletion = is_expected_state == nullptr;
  return &replacements_.emplace_back(Change{.process = process,
                                            .is_deletion = is_deletion,
                                            .is_expected_state = std::move(is_expected_state),
                                            .change_count = publications_.back().change_count});
}

void DatabaseModel::FinishChange(Change& change, const Status& status) {
  const bool is_published = change.published_version != 0;
  if (status.code() == StatusCode::kCommitUnknown) {
    change.outcome = Outcome::kUnknown;
    if (is_published) recorder_.CountEvent("path: saved before unknown");
  } else if (!status.ok()) {
    change.outcome = Outcome::kRefused;
    if (is_published) {
      recorder_.ReportViolation("P1", "version {} of {} saved a change that now fails with {}",
                                change.published_version, name_, status.ToString());
    }
  } else {
    change.outcome = Outcome::kAcknowledged;
    // The delete of an unfinished import changes no pages.
    if (!is_published && !(change.is_deletion && HasHadState(std::nullopt, change.change_count))) {
      recorder_.ReportViolation("P1", "a change of {} is acknowledged and not saved", name_);
    }
    if (!is_published) return;
    acknowledged_count_ = std::max(acknowledged_count_, change.change_count);
    if (IsReplacedSince(change.published_version, change.process)) {
      recorder_.CountEvent("path: acknowledged after a takeover");
    }
  }
}

void DatabaseModel::CheckRead(const DatabaseVersion& version, StateId state,
                              ChangeCount min_count) {
  if (version.version > GetVersion() || publications_[version.version].state != state) {
    recorder_.ReportViolation("P2", "a read of {} returns state {}, which is not version {}", name_,
                              state, version.version);
  }
  if (states_by_engine_id_.try_emplace(version.state_id, state).first->second != state) {
    recorder_.ReportViolation("P2", "state {} of {} has the state_id of other pages", state, name_);
  }
  CheckRecency(publications_[version.version].change_count, min_count);
}

void DatabaseModel::CheckWriteBase(const DatabaseVersion& base, StateId state,
                                   ChangeCount min_count) {
  const auto commit = commits_.find(state);
  if (commit != commits_.end() && commit->second.published_version > base.version) {
    recorder_.CountEvent("path: read of a queued commit");
    CheckRecency(commit->second.change_count, min_count);
  } else {
    CheckRead(base, state, min_count);
  }
}

void DatabaseModel::CheckAbsence(ChangeCount min_count) const {
  if (!HasHadState(std::nullopt, min_count)) {
    recorder_.ReportViolation("P6", "{} is reported as missing after its creation", name_);
  }
}

void DatabaseModel::CheckRecency(ChangeCount change_count, ChangeCount min_count) const {
  if (change_count < min_count) {
    recorder_.ReportViolation("P6", "a read of {} sees {} of {} acknowledged changes", name_,
                              change_count, min_count);
  }
}

}  // namespace coldpage::simulator
