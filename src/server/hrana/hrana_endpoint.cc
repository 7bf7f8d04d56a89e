#include "server/hrana/hrana_endpoint.h"

#include <array>
#include <charconv>

#include "cluster/peer_protocol.h"
#include "db/engine/settings.h"
#include "fleet/statement_fingerprint.h"
#include "format/keys.h"
#include "server/admission/limits.h"
#include "server/api/pipeline_parser.h"
#include "server/hrana/database_endpoints.h"
#include "server/hrana/expired_baton.h"
#include "server/hrana/go_driver.h"
#include "server/hrana/implicit_close.h"
#include "server/hrana/request_span.h"
#include "server/hrana/serverless_refusals.h"
#include "server/hrana/sql_dump.h"
#include "server/http/database_url.h"
#include "server/http/serverless_client.h"
#include "server/query/pipeline_encoder.h"
#include "server/query/request_identity.h"
#include "server/streams/moved_stream.h"
#include "snapshot/hydration_suppression.h"
#include "util/checksum.h"
#include "util/exceptions.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

constexpr std::string_view kPathPrefix = "/db/";
// From a load balancer: an earlier request with this baton can have failed. See haproxy.cfg.
constexpr std::string_view kStaleBatonField = "Coldpage-Stale-Baton";
// From a load balancer, which then gets it in the reply: a number for this node, and one for the
// node that should get the database's next request. See haproxy.cfg.
constexpr std::string_view kAffinityField = "Coldpage-Affinity";
// From another node: see ClientProfile::may_have_lost_counters.
constexpr std::string_view kLostCountersField = "Coldpage-Lost-Counters";

std::optional<uint64_t> GetTokenIssueTime(const HttpHead& head, const Access& access) {
  if (!access.is_admin) return access.grant.issue_milliseconds;
  const std::string_view text = head.FindField(kTokenIssueTimeField);
  if (text.empty()) return std::nullopt;
  uint64_t issue_time = 0;
  std::from_chars(text.begin(), text.end(), issue_time);
  return issue_time;
}

bool IsCommitAllowedBySender(const HttpHead& head) {
  return !head.FindField(kCanCommitField).empty() || !head.FindField("Expect").empty();
}

std::shared_ptr<const SqlLimits> GetSqlLimits(const HttpHead& head, const Access& access) {
  if (!access.is_admin) return access.grant.sql_limits;
  const std::string_view text = head.FindField(kSqlLimitsField);
  if (text.empty()) return nullptr;
  auto limits = ParseSqlLimits(text);
  // A malformed field allows no table.
  return limits.ok() ? *std::move(limits)
                     : std::make_shared<const SqlLimits>(SqlLimits{std::map<std::string, bool>()});
}

// Another node states the permissions of its client in header fields.
RequestPermissions GetPermissions(const HttpHead& head, const Access& access) {
  return {.allows_writes =
              access.is_admin ? head.FindField(kReadOnlyField).empty() : access.grant.allows_writes,
          .token_issue_time = GetTokenIssueTime(head, access),
          .sql_limits = GetSqlLimits(head, access),
          .token_subject = access.is_admin
                               ? DecodeBase64Url(head.FindField(kTokenSubjectField)).value_or("")
                               : access.grant.subject};
}

PipelineRequest MakeQuery(HttpExchange& exchange, const Access& access) {
  PipelineRequest query{
      .database_name = std::string(HranaEndpoint::GetDatabaseName(exchange.GetPath())),
      .version_selector = exchange.GetQueryParameter("version"),
      .start_time = GetSystemRuntime().GetTime(),
      .start_cpu_time = GetThreadCpuTime(),
      .account = &exchange.GetAccount()};
  query.context.permissions = GetPermissions(exchange.GetHead(), access);
  query.context.permissions.allows_writes &= query.version_selector.empty();
  query.context.is_client_disconnected = [&exchange] { return exchange.IsClientDisconnected(); };
  return query;
}

bool IsNativeLibsqlClient(const HttpHead& head) {
  return head.FindField(kClientVersionField).starts_with(kNativeClientPrefix);
}

HttpResponse StreamDump(QueryRunner& runner, HttpExchange& exchange, const Access& access) {
  const auto make_query = [&] { return MakeQuery(exchange, access); };
  const auto write_dump = [&](const BodyConsumer& write) -> Status {
    RETURN_IF_ERROR(ValidateDatabaseName(make_query().database_name));
    return DumpDatabase(runner, make_query, write);
  };
  const Status status =
      exchange.StreamResponse("text/plain; charset=utf-8", write_dump, {}, &RequestScope::RunSend);
  return status.ok() ? HttpResponse() : MakeQueryErrorResponse(status);
}

