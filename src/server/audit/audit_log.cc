#include "server/audit/audit_log.h"

#include "cluster/peer_protocol.h"
#include "server/auth/signed_token.h"
#include "server/monitoring/structured_log.h"
#include "sql/analysis.h"
#include "util/exceptions.h"

namespace coldpage {
namespace {

constexpr size_t kMaxAuditedFieldBytes = 512;
constexpr size_t kMaxAuditedStatementCount = 8;
constexpr size_t kMaxRefusalsPerMinute = 30;

std::string TruncateField(std::string_view text) {
  return std::string(text.substr(0, kMaxAuditedFieldBytes));
}

std::string_view GetCredentialKind(const Access& access) {
  if (access.is_admin) return access.uses_secondary_token ? "secondary" : "primary";
  switch (access.grant.kind) {
    case GrantKind::kCreation:
      return "create";
    case GrantKind::kSignup:
      return "signup";
    case GrantKind::kAdmin:
      return "admin";
    case GrantKind::kDatabase:
      break;
  }
  return access.grant.database_name.empty() ? "invalid" : "database";
}

nlohmann::ordered_json DescribeRequest(std::string_view message, const AuditedRequest& request,
                                       int status_code) {
  return {{"message", message},
          {"method", request.method},
          {"target", request.target},
          {"status", status_code},
          {"credential", request.credential},
          {"subject", request.subject},
          {"client_address", request.client_address},
          {"forwarded_for", request.forwarded_for},
          {"is_from_peer", request.is_from_peer}};
}

class RefusalLimiter {
 public:
  // Returns nullopt if this refusal gets no record, and otherwise the count of those that got none.
  std::optional<uint64_t> AdmitRefusal() {
    const TimePoint now = GetSystemRuntime().GetTime();
    const MutexLock lock(mutex_);
    if (now >= window_end_) {
      window_end_ = now + std::chrono::minutes(1);
      record_count_ = 0;
    }
    if (++record_count_ <= kMaxRefusalsPerMinute) return std::exchange(omitted_count_, 0);
    ++omitted_count_;
    return std::nullopt;
  }

 private:
  Mutex mutex_;
  TimePoint window_end_ GUARDED_BY(mutex_);
  uint64_t record_count_ GUARDED_BY(mutex_) = 0;
  uint64_t omitted_count_ GUARDED_BY(mutex_) = 0;
};

}  // namespace

AuditedRequest::AuditedRequest(HttpExchange& exchange, const Access& access)
    : method(TruncateField(exchange.GetHead().method)),
      target(TruncateField(exchange.GetHead().target)),
      credential(GetCredentialKind(access)),
      subject(access.grant.subject),
      client_address(exchange.GetClientAddress()),
      forwarded_for(TruncateField(exchange.GetHead().FindField("X-Forwarded-For"))),
      is_from_peer(access.is_admin && !exchange.GetHead().FindField(kTargetNodeField).empty()) {}

RequestAudit::RequestAudit(std::string_view event_name, HttpExchange& exchange,
                           const Access& access)
    : event_name_(event_name), exchange_(exchange), request_(exchange, access) {
  exchange_.SetStreamStartCallback([this] { RecordResponse({}); });
}

RequestAudit::~RequestAudit() {
  exchange_.SetStreamStartCallback(nullptr);
  LogExceptions([this] { RecordResponse({.status_code = 500}); });
}

void RequestAudit::RecordResponse(const HttpResponse& response) {
  if (!is_pending_) return;
  nlohmann::ordered_json record = DescribeRequest(event_name_, request_, response.status_code);
  if (response.status_code == 200 && request_.target.starts_with("/admin/jobs/")) {
    record["job_id"] = nlohmann::json::parse(response.body).at("id");
  }
  LogAuditRecord(record);
  is_pending_ = false;
}

void RecordExport(std::string_view event_name, const AuditedRequest& request, int status_code) {
  LogAuditRecord(DescribeRequest(event_name, request, status_code));
}

void RecordRefusedToken(HttpExchange& exchange, const Access& access,
                        const HttpResponse& response) {
  // Anyone can send an invalid token, which must not hide the misuse of a valid one.
  static RefusalLimiter invalid_token_limiter;
  static RefusalLimiter valid_token_limiter;
  const std::optional<uint64_t> omitted_count =
      (GetCredentialKind(access) == "invalid" ? invalid_token_limiter : valid_token_limiter)
          .AdmitRefusal();
  if (!omitted_count) return;
  nlohmann::ordered_json record =
      DescribeRequest("refused token", {exchange, access}, response.status_code);
  record["reason"] = TruncateField(GetStringMember(
      nlohmann::json::parse(response.body, nullptr, /*allow_exceptions=*/false), "message"));
  record["omitted_count"] = *omitted_count;
  LogAuditRecord(record);
}

SchemaChangeAudit::~SchemaChangeAudit() {
  if (statement_count_ == 0) return;
  LogExceptions([this] {
    LogAuditRecord({{"message", "schema change"},
                    {"database", database_name_},
                    {"credential", is_admin_ ? "primary" : "database"},
                    {"subject", subject_},
                    {"statement_count", statement_count_},
                    {"statements", statements_}});
  });
}

void SchemaChangeAudit::AddStatement(std::string_view sql) {
  if (++statement_count_ <= kMaxAuditedStatementCount) {
    statements_.push_back(RedactLiterals(sql, kMaxAuditedFieldBytes));
  }
}

}  // namespace coldpage
