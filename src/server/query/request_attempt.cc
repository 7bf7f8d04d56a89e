#include "server/query/request_attempt.h"

#include "db/engine/request_tracking.h"
#include "server/auth/token_validity.h"
#include "server/query/pipeline_request.h"
#include "server/query/request_identity.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

// A sender also disconnects when it resends a request. Its next copy normally arrives in this time.
constexpr Duration kResendGracePeriod = std::chrono::seconds(2);
// The writer lock can be between two transactions at the deadline, and an unknown outcome is worse
// than a late reply.
constexpr Duration kMinFenceLockTimeout = std::chrono::seconds(1);

IdempotencyKey GetKeyOrZero(const RequestIdentity& identity) {
  return identity.key.value_or(IdempotencyKey());
}

uint64_t GetIssueTime(const PipelineRequest& query) {
  return query.context.permissions.token_issue_time.value_or(UINT64_MAX);
}

uint64_t HashSqlLimits(const PipelineRequest& query) {
  if (!query.context.permissions.sql_limits) return 0;
  if (!query.context.permissions.sql_limits->tables) return 1;
  uint64_t hash = 2;
  for (const auto& [name, is_writable] : *query.context.permissions.sql_limits->tables) {
    hash = ComputeChecksum(name, hash + (is_writable ? 1 : 0));
  }
  return hash;
}

// After these, the client keeps its key. Without a valid token or a database, or in a quarantine,
// no record is saved.
bool KeepsKeyUsable(StatusCode code) {
  return IsRetryableByClient(code) || code == StatusCode::kCommitUnknown ||
         code == StatusCode::kTokenRevoked || code == StatusCode::kNoSuchDatabase ||
         code == StatusCode::kQuarantined;
}

StatusCode FindFirstErrorCode(const PipelineOutcome& outcome) {
  for (const StatementOutcome& statement : outcome.statements) {
    if (statement.error) return statement.error->status_code;
  }
  return StatusCode::kOk;
}

// Returns whether a query without a baton writes only inside a transaction that it does not end.
bool WritesOnlyInOpenTransaction(const PipelineRequest& query) {
  const Pipeline& pipeline = query.pipeline;
  size_t write_count = 0;
  for (const StatementSettings& settings : pipeline.settings) {
    if (settings.analysis.ends_transaction) return false;
    write_count += settings.analysis.is_repeatable ? 0 : 1;
  }
  if (write_count != 1) return false;  // A second write commits after a ROLLBACK conflict.
  std::string_view first_sql = pipeline.statements.front().sql;
  const StatementKind first_kind = ConsumeStatement(first_sql).kind;
  return query.stream_state.has_empty_transaction || first_kind == StatementKind::kBegin ||
         first_kind == StatementKind::kBeginWithLock;
}

}  // namespace

RequestAttempt::RequestAttempt(Engine& engine, ReplyCache& replies, StreamRegistry& streams,
                               const DatabaseQuarantine& quarantine, const PipelineRequest& query,
                               Duration lock_timeout)
    : engine_(engine),
      replies_(replies),
      streams_(streams),
      quarantine_(quarantine),
      query_(query),
      commits_(query.context.commits),
      lock_timeout_(lock_timeout),
      request_{*query.identity},
      id_key_(request_.identity.id.nonce, query.database_name),
      shared_key_(request_.identity.key ? request_.identity.key->key_hash : id_key_.first,
                  query.database_name),
      shared_reply_key_(shared_key_.first ^ GetKeyOrZero(request_.identity).body_hash,
                        query.database_name) {}

Result<HttpResponse> RequestAttempt::RunOnce(
    const std::function<Result<HttpResponse>()>& run_query) {
  Result<ReplyCache::KeyLock> lock =
      replies_.LockKey(shared_key_, query_.context.is_client_disconnected);
  if (!lock.ok()) return Status(StatusCode::kCommitUnknown, lock.status().message());
  if (std::optional<HttpResponse> reply = FindCachedReply()) {
    RETURN_IF_ERROR(CheckToken());
    return *std::move(reply);
  }

  Result<HttpResponse> response =
      query_.context.permissions.allows_writes ? RunUnlessRecorded(run_query) : run_query();
  const bool has_results = response.ok() && response->status_code == 200;
  if (has_results && IsReplyFinal() && response->body.size() <= ReplyCache::kMaxReplyBytes) {
    // After an error, the records decide the reply to a repetition.
    const bool is_shared = commits_.IsLastCommitSaved() ||
                           (request_.has_final_reply && first_error_code_ == StatusCode::kOk);
    replies_.AddReply(
        is_shared ? shared_reply_key_ : id_key_,
        {*response, GetKeyOrZero(request_.identity), GetIssueTime(query_), HashSqlLimits(query_)});
  }
  lock->reset();  // Two nodes can ask each other for the reply.
  // A client's repetition has passed CheckToken only if `response` reports the record.
  const bool may_get_reply =
      request_.identity.is_resent ? response.status().code() != StatusCode::kFenced : response.ok();
  if (!has_results && may_get_reply && request_.lookup.kind == RequestLookup::Kind::kCommitted &&
      query_.fetch_remote_reply) {
    if (std::optional<HttpResponse> reply = query_.fetch_remote_reply()) return *std::move(reply);
  }
  return response;
}