// Returns an empty string unless `response` has the baton of a transaction.
std::string FindTransactionBaton(const HttpResponse& response) {
  const std::string baton = FindHeldBaton(response.body);
  return IsTransactionBaton(baton) ? baton : "";
}

// Returns whether a pipeline that only reads can leave a stream with a setting that cannot move.
// It is a lexical hint: QueryRunner checks the session after the pipeline has run.
bool MayConfigureStream(const Pipeline& pipeline) {
  return !ClosesStream(pipeline) &&
         std::ranges::any_of(pipeline.statements, [](const BoundStatement& statement) {
           return SqlTokenizer(statement.sql).ReadToken().Matches("PRAGMA");
         });
}

// A saturated node needs the fingerprint of each read, which costs far more than a checksum.
uint64_t ComputeCachedFingerprint(std::string_view sql) {
  static constinit thread_local std::array<std::pair<uint64_t, uint64_t>, 64> fingerprints{};
  const uint64_t checksum = ComputeChecksum(sql);
  auto& entry = fingerprints[checksum % fingerprints.size()];
  if (entry.first != checksum) entry = {checksum, ComputeStatementFingerprint(sql)};
  return entry.second;
}

uint64_t ComputeReadHash(const PipelineRequest& query) {
  uint64_t hash = ComputeChecksum(query.database_name);
  for (const BoundStatement& statement : query.pipeline.statements) {
    hash = hash * 31 + ComputeCachedFingerprint(statement.sql);
  }
  return hash;
}

// The result is positive, and fits a signed 32-bit integer.
uint64_t ComputeAffinityNumber(std::string_view node_id) {
  return ComputeChecksum(node_id) % INT32_MAX + 1;
}

// One pipeline or cursor request on its way through this node.
class RoutedQuery {
 public:
  RoutedQuery(const HranaEndpoint::Dependencies& node, HttpExchange& exchange, const Access& access,
              RoutingHistory history)
      : node_(node),
        exchange_(exchange),
        query_(MakeQuery(exchange, access)),
        is_forwarded_(history.is_forwarded),
        span_(node.span_exporter, exchange.GetHead(), is_forwarded_),
        request_{.database_name = query_.database_name,
                 .target = exchange.GetHead().target,
                 .prepare_copy = [this](PeerRequest& copy) { PrepareCopy(copy); },
                 .is_client_disconnected = query_.context.is_client_disconnected,
                 .history = std::move(history),
                 // A forwarded request sends heartbeats, which end with the call of Start.
                 .can_suspend = exchange.AllowsSuspension() && !is_forwarded_} {
    if (is_forwarded_) {
      entry_process_name_ = exchange.GetHead().FindField(kEntryProcessField);
      query_.is_offloaded = !exchange.GetHead().FindField(kOffloadedField).empty();
      query_.has_entry_node_failed = [this] {
        return node_.router.HasNodeFailedSince(std::string(GetEntryNodeId()), query_.start_time);
      };
    } else if (IsNativeLibsqlClient(exchange.GetHead())) {
      entry_process_name_ = node.router.GetProcessName();
    }
    query_.is_forwarded = is_forwarded_;
    query_.elapsed_time = request_.history.elapsed_time;
    query_.can_leave_queue = true;
    query_.fetch_remote_reply = [this] { return node_.router.FetchCachedReply(request_); };
    query_.is_owned_remotely = [this] { return node_.router.IsOwnedRemotely(request_); };
    query_.is_owner_draining = [this] {
      return node_.router.IsOwnerDraining(query_.database_name);
    };
  }

  const PipelineRequest& GetQuery() const { return query_; }
  const RequestSpan& GetSpan() const { return span_; }
  // If the last call of Run has suspended the query, returns the wait that precedes the next one.
  std::optional<InputWait> GetWait() const {
    return request_.pending_copy ? request_.pending_copy->request.GetWait() : std::nullopt;
  }

  Result<HttpResponse> Run() {
    if (!request_.pending_copy) return Start(exchange_.GetPath().ends_with("/cursor"));
    query_.start_cpu_time = GetThreadCpuTime();  // This can be another thread.
    return Dispatch();
  }

  // A node that does not serve must lose its clients.
  void AddAffinityField(HttpResponse& response) const {
    const std::string& node_id = node_.membership.GetLocalMember().node_id;
    if (exchange_.GetHead().FindField(kAffinityField).empty() || response.status_code != 200 ||
        !node_.membership.FindActiveMember(node_id)) {
      return;
    }
    response.fields.Add(
        kAffinityField,
        fmt::format(
            "{}/{}", ComputeAffinityNumber(node_id),
            ComputeAffinityNumber(was_last_copy_sent_ ? request_.replying_node_id : node_id)));
  }

