#include "tools/bench/answer_checker.h"

#include <algorithm>
#include <thread>
#include <unordered_map>

#include "tools/bench/hrana_client.h"
#include "util/runtime.h"

namespace coldpage::bench {
namespace {

bool HasCode(std::string_view text, StatusCode code) {
  return text.find(GetStatusCodeName(code)) != std::string_view::npos;
}

// Replays the outcomes of one database.
class DatabaseReplay {
 public:
  DatabaseReplay(ReferenceDatabase& reference, bool& is_unknown)
      : reference_(reference), is_unknown_(is_unknown) {}

  void CheckOutcome(Outcome& outcome) {
    const std::string body = std::move(outcome.body);
    if (outcome.http_status != 200) {
      outcome.problem = fmt::format("HTTP {}: {:.200}", outcome.http_status, body);
      return RecordFailure(outcome,
                           outcome.http_status == 503 && HasCode(body, StatusCode::kOverloaded));
    }
    const Result<Answer> actual = ParsePipelineReply(*outcome.query->request, body);
    if (!actual.ok()) {
      outcome.problem = actual.status().message();
      return RecordFailure(outcome, false);
    }
    if (actual->error.empty()) {
      outcome.has_succeeded = true;
      if (!is_unknown_) CompareAnswer(outcome, *actual);
      return;
    }
    // An error is correct if stock SQLite reports it too.
    const TraceRequest& request = *outcome.query->request;
    outcome.problem = FindDifference(request, reference_.ExecuteRequest(request, false), *actual);
    if (outcome.problem.empty()) {
      outcome.verdict = Verdict::kCorrect;
      return;
    }
    outcome.verdict =
        HasCode(actual->error, StatusCode::kOverloaded) ? Verdict::kRefused : Verdict::kError;
    is_unknown_ |= HasCode(actual->error, StatusCode::kCommitUnknown);
  }

 private:
  void RecordFailure(Outcome& outcome, bool is_refusal) {
    outcome.verdict = is_refusal ? Verdict::kRefused : Verdict::kError;
    is_unknown_ |= outcome.query->is_write && !is_refusal;
  }

  void CompareAnswer(Outcome& outcome, const Answer& actual) {
    const Query& query = *outcome.query;
    if (query.is_write) cached_answers_.clear();
    const auto [entry, is_new] = cached_answers_.try_emplace(&query);
    if (is_new) entry->second = reference_.ExecuteRequest(*query.request);
    outcome.problem = FindDifference(*query.request, entry->second, actual);
    outcome.verdict = outcome.problem.empty() ? Verdict::kCorrect : Verdict::kWrong;
  }

  ReferenceDatabase& reference_;
  bool& is_unknown_;
  std::unordered_map<const Query*, Answer> cached_answers_;  // Since the last write.
};

}  // namespace

void AnswerChecker::SetTemplate(const std::string& template_name, FileSource source) {
  templates_[template_name] = std::move(source);
}

const FileSource& AnswerChecker::GetTemplate(const std::string& template_name) const {
  return templates_.at(template_name);
}

std::optional<FileSource> AnswerChecker::FindWrittenContent(
    const std::string& database_name) const {
  const auto entry = databases_.find(database_name);
  return entry == databases_.end() ? std::nullopt : entry->second.written_content;
}

Status AnswerChecker::CheckAnswers(std::span<Session> sessions) {
  std::map<std::string_view, std::vector<Outcome*>> outcomes_by_database;
  for (Session& session : sessions) {
    for (Outcome& outcome : session.outcomes) {
      outcomes_by_database[session.database_name].push_back(&outcome);
    }
  }
  std::vector<std::pair<std::vector<Outcome*>*, DatabaseState*>> tasks;
  tasks.reserve(outcomes_by_database.size());
  for (auto& [database_name, outcomes] : outcomes_by_database) {
    tasks.emplace_back(&outcomes, &databases_[std::string(database_name)]);
  }
  return RunInParallel(
      GetSystemRuntime(), tasks.size(), std::thread::hardware_concurrency(),
      [&](size_t index) { return CheckDatabase(*tasks[index].first, *tasks[index].second); });
}

Status AnswerChecker::ApplyWrites(const Session& session) {
  const auto is_write = [](const Call& call) { return call.query->is_write; };
  if (std::ranges::none_of(session.calls, is_write)) return {};
  std::optional<FileSource>& content = databases_[session.database_name].written_content;
  const FileSource& template_source = GetTemplate(session.calls.front().query->template_name);
  ASSIGN_OR_RETURN(auto reference, ReferenceDatabase::Open(content.value_or(template_source)));
  for (const Call& call : session.calls) {
    if (is_write(call)) reference.ExecuteRequest(*call.query->request);
  }
  content = reference.GetSource();
  return {};
}

Status AnswerChecker::CheckDatabase(std::vector<Outcome*>& outcomes, DatabaseState& state) const {
  std::ranges::stable_sort(
      outcomes, {}, [](const Outcome* outcome) { return outcome->start_ms + outcome->latency_ms; });
  const FileSource& template_source = GetTemplate(outcomes.front()->query->template_name);
  ASSIGN_OR_RETURN(auto reference,
                   ReferenceDatabase::Open(state.written_content.value_or(template_source)));
  DatabaseReplay replay(reference, state.is_unknown);
  bool has_writes = false;
  for (Outcome* outcome : outcomes) {
    replay.CheckOutcome(*outcome);
    has_writes |= outcome->query->is_write;
  }
  if (has_writes) state.written_content = reference.GetSource();
  return {};
}

}  // namespace coldpage::bench
