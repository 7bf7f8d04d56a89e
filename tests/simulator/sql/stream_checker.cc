// A reply does not say which version a statement read, whether an error ended its transaction, or
// how far a failed sequence ran. The checker therefore follows every possibility. Each saved state
// is a prefix of the final table, so a row count names it.

#include "tests/simulator/sql/stream_checker.h"

#include <algorithm>
#include <set>

namespace coldpage::simulator {
namespace {

// A model checks these up to a given one, so that a violation can name its rule.
enum Rule {
  kSavedStatesRule,  // Results derive from saved states, and agree with what was saved.
  kRecencyRule,
  kRetryRule,  // A request with a retryable code saves nothing.
  // A request saves nothing after a failure, and names the last commit that it saved.
  kPartialSaveRule,
};

constexpr std::string_view kRuleNames[] = {"replies", "P6", "retry rule", "partial save rule"};

struct SessionState {
  bool is_in_transaction = false;
  size_t min_row_count = 0;   // Of the next snapshot.
  bool has_snapshot = false;  // If true, it has `min_row_count` rows.
  std::vector<Row> uncommitted_rows;
  bool has_just_committed = false;  // Its last successful statement saved rows.

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads the generated comparison.
  auto operator<=>(const SessionState&) const = default;
};

using SessionStates = std::set<SessionState>;

bool ContainsToken(std::span<const Row> rows, Token token) {
  return std::ranges::count(rows, token, &Row::token) != 0;
}

class StreamModel {
 public:
  StreamModel(std::span<const Row> saved_rows, Rule last_rule)
      : saved_rows_(saved_rows), last_rule_(last_rule) {}

  // Describes the first reply that no execution explains.
  std::optional<std::string> FindImpossibleReply(const StreamRecord& stream) {
    SessionStates states = {SessionState()};
    for (const ClientRequest& request : stream) {
      if (request.error_code == kUnknownOutcomeCode) return std::nullopt;
      request_ = &request;
      position_ = {};
      // Outside a transaction, the stream can move to another node, where only P6 applies.
      if (std::erase_if(states, std::not_fn(&SessionState::is_in_transaction)) > 0)
        states.emplace();
      for (const PipelineEntry& entry : request.entries) {
        for (const Step& step : entry.steps) {
          std::erase_if(states,
                        [&](const SessionState& state) { return !MatchesCondition(state, step); });
          states = ApplyStep(std::move(states), step);
          if (states.empty()) return DescribeStep(entry, step);
        }
        position_ = {position_.entry_index + 1};
      }
    }
    if (std::ranges::any_of(states, std::bind_front(&StreamModel::CanRollBack, this))) {
      return std::nullopt;
    }
    return fmt::format("the transaction that is open after request {} is saved", request_->number);
  }

 private:
  std::string DescribeStep(const PipelineEntry& entry, const Step& step) const {
    std::string result = request_->error_code + step.reply.error_code;
    if (result.empty()) result = step.reply.is_skipped ? "no result" : "OK";
    if (step.reply.tokens) result = fmt::format("tokens [{}]", fmt::join(*step.reply.tokens, ","));
    return fmt::format("request {} returns {} for {}\"{}\"", request_->number, result,
                       entry.type == PipelineEntry::Type::kSequence ? "the sequence " : "",
                       FormatSql(step));
  }

  bool MatchesCondition(const SessionState& state, const Step& step) const {
    // A node can replace any result by an error, also that of a skipped step.
    if (!request_->error_code.empty() || !step.reply.error_code.empty()) return true;
    bool is_true = step.condition == StepCondition::kAlways || state.is_in_transaction;
    if (step.condition <= StepCondition::kPreviousNotOk) {
      const StepReply& previous = std::prev(&step)->reply;
      is_true = (!previous.is_skipped && previous.error_code.empty()) ==
                (step.condition == StepCondition::kPreviousOk);
    }
    return is_true != step.reply.is_skipped;
  }