Result<HttpResponse> RequestAttempt::WaitForCachedReply() {
  ASSIGN_OR_RETURN(const ReplyCache::KeyLock lock,
                   replies_.LockKey(shared_key_, query_.context.is_client_disconnected));
  if (std::optional<HttpResponse> reply = FindCachedReply()) return *std::move(reply);
  return Status(StatusCode::kNotFound, "this node has no reply for the request's id");
}

Status RequestAttempt::CheckToken() const {
  if (request_.identity.is_resent) return {};
  return CheckTokenValidity(
      engine_,
      {query_.database_name, query_.context.permissions.token_issue_time, ManifestAge::kCurrent});
}

std::optional<HttpResponse> RequestAttempt::FindCachedReply() const {
  std::optional<ReplyCache::Reply> reply = replies_.FindReply(id_key_);
  if (!reply && request_.identity.key && query_.context.permissions.allows_writes) {
    reply = replies_.FindReply(shared_reply_key_);
  }
  // Another token can be for an earlier or later database of the same name, or allow other tables.
  if (!reply || !reply->idempotency_key.HasSameBody(GetKeyOrZero(request_.identity)) ||
      reply->token_issue_time != GetIssueTime(query_) ||
      reply->sql_limits_hash != HashSqlLimits(query_)) {
    return std::nullopt;
  }
  return std::move(reply->response);
}

bool RequestAttempt::IsCancelled() {
  if (is_abandoned_) return true;
  if (!query_.context.is_client_disconnected()) return false;
  if (!query_.may_be_resent) return true;
  const TimePoint now = GetSystemRuntime().GetTime();
  TimePoint disconnect_time = kNoDeadline;
  disconnect_time_.compare_exchange_strong(disconnect_time, now);
  if (now - kResendGracePeriod < std::max(disconnect_time, replies_.GetLastWaitTime(shared_key_)) &&
      !replies_.IsRequestCancelled(id_key_.first)) {
    return false;
  }
  return is_abandoned_ = true;
}

Status RequestAttempt::MakeCancellationError() const {
  // A later copy can deliver this error to a client that is still connected.
  if (is_abandoned_ && !replies_.IsRequestCancelled(id_key_.first)) {
    return {StatusCode::kUnavailable, "the node that forwarded the request disconnected"};
  }
  // A client disconnects before it repeats its key, so that error must not be final.
  return {query_.identity->key ? StatusCode::kUnavailable : StatusCode::kCancelled,
          "the client disconnected"};
}

bool RequestAttempt::IsReplyFinal() const {
  // After a store error, an isolated node sends a detached stream to another node.
  return commits_.HasSavedCommit() || request_.has_final_reply || request_.identity.is_resent ||
         query_.pipeline.baton || (query_.is_detached_stream && !query_.has_store_error);
}

Result<HttpResponse> RequestAttempt::RunUnlessRecorded(
    const std::function<Result<HttpResponse>()>& run_query) {
  const Status admission = AdmitRequest(engine_, query_.database_name, request_);
  Result<HttpResponse> response =
      Status(StatusCode::kUnavailable, "an earlier copy of the request saved nothing");
  if (!admission.ok()) {
    settlement_ = admission;
  } else if (IsAbsent() || IsKeyReused()) {
    response = run_query();
  }
  const StatusCode code = response.status().code();
  const bool is_routed_again = code == StatusCode::kFenced && !query_.pipeline.baton;
  if (request_.identity.is_resent && commits_.MayHaveCommitted() && !commits_.HasSavedCommit()) {
    // If that commit is refused, another copy can run all statements, with other results.
    return Status(StatusCode::kCommitUnknown, "a copy of the request may or may not be saved");
  }
  if (commits_.MayHaveCommitted() || is_routed_again) return response;

  if (!settlement_ && is_abandoned_) settlement_ = MakeCancellationError();
  if (!settlement_) settlement_ = FinalizeRecord(code, /*session=*/nullptr);
  if (settlement_->ok()) return IsAbsent() ? std::move(response) : MakeLookupResponse();
  const bool is_true_of_all_copies =
      !request_.identity.is_resent &&
      (!request_.identity.key || KeepsKeyUsable(settlement_->code()));
  if (is_true_of_all_copies || settlement_->code() == StatusCode::kFenced) return *settlement_;
  return MakeError(StatusCode::kCommitUnknown,
                   "an earlier copy of the request may or may not be saved: {}",
                   settlement_->ToString());
}

