#include "db/commit/release_requests.h"

namespace coldpage {
namespace {

constexpr Duration kRequestTimeout = std::chrono::milliseconds(800);
constexpr Duration kReleaseStopCheckInterval = std::chrono::milliseconds(100);

Status SendDirectRequest(EngineContext& engine, const LeaseRecord& holder,
                         const std::string& database_name, ReleaseCondition condition) {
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
  Status send_status;
  if (!holder.url.empty()) {
    send_status = SendDirectRequest(engine, holder, database_name, condition);
    if (send_status.ok()) return {};
    if (condition == ReleaseCondition::kForReader && send_status.code() == StatusCode::kBusy) {
      return {StatusCode::kUnsupported, "only a writer can end the owner's idle transaction"};
    }
  }
  RETURN_IF_ERROR(engine.probe.WaitForResult());
  // A request in the store has no condition.
  const bool is_unconditional =
      condition == ReleaseCondition::kAlways || condition == ReleaseCondition::kPreempt;
  // A process without the nodes' token takes no database from a running node.
  const bool uses_lease = is_unconditional && send_status.code() != StatusCode::kPermissionDenied;
  if (uses_lease && condition == ReleaseCondition::kPreempt && !holder.url.empty()) {
    engine.revoker.StartRequest(GetHolder(holder), kPreemptionPrefix + database_name);
  }
  const Future<Status> result =
      engine.revoker.StartRequest(GetHolder(holder), uses_lease ? database_name : "");
  while (should_stop && !result.WaitUntil(engine.runtime.GetTime() + kReleaseStopCheckInterval)) {
    if (should_stop()) return {StatusCode::kCancelled, "the wait was stopped"};
  }
  const Status& status = result.WaitForValue();
  if (status.code() != StatusCode::kBusy) return status;
  return uses_lease ? Status() : send_status;
}

}  // namespace coldpage