  SessionStates ApplyStep(SessionStates states, const Step& step) {
    std::span<const Statement> statements = step.statements;
    const StepReply& reply = step.reply;
    if (reply.is_skipped || !request_->error_code.empty()) {
      position_.statement_number += statements.size();
      return HasWriteIn(saved_rows_, statements) ? SessionStates() : states;
    }
    last_saved_position_ =
        reply.last_saved_position ? reply.last_saved_position : request_->last_saved_position;
    // Any statement of a failed sequence can be the one that failed.
    SessionStates failed_states;
    for (; !statements.empty(); statements = statements.subspan(1)) {
      ++position_.statement_number;
      const bool must_commit = last_rule_ >= kPartialSaveRule && position_ == last_saved_position_;
      SessionStates next_states;
      for (const SessionState& state : states) {
        if (!HasWriteIn(saved_rows_, statements))
          AddFailures(state, statements[0], step, failed_states);
        AddSuccesses(state, statements[0], must_commit ? StepReply() : reply, next_states);
      }
      states = std::move(next_states);
      if (!must_commit) continue;
      failed_states.clear();
      std::erase_if(states, [](const SessionState& state) { return !state.has_just_committed; });
    }
    if (reply.error_code == kUnknownOutcomeCode) failed_states.merge(states);
    return reply.error_code.empty() ? states : failed_states;
  }

  void AddFailures(const SessionState& state, const Statement& statement, const Step& step,
                   SessionStates& output) const {
    const StepReply& reply = step.reply;
    if (reply.error_code == kConstraintCode) {
      if (statement.type != StatementType::kInsert) return;
      for (SessionState& next : ListSnapshots(state, reply)) {
        if (HasKey(next, statement.row.key)) EndStatement(std::move(next), reply, output);
      }
      return;
    }
    // After an implicit rollback, the rest of the transaction must not run in autocommit mode.
    const bool writes_later = last_rule_ >= kPartialSaveRule && HasAcknowledgedWriteAfter(step);
    if (reply.error_code == kPartiallySavedCode && last_rule_ >= kPartialSaveRule &&
        (writes_later || !request_->last_saved_position))
      return;
    output.insert(state);
    if (CanRollBack(state) && !writes_later) output.insert(SessionState());
  }

  void AddSuccesses(SessionState state, const Statement& statement, const StepReply& reply,
                    SessionStates& output) const {
    switch (statement.type) {
      case StatementType::kInvalid:
        return;
      case StatementType::kBegin:
        if (!state.is_in_transaction) output.insert({true, GetMinRowCount(state)});
        return;
      case StatementType::kRollback:
        if (state.is_in_transaction && CanRollBack(state)) output.insert(SessionState());
        return;
      case StatementType::kCommit:
        if (std::exchange(state.is_in_transaction, false)) {
          EndStatement(std::move(state), reply, output);
        }
        return;
      default:
        AddDataSuccesses(state, statement, reply, output);
    }
  }

  void AddDataSuccesses(const SessionState& state, const Statement& statement,
                        const StepReply& reply, SessionStates& output) const {
    for (SessionState& next : ListSnapshots(state, reply)) {
      if (reply.tokens && *reply.tokens != ListVisibleTokens(next)) continue;
      const bool has_conflict = HasKey(next, statement.row.key);
      if (statement.type == StatementType::kInsertOrIgnore) {
        if (reply.affected_row_count == (has_conflict ? 1 : 0)) continue;
      } else if (has_conflict) {
        continue;
      }
      if (statement.row.token != 0 && !has_conflict) next.uncommitted_rows.push_back(statement.row);
      EndStatement(std::move(next), reply, output);
    }
  }