void RequestAttempt::IgnoreKey() {
  if (commits_.MayHaveCommitted()) return;
  request_.identity.key.reset();
  if (IsKeyReused()) request_.lookup = {};
}

Status RequestAttempt::ConfirmOutcome(const PipelineOutcome& outcome, const SqlSession& session) {
  if (commits_.MayHaveCommitted() || !query_.context.permissions.allows_writes) return {};
  if (is_abandoned_) return MakeCancellationError();
  settlement_ = FinalizeRecord(FindFirstErrorCode(outcome), &session);
  RETURN_IF_ERROR(*settlement_);
  return IsAbsent() ? Status() : Status(StatusCode::kAlreadyExists, "the request has a record");
}

bool RequestAttempt::NeedsEmptyKeyRecord(const SqlSession* session) const {
  if (!request_.identity.key || KeepsKeyUsable(first_error_code_)) return false;
  if (query_.pipeline.baton) return first_error_code_ == StatusCode::kNotFound;
  // No attempt can commit, and a client can repeat its transaction from BEGIN with the same keys.
  if (session != nullptr && !session->IsAutocommit() && WritesOnlyInOpenTransaction(query_)) {
    return false;
  }
  return ClassifyPipeline(query_.pipeline) == PipelineEffect::kCanCommit;
}

Status RequestAttempt::FinalizeRecord(StatusCode first_error_code, const SqlSession* session) {
  using Kind = RequestLookup::Kind;
  first_error_code_ = first_error_code;
  request_.has_final_reply = NeedsEmptyKeyRecord(session);
  if (!request_.identity.is_resent) {
    if (!request_.identity.key) return {};
    if (IsAbsent()) {
      // The statements can have failed because they read the commit of the same key.
      RETURN_IF_ERROR(AdmitRequest(engine_, query_.database_name, request_));
    }
    // A lookup also finds the records of commits that are not saved yet.
    const bool has_record = !IsAbsent() && request_.lookup.kind != Kind::kExpired;
    if (!has_record && !request_.has_final_reply) return {};
    // The manifest write can crash this node too, and a client can repeat its key without limit.
    RETURN_IF_ERROR(quarantine_.CheckDatabase(query_.database_name));
  }
  RETURN_IF_ERROR(CheckToken());
  const StreamRegistry::LockWaiter lock_waiter(streams_, query_.database_name);
  const bool holds_writer_lock = session != nullptr && session->HoldsWriterLock();
  return FenceRequest(
      engine_, query_.database_name, request_, holds_writer_lock,
      std::min(lock_timeout_, std::max(query_.GetRemainingWaitTime(), kMinFenceLockTimeout)));
}

Result<HttpResponse> RequestAttempt::MakeLookupResponse() const {
  using Kind = RequestLookup::Kind;
  const RequestLookup& lookup = request_.lookup;
  if (lookup.kind == Kind::kAborted) {
    return Status(StatusCode::kUnavailable, "the request saved nothing, and its reply was lost");
  }
  if (lookup.kind == Kind::kKeyFailed) {
    if (query_.pipeline.baton || query_.is_detached_stream) {
      return MakeStreamExpiredResponse("a request with the same Idempotency-Key found it closed");
    }
    return MakeErrorResponse(
        422,
        {"IDEMPOTENCY_KEY_FAILED",
         "a request with this Idempotency-Key and body committed nothing: it failed, changed no "
         "data, or left open a transaction that a later request may have committed; to run it "
         "again, send it with a new key"});
  }
  if (lookup.kind == Kind::kKeyReused) {
    return MakeErrorResponse(422,
                             {"IDEMPOTENCY_KEY_REUSED",
                              "a request with this Idempotency-Key and another body was saved"});
  }
  if (lookup.kind == Kind::kExpired) {
    if (!request_.identity.is_resent) return MakeExpiredIdResponse(lookup.retry_time);
    return Status(StatusCode::kCommitUnknown,
                  "an earlier copy of the request may or may not be saved: its id has expired");
  }
  // A client without a key relies on every other HTTP error having saved nothing.
  const bool has_key = request_.identity.key.has_value();
  ApiError error = ToApiError(MakeError(
      has_key ? StatusCode::kPartiallySaved : StatusCode::kCommitUnknown,
      "the request has run, and its reply was lost; its last saved commit is statement {} of "
      "requests[{}]",
      lookup.position.statement_count, lookup.position.request_index));
  if (lookup.position.error_count != 0) {
    error.message += fmt::format("; {} of its statements before that commit failed",
                                 lookup.position.error_count);
  }
  error.saved_position = lookup.position;
  return MakeErrorResponse(has_key ? 409 : 500, error);
}

}  // namespace coldpage