  // Returns whether the result of Run is for a resent copy, and covers the earlier copies.
  bool IsResendSettled() const { return is_forwarded_ && was_dispatched_ && request_.IsResent(); }

  // For an exception of Run. Returns whether this or an earlier copy can have saved anything.
  bool MayHaveCommitted() const {
    return query_.context.commits.MayAnyAttemptHaveCommitted() || request_.IsResent() ||
           (identity_ && (identity_->key || identity_->is_resent));
  }

 private:
  Result<HttpResponse> Start(bool is_cursor) {
    RETURN_IF_ERROR(ValidateDatabaseName(query_.database_name));
    std::optional<HeartbeatSender::Registration> heartbeat;
    if (is_forwarded_) {
      heartbeat.emplace(node_.heartbeats, exchange_.GetConnection(),
                        !request_.history.failed_node_ids.empty());
    }
    std::string& body = exchange_.GetBody();
    ASSIGN_OR_RETURN(identity_, ReadRequestIdentity(exchange_.GetHead(), body, is_forwarded_,
                                                    node_.engine.GetScheduler()));
    if (is_forwarded_ && identity_ && !exchange_.GetHead().FindField(kCachedReplyField).empty()) {
      AttachIdentity();
      return node_.runner.WaitForCachedReply(query_);
    }
    if (!identity_ && !exchange_.GetHead().FindField("Expect").empty()) {
      return Status(StatusCode::kUnsupported,
                    "a node of release 0.1.0 has forwarded this write without any "
                    "Idempotency-Key that it had; stop that node");
    }
    ASSIGN_OR_RETURN(query_.pipeline, ParsePipeline(body, is_cursor, *query_.account));
    query_.pipeline.client = DescribeClient(query_.pipeline);
    if (query_.pipeline.client.IsServerless()) {
      RETURN_IF_ERROR(CheckDatabaseUrl(exchange_.GetHead(), query_.database_name));
    } else {
      exchange_.KeepHttpErrors();
    }
    ReplaceDroppedBaton(exchange_, query_.pipeline);
    // A refusal repeats the baton, which the load balancer would then accept again.
    if (auto refusal = RefuseUnsafeCall(); refusal && !HasStaleBaton()) return *std::move(refusal);
    RETURN_IF_ERROR(CheckGoWriteIsNotRepeated(query_.pipeline));
    if (auto reply = AcceptRollbackWithoutStream(query_.pipeline)) {
      return *std::move(reply);
    }
    closes_stream_after_error_ = RequiresClosedStreamAfterError(query_.pipeline);
    query_.ResolveStatelessBaton();
    // Only a node that moves a stream sends such a baton, which the rate limit never refuses.
    if (query_.stream_state.has_empty_transaction && !is_forwarded_) {
      return Status(StatusCode::kInvalidArgument, "no node has issued the baton");
    }
    if (query_.pipeline.baton || is_forwarded_) AttachIdentity();
    CloseStreamOfEndedEntryProcess();
    if (!HasStaleBaton()) node_.runner.GetStreamManager().DetachStream(query_, body.size());
    if (!query_.pipeline.baton) RETURN_IF_ERROR(ClassifyNewStream());
    return Dispatch();
  }

  // Empty if the sender has not named it.
  std::string_view GetEntryNodeId() const {
    return is_forwarded_ ? exchange_.GetHead().FindField(kEntryNodeField)
                         : node_.membership.GetLocalMember().node_id;
  }

  std::optional<HttpResponse> RefuseUnsafeCall() {
    const Pipeline& pipeline = query_.pipeline;
    if (!pipeline.client.IsServerless()) {
      return RefuseImplicitClose(pipeline, query_.database_name,
                                 node_.runner.EnforcesForeignKeys());
    }
    if (is_forwarded_) return std::nullopt;
    if (auto refusal = RefusePositionalNamedArguments(pipeline)) return refusal;
    const HttpHead& head = exchange_.GetHead();
    if (!GetDatabaseUrl(head).empty() ||
        IsDirectLocalRequest(head, node_.membership.GetLocalMember().url)) {
      return std::nullopt;
    }
    std::optional<HttpResponse> refusal =
        RefuseTransactionWithoutUrl(pipeline, query_.database_name);
    if (refusal) CloseStream(FindHeldBaton(exchange_.GetBody()));
    return refusal;
  }

