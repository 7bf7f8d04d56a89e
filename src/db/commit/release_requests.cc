#include "db/commit/release_requests.h"

namespace coldpage {
namespace {

constexpr Duration kRequestTimeout = std::chrono::milliseconds(800);
constexpr Duration kReleaseStopCheckInterval = std::chrono::milliseconds(100);

std::string GetRequestKey(const std::string& node_id) { return "releases/" + node_id; }

FetchOptions GetFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "release request"},
          .timeout = kRequestTimeout};
}

Status SendDirectRequest(EngineContext& engine, const LeaseRecord& holder,
                         const std::string& database_name, ReleaseCondition condition) {
  if (holder.url.empty()) {
    // The nonce gives a repeated request a new ETag.
    Bytes body(fmt::format("{}\n{:016x}", database_name, engine.runtime.GenerateRandom()));
    return engine.scheduler
        .Execute({.method = StoreMethod::kPut,
                  .key = GetRequestKey(holder.node_id),
                  .body = std::move(body)},
                 GetFetchOptions())
        .status();
  }
  if (!engine.options.peer_client) {
    return {StatusCode::kUnsupported, "this process has no peer client to request a release"};
  }
  return engine.options.peer_client->RequestRelease(holder.url, database_name, condition,
                                                    kRequestTimeout);
}

}  // namespace

Status RequestRelease(EngineContext& engine, const LeaseRecord& holder,
                      const std::string& database_name, ReleaseCondition condition,
                      const std::function<bool()>& should_stop) {
  std::optional<Future<Status>> request;
  // A holder that does not poll is revoked only after its lease duration, so that wait starts
  // first.
  if (!holder.IsPolled()) request = engine.revoker.StartRequest(GetHolder(holder), "");
  Status send_status;
  // A request in the store has no condition.
  const bool is_unconditional =
      condition == ReleaseCondition::kAlways || condition == ReleaseCondition::kPreempt;
  if (!holder.url.empty() || (is_unconditional && !holder.IsPolled())) {
    send_status = SendDirectRequest(engine, holder, database_name, condition);
    if (send_status.ok()) return {};
    if (condition == ReleaseCondition::kForReader && send_status.code() == StatusCode::kBusy) {
      return {StatusCode::kUnsupported, "only a writer can end the owner's idle transaction"};
    }
  }
  RETURN_IF_ERROR(engine.probe.WaitForResult());
  // A process without the nodes' token takes no database from a running node.
  const bool uses_lease =
      is_unconditional && holder.IsPolled() && send_status.code() != StatusCode::kPermissionDenied;
  if (uses_lease && condition == ReleaseCondition::kPreempt && !holder.url.empty()) {
    engine.revoker.StartRequest(GetHolder(holder), kPreemptionPrefix + database_name);
  }
  const Future<Status> result =
      request ? *request
              : engine.revoker.StartRequest(GetHolder(holder), uses_lease ? database_name : "");
  while (should_stop && !result.WaitUntil(engine.runtime.GetTime() + kReleaseStopCheckInterval)) {
    if (should_stop()) return {StatusCode::kCancelled, "the wait was stopped"};
  }
  const Status& status = result.WaitForValue();
  if (status.code() != StatusCode::kBusy) return status;
  return uses_lease ? Status() : send_status;
}

void PollPreviousReleaseRequests(EngineContext& engine,
                                 const std::function<void(const std::string&)>& release_database) {
  const LeaseOptions& lease = *engine.options.lease;
  std::string etag;
  while (!engine.store_format.GetFeatures().polls_leases &&
         engine.shutdown.SleepFor(kRequestTimeout)) {
    const Result<StoreResponse> response = engine.scheduler.Execute(
        {.key = GetRequestKey(lease.node_id), .if_none_match = etag}, GetFetchOptions());
    if (!response.ok() || response->is_not_modified) continue;
    etag = response->etag;
    const std::string_view body = response->body.view();
    release_database(std::string(body.substr(0, body.find('\n'))));
  }
}

}  // namespace coldpage
