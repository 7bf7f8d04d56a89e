#pragma once

#include "db/manifest/request_records.h"
#include "server/admission/admission_controller.h"
#include "server/admission/request_rate_limiter.h"
#include "server/query/pipeline_executor.h"

namespace coldpage {

// A client's request, as far as it has been checked.
struct PipelineRequest {
  bool IsWakeDeclined() const { return wake_limit && wake_limit->excessive_backlog; }
  // Returns whether this is the entry node of a wake that its placement node has declined.
  bool IsWakeAccepted() const { return wake_limit && !is_forwarded; }
  Duration GetRemainingWaitTime() const {
    return std::max<Duration>(wait_deadline + throttled_duration - GetSystemRuntime().GetTime(),
                              {});
  }
  // A dump runs one query for each of its statements, and counts as one request.
  bool ContinuesDump() const { return consume_row && pipeline.baton; }
  // Returns whether it has no statement, and opens or continues a stream that a node holds.
  bool HoldsStreamWithoutStatement() const {
    return pipeline.statements.empty() && !ClosesStream(pipeline) &&
           (pipeline.baton || is_detached_stream || stream_state.has_empty_transaction ||
            !stored_sql.texts.empty());
  }
  // Replaces a stateless baton by `stream_state`, after which the query is a new stream.
  void ResolveStatelessBaton() {
    if (!pipeline.baton) return;
    if (const auto state = DecodeStatelessBaton(*pipeline.baton, database_name)) {
      stream_state = *state;
      pipeline.baton.reset();
    }
  }

  std::string database_name;
  std::string version_selector;  // Empty for the current version. See ConnectionOptions.
  RequestContext context;
  Pipeline pipeline;
  uint64_t fingerprint = 0;          // See ComputeRequestFingerprint.
  StoredSql stored_sql;              // Of a new stream, whose pipeline is already resolved.
  PortableStreamState stream_state;  // With which a new stream starts.
  bool is_detached_stream = false;   // See StreamManager::DetachStream.
  bool has_store_error = false;      // Set by RunQuery if a statement could not reach the store.
  bool has_local_stream = false;     // Set by RunQuery if this node holds the stream afterwards.
  bool is_timing_recorded = false;   // See QueryRunner::RecordTiming.
  bool is_forwarded = false;
  // A read that its sender can run too. RunQuery returns an error if this node fails or stalls.
  bool is_offloaded = false;
  bool can_leave_queue = false;      // See StreamManager::SetReroutesWaiters.
  bool may_be_resent = false;        // Its sender is a node, which disconnects before it resends.
  Duration upgrade_lock_timeout{0};  // Set by RunQuery. See RequestOptions.
  TimePoint start_time;
  Duration elapsed_time{0};  // Since the request reached its entry node, at `start_time`.
  // Set by RunQuery. It ends the waits for other transactions, in every copy of the request.
  TimePoint wait_deadline;
  Duration start_cpu_time{0};
  RequestRateLimiter::Decision rate_decision;  // See RequestThrottle.
  Duration throttled_duration{0};              // See StreamManager::WaitForRateLimit.
  std::shared_ptr<QueryTrace> trace;           // Set by RunQuery, unless it has a cached reply.
  std::string first_error_code;                // Set by RunQuery if a statement has failed.
  std::optional<WakeLimit> wake_limit;
  MemoryAccount* account = nullptr;
  std::function<bool()> is_owned_remotely;  // Optional. See Router::IsOwnedRemotely.
  std::function<bool()> is_owner_draining;  // Optional. See Router::IsOwnerDraining.
  // Optional. See Router::HasNodeFailedSince.
  std::function<bool()> has_entry_node_failed;
  // Optional. See Router::FetchCachedReply.
  std::function<std::optional<HttpResponse>()> fetch_remote_reply;
  // If set, at most one copy of the query commits. See server/query/request_attempt.h.
  std::optional<RequestIdentity> identity;
  // For a read that the node makes itself. If set, it receives the rows instead of the response,
  // and the error of a statement becomes that of the query.
  RowConsumer consume_row;
};

}  // namespace coldpage