  void CloseStream(const std::string& baton) {
    if (FindBatonNode(baton, query_.database_name)) {
      node_.stream_closer.CloseStream(baton, query_.start_time);
    }
  }

  // After a suspension, a second call takes the same path to the router.
  Result<HttpResponse> Dispatch() {
    Result<HttpResponse> response = query_.pipeline.baton ? ContinueStream() : StartStream();
    if (request_.pending_copy) return response;
    if (!is_forwarded_) {
      if (auto reply = ResetExpiredBaton(query_.pipeline, node_.membership.GetLocalMember().node_id,
                                         query_.database_name, response)) {
        CloseStream(*query_.pipeline.baton);
        response = *std::move(reply);
      }
      if (response.ok() && query_.pipeline.client.IsServerless()) SetBaseUrl(exchange_, *response);
    }
    if (auto error = response.ok() && closes_stream_after_error_
                         ? ConvertErrorForGoDriver(*response)
                         : std::nullopt) {
      CloseStream(FindHeldBaton(response->body));
      response = *std::move(error);
    }
    if (response.ok() && !entry_process_name_.empty()) {
      node_.runner.GetStreams().SetEntryProcess(FindTransactionBaton(*response),
                                                entry_process_name_);
    }
    // No node has run the query to its end, as after a wait for an outage of the store.
    if (!response.ok() && !is_forwarded_) node_.runner.RecordTiming(query_);
    if (was_last_copy_sent_) {
      node_.metrics.RecordQuery(QueryPath::kForwarded,
                                GetSystemRuntime().GetTime() - query_.start_time, 0);
    }
    return response;
  }

  ClientProfile DescribeClient(const Pipeline& pipeline) const {
    const std::string_view version = exchange_.GetHead().FindField(kClientVersionField);
    ClientProfile client{.is_go_driver = version.starts_with(kGoClientPrefix) ||
                                         version == kGoWebSocketVersion};
    if (IsNativeLibsqlClient(exchange_.GetHead())) {
      client.library = ClientProfile::Library::kNative;
    } else if (entry_process_name_.empty() && IsServerlessRequest(exchange_, pipeline)) {
      client.library = ClientProfile::Library::kServerless;
    }
    client.may_have_lost_counters = is_forwarded_
                                        ? !exchange_.GetHead().FindField(kLostCountersField).empty()
                                        : client.IsNative() && !client.is_go_driver;
    if (IsTursoPush(pipeline)) client.library = ClientProfile::Library::kTursoSync;
    if (pipeline.is_cursor) {
      client.protocol = ClientProfile::Protocol::kCursor;
    } else if (exchange_.GetPath().ends_with("/v2/pipeline")) {
      client.protocol = ClientProfile::Protocol::kVersion2Pipeline;
    }
    return client;
  }

  // The native client keeps its baton after a connection error, even one of ROLLBACK. So once the
  // process that delivered the baton has ended, the application can expect autocommit mode.
  void CloseStreamOfEndedEntryProcess() {
    if (!query_.pipeline.baton) return;
    const std::string& baton = *query_.pipeline.baton;
    StreamRegistry& streams = node_.runner.GetStreams();
    const std::string process_name = streams.GetEntryProcess(baton);
    if (!process_name.empty() && process_name != entry_process_name_ &&
        !node_.router.IsProcessRunning(process_name)) {
      streams.TakeStream(baton);
    }
  }

  // A request with a key can repeat one that has committed, and must get that reply.
  bool HasStaleBaton() const {
    return query_.pipeline.baton && IsTransactionBaton(*query_.pipeline.baton) &&
           !exchange_.GetHead().FindField(kStaleBatonField).empty() &&
           !(identity_ && identity_->key);
  }

  void AttachIdentity() {
    if (query_.identity || !identity_) return;
    query_.identity = identity_;
    if (!is_forwarded_) query_.identity->id.nonce = node_.engine.GetRuntime().GenerateRandom();
    request_.resendable_identity = &*query_.identity;
  }

  // Returns whether `response` refuses the request's id, which has then been replaced.
  bool RenewId(const Result<HttpResponse>& response) {
    return !is_forwarded_ && query_.identity && response.ok() &&
           RenewRefusedId(*response, *query_.identity);
  }

