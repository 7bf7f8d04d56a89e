#include "db/release_requests.h"

#include "util/log.h"

namespace coldpage {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(1);

std::string GetRequestKey(const std::string& node_id) { return "releases/" + node_id; }

FetchOptions GetFetchOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "release request"},
          .timeout = kRequestTimeout};
}

}  // namespace

Status RequestRelease(EngineContext& engine, const LeaseRecord& holder,
                      const std::string& database_name) {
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
  return engine.options.peer_client->RequestRelease(holder.url, database_name, kRequestTimeout);
}

void PollReleaseRequests(EngineContext& engine, const LeaseOptions& lease,
                         const std::function<Status(const std::string&)>& release_database) {
  std::string etag;
  while (engine.shutdown.SleepFor(lease.renewal_interval)) {
    const Result<StoreResponse> response = engine.scheduler.Execute(
        {.key = GetRequestKey(lease.node_id), .if_none_match = etag}, GetFetchOptions());
    if (!response.ok() || response->is_not_modified) continue;
    etag = response->etag;
    const std::string_view body = response->body.view();
    const Status status = release_database(std::string(body.substr(0, body.find('\n'))));
    if (!status.ok()) GetLogger().warn("requested release failed: {}", status.ToString());
  }
}

}  // namespace coldpage