  // Outside a transaction, the uncommitted rows must directly follow the snapshot in the table.
  void EndStatement(SessionState state, const StepReply& reply, SessionStates& output) const {
    const std::vector<Row>& rows = state.uncommitted_rows;
    if (state.is_in_transaction || rows.empty()) {
      output.insert(state.is_in_transaction ? std::move(state) : SessionState());
      return;
    }
    const size_t row_count = state.min_row_count + rows.size();
    if (row_count > GetMaxRowCount(reply) ||
        !std::ranges::equal(rows, saved_rows_.subspan(state.min_row_count, rows.size())) ||
        (last_rule_ >= kRetryRule && HasRetryableCode(*request_))) {
      return;
    }
    if (reply.error_code == kUnknownOutcomeCode) {
      output.insert(SessionState());
    } else if (last_rule_ < kPartialSaveRule ||
               position_ <= last_saved_position_.value_or(position_)) {
      output.insert({.min_row_count = row_count, .has_just_committed = true});
    }
  }

  size_t GetMinRowCount(const SessionState& state) const {
    if (last_rule_ < kRecencyRule) return 0;
    return std::max(state.min_row_count, state.is_in_transaction ? 0 : request_->min_row_count);
  }

  // A commit of unknown outcome, and the commits that it read, can be saved after the reply.
  size_t GetMaxRowCount(const StepReply& reply) const {
    return reply.error_code == kUnknownOutcomeCode ? saved_rows_.size() : request_->max_row_count;
  }

  // Returns `state` with each snapshot that its next statement can read.
  std::vector<SessionState> ListSnapshots(const SessionState& state, const StepReply& reply) const {
    if (state.min_row_count > GetMaxRowCount(reply)) return {};
    if (state.has_snapshot) return {state};
    std::vector<SessionState> states;
    for (size_t count = GetMinRowCount(state); count <= GetMaxRowCount(reply); ++count) {
      states.push_back({state.is_in_transaction, count, true});
    }
    return states;
  }

  std::vector<Token> ListVisibleTokens(const SessionState& state) const {
    std::vector<Token> tokens;
    for (const Row& row : saved_rows_.first(state.min_row_count)) tokens.push_back(row.token);
    for (const Row& row : state.uncommitted_rows) tokens.push_back(row.token);
    return tokens;
  }

  bool HasKey(const SessionState& state, int64_t key) const {
    return key != 0 &&
           (std::ranges::count(saved_rows_.first(state.min_row_count), key, &Row::key) ||
            std::ranges::count(state.uncommitted_rows, key, &Row::key));
  }

  bool CanRollBack(const SessionState& state) const {
    return std::ranges::none_of(state.uncommitted_rows, [this](const Row& row) {
      return ContainsToken(saved_rows_, row.token);
    });
  }

  static bool HasWriteIn(std::span<const Row> rows, std::span<const Statement> statements) {
    return std::ranges::any_of(statements, [rows](const Statement& statement) {
      return ContainsToken(rows, statement.row.token);
    });
  }

  bool HasAcknowledgedWriteAfter(const Step& failed_step) const {
    bool is_later = false;
    for (const PipelineEntry& entry : request_->entries) {
      for (const Step& step : entry.steps) {
        if (is_later && step.reply.error_code.empty() && HasWriteIn(saved_rows_, step.statements))
          return true;
        is_later |= &step == &failed_step;
      }
    }
    return false;
  }

  const std::span<const Row> saved_rows_;
  const Rule last_rule_;
  const ClientRequest* request_ = nullptr;
  StatementPosition position_;                            // In `request_`.
  std::optional<StatementPosition> last_saved_position_;  // As reported for the current step.
};

}  // namespace

void CheckStreams(const std::deque<StreamRecord>& streams, std::span<const Row> saved_rows,
                  const Recorder& recorder) {
  const auto find_reply = [&](Rule last_rule) -> std::optional<std::string> {
    for (const StreamRecord& stream : streams) {
      if (auto reply = StreamModel(saved_rows, last_rule).FindImpossibleReply(stream)) return reply;
    }
    return std::nullopt;
  };
  if (!find_reply(kPartialSaveRule)) return;
  for (const Rule rule : {kSavedStatesRule, kRecencyRule, kRetryRule, kPartialSaveRule}) {
    if (const std::optional<std::string> reply = find_reply(rule)) {
      recorder.ReportViolation(kRuleNames[rule], "the saved rows contradict that {}", *reply);
    }
  }
}

}  // namespace coldpage::simulator