  Status ClassifyNewStream() {
    RETURN_IF_ERROR(ResolveStoredSql(query_.pipeline, query_.stored_sql, *query_.account));
    const PipelineEffect effect = query_.context.permissions.allows_writes
                                      ? ClassifyPipeline(query_.pipeline)
                                      : PipelineEffect::kReads;
    // A baton has led a detached stream here, so no other node can route it.
    if (query_.is_detached_stream) request_.history = {};
    query_.context.permissions.allows_commit =
        !is_forwarded_ || IsCommitAllowedBySender(exchange_.GetHead());
    request_.can_commit = query_.context.permissions.allows_commit &&
                          (effect == PipelineEffect::kCanCommit || request_.history.is_forwarded);
    // An open transaction cannot move to another node, and its next request may write.
    request_.may_take_lock =
        effect == PipelineEffect::kLocks ||
        (query_.context.permissions.allows_writes &&
         (query_.stream_state.has_empty_transaction || MayLeaveTransactionOpen(query_.pipeline)));
    return {};
  }

  Result<HttpResponse> StartStream() {
    // Any node can read a past version, and a peer of release 0.3.0 would ignore the parameter.
    if (!query_.version_selector.empty()) return RunLocally();
    if (query_.is_offloaded) {
      if (node_.rebalancer.AcceptsOffloadedReads()) return RunLocally();
      return HttpResponse{.status_code = kNotServingStatusCode};
    }
    RETURN_IF_ERROR(CheckCanForwardWrite([this] {
      return !node_.membership.IsPlacedLocally(query_.database_name) || query_.is_owned_remotely();
    }));
    for (;;) {
      if (request_.can_commit) AttachIdentity();
      ASSIGN_OR_RETURN(HttpResponse response, RouteToOwner());
      if (response.status_code == kWakeDeclinedStatusCode && !is_forwarded_ &&
          !std::exchange(was_wake_declined_, true)) {
        if (auto local_response = RunDeclinedWake(response)) return *std::move(local_response);
        continue;
      }
      // The classification is only a hint, which SQLite on the executing node can contradict.
      if (response.status_code != kCommitNotAllowedStatusCode ||
          !query_.context.permissions.allows_commit || std::exchange(request_.can_commit, true)) {
        return response;
      }
    }
  }

  Result<HttpResponse> ContinueStream() {
    const std::optional<std::string_view> node_id =
        FindBatonNode(*query_.pipeline.baton, query_.database_name);
    if (!node_id) return MakeStreamExpiredResponse("the baton is not for this database");
    if (IsAbortedBaton(*query_.pipeline.baton)) {
      return MakeStreamExpiredResponse("an earlier error has ended its transaction; send ROLLBACK");
    }
    if (HasStaleBaton()) {
      return MakeStreamExpiredResponse(
          "the load balancer has lost a request of its transaction, or did not deliver its baton; "
          "send ROLLBACK, and route each client through one instance of the load balancer");
    }
    const bool is_local = *node_id == node_.membership.GetLocalMember().node_id;
    // A peer of release 0.3.0 would ignore the parameter.
    if (!is_local && !query_.version_selector.empty()) {
      RETURN_IF_ERROR(RequireFencedStore(node_.engine, "another node's stream on a past version"));
    }
    request_.can_commit = query_.context.permissions.allows_writes;
    RETURN_IF_ERROR(CheckCanForwardWrite([is_local] { return !is_local; }));
    if (!is_local && request_.history.owner.node_id == *node_id) return RouteToOwner();  // A relay.
    const Status unreachable_error(StatusCode::kNotFound, "its node is unreachable");
    Result<HttpResponse> response = unreachable_error;
    if (is_local || !is_forwarded_) {
      do {
        response = is_local ? RunLocally()
                            : node_.router.ForwardToNode(*node_id, request_, /*allows_relay=*/true);
      } while (RenewId(response));
    }
    // A node of release 0.4.0 relays a baton only in a resent copy of a request that can commit.
    if (response.ok() && IsStreamExpiredResponse(*response) &&
        response->body == MakeStreamExpiredResponse(unreachable_error.message()).body) {
      if (request_.can_commit && query_.identity) {
        query_.identity->is_resent = true;
        response = unreachable_error;
      } else {
        response = node_.router.ForwardToNode(*node_id, request_, /*allows_relay=*/false);
      }
    }
    // Only the owner can tell whether another copy has committed.
    if (response.status().code() == (is_local ? StatusCode::kFenced : StatusCode::kNotFound) &&
        query_.context.permissions.allows_writes && query_.identity &&
        (query_.identity->is_resent || query_.identity->key)) {
      response = RouteToOwner();
    }
    if (response.status().code() != StatusCode::kNotFound) return response;
    return MakeStreamExpiredResponse(response.status().message());
  }

  Result<HttpResponse> RouteToOwner() {
    was_dispatched_ = true;
    for (;;) {
      Result<HttpResponse> response =
          node_.router.RouteRequest(request_, [this] { return RunOrDecline(); });
      if (!RenewId(response)) return response;
    }
  }

