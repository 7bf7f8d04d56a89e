#include "server/query/request_throttle.h"

#include "server/auth/token_validity.h"
#include "util/exceptions.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

uint32_t GetMaxRequestRate(const ManifestTracker& tracker) {
  const ManifestPointer latest = tracker.GetLatest();
  return latest ? latest->manifest.settings().max_request_rate() : 0;
}

// The sender of an offloaded read has counted it, and the queries of a dump are not the client's.
// A request without a statement is free only if it closes its stream, or needs neither a held
// stream nor the current manifest.
bool IsSubjectToRateLimit(const PipelineRequest& query) {
  if (query.is_offloaded || query.consume_row) return false;
  return !query.pipeline.statements.empty() || query.HoldsStreamWithoutStatement() ||
         (!query.version_selector.empty() && !ClosesStream(query.pipeline));
}

HttpResponse MakeRateLimitResponse(uint32_t max_rate) {
  HttpResponse response = MakeErrorResponse(
      429, {"RATE_LIMITED",
            fmt::format("the database has reached its limit of {} requests per second, so this "
                        "request did not run; repeat it after a second, send statements in "
                        "batches, or ask an operator to raise --max-request-rate",
                        max_rate)});
  response.fields.Add("Retry-After", "1");
  return response;
}

}  // namespace

std::optional<HttpResponse> RequestThrottle::CheckRequest(PipelineRequest& query) {
  if (!IsSubjectToRateLimit(query) || query.rate_decision.max_rate != 0) return std::nullopt;
  const std::string& name = query.database_name;
  if (!limiter_.HasLimit(name)) return std::nullopt;
  // The query's scope reports the error.
  if (CheckTokenValidity(engine_, {name, query.context.permissions.token_issue_time}).code() ==
      StatusCode::kTokenRevoked) {
    return std::nullopt;
  }
  const bool can_be_refused = !query.pipeline.baton && !query.is_detached_stream &&
                              !query.stream_state.has_empty_transaction &&
                              !(query.identity && query.identity->is_resent);
  RequestRateLimiter::Decision decision =
      limiter_.AcquireToken(name, can_be_refused, query.start_time);
  if (decision.is_refused) {
    // After an error of the store, the known limit stays.
    if (const Result<uint32_t> rate = ReadCurrentLimit(name); rate.ok()) {
      limiter_.SetLimit(name, *rate);
    }
    decision = limiter_.AcquireToken(name, can_be_refused, GetSystemRuntime().GetTime());
  }
  if (!decision.is_refused) {
    query.rate_decision = decision;
    return std::nullopt;
  }
  profile_.RecordSample(
      name, {}, {.cpu_time = GetThreadCpuTime() - query.start_cpu_time, .is_refused = true});
  return MakeRateLimitResponse(decision.max_rate);
}

Result<uint32_t> RequestThrottle::ReadCurrentLimit(const std::string& database_name) {
  ASSIGN_OR_RETURN(const auto database, engine_.OpenHandle(database_name));
  ManifestTracker& tracker = database->GetReader().GetTracker();
  if (!database->CanReadUnderLease()) RETURN_IF_ERROR(tracker.Refresh());
  return GetMaxRequestRate(tracker);
}

void RequestThrottle::UpdateLimit(PipelineRequest& query, const ManifestTracker& tracker) {
  const uint32_t max_rate = GetMaxRequestRate(tracker);
  if (max_rate == query.rate_decision.max_rate || !IsSubjectToRateLimit(query)) return;
  // The query can have committed.
  LogExceptions([&] { limiter_.SetLimit(query.database_name, max_rate); });
  limiter_.AcquireToken(query.database_name, /*can_be_refused=*/false,
                        GetSystemRuntime().GetTime());
  query.rate_decision = {max_rate};
}

}  // namespace coldpage
