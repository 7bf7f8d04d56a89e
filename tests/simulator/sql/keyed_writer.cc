#include "tests/simulator/sql/keyed_writer.h"

#include <algorithm>

namespace coldpage::simulator {
namespace {

constexpr int kAttemptCount = 3;

const Step& GetOnlyStep(const ClientRequest& request) { return request.entries[0].steps[0]; }

Token GetToken(const ClientRequest& request) {
  return GetOnlyStep(request).statements[0].row.token;
}

}  // namespace

void KeyedWriter::StartWrite() {
  std::string sql = environment_.random.DrawChance(0.5) ? "INSERT" : "INSERT OR IGNORE";
  sql += " INTO log(token) SELECT iif(count(*) % 2, {token}, NULL) FROM log";
  std::vector<ClientRequest> requests = CreateStream({StatementType::kInsert, sql});
  generator_.AssignTokens(requests);
  for (int index = 0; index < kAttemptCount; ++index) {
    const Duration delay =
        environment_.random.DrawLogUniform(1ms, environment_.config.max_fault_duration);
    environment_.runtime.Spawn([this, delay, attempt = requests.front()]() mutable {
      environment_.runtime.SleepFor(delay);
      client_.SendKeyedRequest(attempt, std::to_string(GetToken(attempt)));
      attempts_.push_back(std::move(attempt));
    });
  }
}

void KeyedWriter::CheckReplies(std::span<const Row> saved_rows) const {
  for (const ClientRequest& attempt : attempts_) {
    if (HasRetryableCode(attempt) || HasUnknownOutcome(attempt)) continue;
    const std::string code = attempt.error_code + GetOnlyStep(attempt).reply.error_code;
    const bool is_unchanged = GetOnlyStep(attempt).reply.affected_row_count == 0;
    if (is_unchanged) environment_.recorder.CountEvent("path: key without a change");
    const bool is_confirmed = (code.empty() && !is_unchanged) || code == kPartiallySavedCode;
    const bool is_saved = std::ranges::count(saved_rows, GetToken(attempt), &Row::token) != 0;
    environment_.recorder.CountEvent(is_confirmed ? "path: confirmed key" : "path: failed key");
    if (is_saved == is_confirmed) continue;
    environment_.recorder.ReportViolation("key rule", "request {} returns {}, but token {} is {}",
                                          attempt.number, code.empty() ? "OK" : code,
                                          GetToken(attempt), is_saved ? "saved" : "not saved");
  }
}

}  // namespace coldpage::simulator