  // Returns whether the query is a read that needs neither the owner nor a stream of this node.
  bool CanMoveWake() const {
    // Whether stored SQL can move depends on the size of the stream's next request.
    if (!query_.stored_sql.texts.empty() && !ClosesStream(query_.pipeline)) return false;
    return !query_.pipeline.baton && !query_.is_detached_stream && !query_.identity &&
           !request_.can_commit && !request_.may_take_lock && !MayConfigureStream(query_.pipeline);
  }

  // Runs the query on its entry node. Returns nullopt if it must be routed again.
  std::optional<Result<HttpResponse>> RunDeclinedWake(const HttpResponse& refusal) {
    const std::optional<Duration> backlog = ParseWakeBacklog(refusal.body);
    if (!backlog || !node_.rebalancer.CanRunDeclinedWake()) return std::nullopt;
    query_.wake_limit = {GetMaxEntryBacklog(*backlog)};
    query_.context.permissions.allows_commit = false;  // The classification is only a hint.
    const HydrationSuppression hydration_suppression;  // Later requests do not run here.
    Result<HttpResponse> response = RunLocally();
    query_.context.permissions.allows_commit = true;
    query_.wake_limit.reset();
    const StatusCode code = response.status().code();
    if (code == StatusCode::kOverloaded || code == StatusCode::kFenced ||
        code == StatusCode::kCommitNotAllowed) {
      return std::nullopt;
    }
    node_.rebalancer.RecordAcceptedWake();
    return response;
  }

  // Runs the query on this node, unless it is a wake that its sender would finish sooner.
  Result<HttpResponse> RunOrDecline() {
    const std::optional<Duration> entry_backlog =
        is_forwarded_ ? ParseWakeBacklog(exchange_.GetHead().FindField(kWakeBacklogField))
                      : std::nullopt;
    const std::optional<Duration> max_backlog =
        entry_backlog ? node_.rebalancer.FindMaxWakeBacklog(query_.database_name, *entry_backlog)
                      : std::nullopt;
    if (!max_backlog) return RunLocally();
    query_.wake_limit = {*max_backlog};
    Result<HttpResponse> response = RunLocally();
    const std::optional<Duration> backlog = std::exchange(query_.wake_limit, {})->excessive_backlog;
    if (!backlog) return response;
    node_.rebalancer.RecordDeclinedWake(query_.database_name);
    return HttpResponse{.status_code = kWakeDeclinedStatusCode,
                        .body = FormatWakeBacklog(*backlog)};
  }

  DatabaseTraffic::QueryDescription DescribeTraffic() const {
    if (!query_.version_selector.empty()) return {};
    if (query_.pipeline.baton) return {OwnershipUse::kHeldStream};
    if (request_.can_commit || request_.may_take_lock || MayConfigureStream(query_.pipeline)) {
      return {OwnershipUse::kNewStream};
    }
    if (!node_.rebalancer.MayOffloadReads() || query_.is_offloaded || query_.identity) return {};
    return {.read_hash = ComputeReadHash(query_)};
  }

  // Runs the query on this node, unless it is an expensive read of a hot database.
  Result<HttpResponse> RunLocally() {
    was_dispatched_ = true;
    request_.can_suspend = false;
    if (auto refusal = node_.runner.GetThrottle().CheckRequest(query_)) {
      was_last_copy_sent_ = false;
      return *std::move(refusal);
    }
    const DatabaseTraffic::QueryDescription description = DescribeTraffic();
    if (description.read_hash) {
      if (auto response = node_.rebalancer.OffloadRead(request_, *description.read_hash)) {
        return *std::move(response);
      }
    }
    DatabaseTraffic::Registration registration(node_.rebalancer.GetTraffic(), description);
    RETURN_IF_ERROR(registration.BeginQuery(query_.database_name));
    was_last_copy_sent_ = false;
    query_.has_store_error = false;
    query_.may_be_resent = is_forwarded_ && request_.resendable_identity != nullptr;
    Result<HttpResponse> response = node_.runner.RunQuery(query_);
    registration.SetCpuTime(GetThreadCpuTime() - query_.start_cpu_time);
    // The sender of a forwarded request has resent it after a stalled heartbeat.
    if (is_forwarded_ || !IsIsolated(node_.engine)) return response;
    const StatusCode code = response.status().code();
    const bool has_failed = code == StatusCode::kUnavailable ||
                            (request_.resendable_identity &&
                             (code == StatusCode::kCommitUnknown || query_.has_store_error));
    if (!has_failed) return response;
    if (request_.resendable_identity) request_.resendable_identity->is_resent = true;
    return Status(StatusCode::kFenced, "this node is cut off from the store");
  }

  void PrepareCopy(PeerRequest& copy) {
    was_last_copy_sent_ = true;
    if (request_.can_commit) query_.context.commits.RecordForwardedAttempt();
    if (query_.is_detached_stream && !std::exchange(has_moved_stream_, true)) {
      AppendMovedStream(exchange_.GetBody(), query_.pipeline, query_.stored_sql,
                        EncodeStatelessBaton(node_.membership.GetLocalMember().node_id,
                                             query_.database_name, query_.stream_state));
    }
    copy.body = exchange_.GetBody();
    if (!query_.context.permissions.allows_writes) copy.fields.Add(kReadOnlyField, "true");
    if (query_.pipeline.client.IsNativeCursor())
      copy.fields.Add(kClientVersionField, kNativeClientPrefix);
    if (query_.pipeline.client.may_have_lost_counters) copy.fields.Add(kLostCountersField, "true");
    if (!entry_process_name_.empty()) copy.fields.Add(kEntryProcessField, entry_process_name_);
    if (request_.can_commit || request_.may_take_lock) {
      copy.fields.Add(kEntryNodeField, GetEntryNodeId());
    }
    if (query_.context.permissions.token_issue_time) {
      copy.fields.Add(kTokenIssueTimeField,
                      std::to_string(*query_.context.permissions.token_issue_time));
    }
    if (query_.context.permissions.sql_limits)
      copy.fields.Add(kSqlLimitsField, FormatSqlLimits(*query_.context.permissions.sql_limits));
    if (!query_.context.permissions.token_subject.empty()) {
      copy.fields.Add(kTokenSubjectField,
                      EncodeBase64Url(query_.context.permissions.token_subject));
    }
    if (!is_forwarded_ && !was_wake_declined_ && node_.rebalancer.MayRunDeclinedWakes() &&
        CanMoveWake()) {
      copy.fields.Add(kWakeBacklogField,
                      FormatWakeBacklog(node_.runner.GetAdmission().GetWakeBacklog()));
    }
    if (query_.identity) AddIdentityField(*query_.identity, copy.fields);
    span_.AddTraceParentField(copy.fields);
    copy.get_cancellation_target = [this] {
      if (!query_.identity) return std::string();
      const uint64_t nonce = query_.identity->id.nonce;
      const bool may_be_resent =
          is_forwarded_ && !node_.runner.GetReplies().IsRequestCancelled(nonce);
      return may_be_resent ? "" : fmt::format("{}{}", kCancelRequestPathPrefix, nonce);
    };
    // A client that has only closed its sending side still reads the reply. No stream may outlast
    // it.
    copy.awaits_cancelled_reply = !is_forwarded_ && ClosesStream(query_.pipeline);
    copy.check_progress = [this](uint64_t body_bytes) -> Status {
      Status status = body_bytes == 0 && exchange_.IsClientDisconnected()
                          ? Status(StatusCode::kCancelled, "the client disconnected")
                          : ChargeForwardedReply(body_bytes);
      query_.is_timing_recorded |= !status.ok();  // The peer records an abandoned copy.
      return status;
    };
  }

  // Without its reply, the outcome of a write is unknown. So one such reply can exceed the
  // database's share, and CheckCanForwardWrite then refuses further writes.
  Status ChargeForwardedReply(uint64_t body_bytes) {
    Status status = query_.account->Add(body_bytes);
    if (status.ok() || !request_.can_commit) return status;
    if (node_.budget.IsAboveShare(query_.database_name)) {
      return MakeError(StatusCode::kCommitUnknown,
                       "the request has run, but its reply of {} bytes was discarded: {}",
                       body_bytes, status.message());
    }
    query_.account->ForceAdd(body_bytes);
    return {};
  }

  // Call it before the first copy is sent.
  Status CheckCanForwardWrite(const std::function<bool()>& is_remote) const {
    if (!request_.can_commit || is_forwarded_ || was_last_copy_sent_ ||
        !node_.budget.IsAboveShare(query_.database_name) || !is_remote()) {
      return {};
    }
    return {StatusCode::kOverloaded,
            "the database has exceeded its share of this node's request memory"};
  }

  const HranaEndpoint::Dependencies& node_;
  HttpExchange& exchange_;
  PipelineRequest query_;
  const bool is_forwarded_;
  const RequestSpan span_;
  RoutedRequest request_;
  std::optional<RequestIdentity> identity_;  // A read of a new stream does not use it.
  std::string entry_process_name_;           // See kEntryProcessField.
  bool closes_stream_after_error_ = false;   // See RequiresClosedStreamAfterError.
  bool has_moved_stream_ = false;
  bool was_dispatched_ = false;  // To the router or the query runner.
  bool was_last_copy_sent_ = false;
  bool was_wake_declined_ = false;
};

}  // namespace

std::string_view HranaEndpoint::GetDatabaseName(std::string_view path) {
  path.remove_prefix(kPathPrefix.size());
  return path.substr(0, path.find('/'));
}

std::string_view HranaEndpoint::GetEndpoint(std::string_view path) {
  path.remove_prefix(kPathPrefix.size() + GetDatabaseName(path).size());
  // The clients of embedded replicas append their paths to a URL with its trailing slash.
  if (path.starts_with("//")) path.remove_prefix(1);
  return RemoveTransactionSegment(path);
}

HttpResponse HranaEndpoint::HandleRequest(HttpExchange& exchange, const Access& access) {
  const HttpHead& head = exchange.GetHead();
  const std::string_view path = exchange.GetPath();
  const std::string_view database_name = GetDatabaseName(path);
  const std::string_view endpoint = GetEndpoint(path);
  const bool is_query =
      head.method == "POST" &&
      (endpoint == "/v2/pipeline" || endpoint == "/v3/pipeline" || endpoint == "/v3/cursor");
  const bool is_dump = head.method == "GET" && endpoint == "/dump";
  RoutingHistory history = access.is_admin ? ParseRoutingHistory(head) : RoutingHistory();
  const bool is_forwarded = history.is_forwarded;  // Its sender can resend it with the same baton.
  std::optional<TimePoint> request_time;           // Once the body has arrived.
  HttpResponse response = [&] {
    if (!is_query && !is_dump) return MakeUnknownEndpointResponse(endpoint);
    // A dump does not use its body, so that takes no memory.
    const auto discard_bytes = [](std::string_view) { return Status(); };
    Status status = is_dump ? exchange.ReadBody(kMaxRequestBodyBytes, discard_bytes) : Status();
    if (status.ok()) status = exchange.BufferBody(node_.budget, database_name);
    if (!status.ok()) return MakeErrorResponse(status);
    request_time = GetSystemRuntime().GetTime();
    return is_dump ? StreamDump(node_.runner, exchange, access)
                   : HandleQuery(exchange, access, std::move(history));
  }();
  if (is_forwarded)
    response.fields.Add(kLoadField, FormatNodeLoad(node_.membership.GetLocalLoad()));
  if (response.status_code == 200 || is_forwarded) return response;
  if (const std::string baton = FindHeldBaton(exchange.GetBody());
      FindBatonNode(baton, database_name)) {
    node_.stream_closer.CloseStream(baton, request_time.value_or(GetSystemRuntime().GetTime()));
  }
  return response;
}

HttpResponse HranaEndpoint::HandleQuery(HttpExchange& exchange, const Access& access,
                                        RoutingHistory history) {
  auto routed_query = std::static_pointer_cast<RoutedQuery>(exchange.ResumeHandler());
  if (!routed_query) {
    routed_query = std::make_shared<RoutedQuery>(node_, exchange, access, std::move(history));
  }
  const PipelineRequest& query = routed_query->GetQuery();
  try {
    Result<HttpResponse> response = routed_query->Run();
    if (const std::optional<InputWait> wait = routed_query->GetWait()) {
      exchange.SuspendHandler(*wait, std::move(routed_query));
      return {};
    }
    if (!query.is_forwarded) node_.runner.GetMovedStreams().RecordQueryEnd(query, response);
    if (response.ok()) {
      AdaptResponseToClient(query.pipeline.client, *response);
      routed_query->AddAffinityField(*response);
      if (!query.is_forwarded && query.pipeline.client.IsNative()) {
        const std::string baton = FindTransactionBaton(*response);
        if (!baton.empty() && GetBatonNodeId(baton) != node_.membership.GetLocalMember().node_id) {
          native_baton_time_ = GetSystemRuntime().GetTime();
        }
      }
    } else {
      response = MakeQueryErrorResponse(response.status());
    }
    if (routed_query->IsResendSettled()) response->fields.Add(kSettledField, "true");
    routed_query->GetSpan().FinishSpan(query, *response);
    return *std::move(response);
  } catch (const std::exception& exception) {
    // An allocation can fail after a commit, and every other code promises that nothing was saved.
    const Status status = ReportException(exception);
    return MakeErrorResponse(routed_query->MayHaveCommitted()
                                 ? Status(StatusCode::kCommitUnknown, status.message())
                                 : status);
  }
}

}  // namespace coldpage
