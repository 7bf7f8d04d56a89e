#include "server/audit/audit_log.h"

#include "cluster/peer_protocol.h"
#include "server/auth/signed_token.h"
#include "server/monitoring/structured_log.h"
#include "sql/analysis.h"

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

void RecordAdminAction(const AuditedRequest& request, const HttpResponse& response) {
  nlohmann::ordered_json record = DescribeRequest("admin action", request, response.status_code);
  if (response.status_code == 200 && request.target.starts_with("/admin/jobs/")) {
    record["job_id"] = nlohmann::json::parse(response.body).at("id");
  }
  LogAuditRecord(record);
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

void SchemaChanges::AddStatement(std::string_view sql) {
  if (++statement_count <= kMaxAuditedStatementCount) {
    statements.push_back(RedactLiterals(sql, kMaxAuditedFieldBytes));
  }
}

void RecordSchemaChanges(const std::string& database_name, const SchemaChanges& changes,
                         bool is_admin, const std::string& subject) {
  if (changes.statement_count == 0) return;
  LogAuditRecord({{"message", "schema change"},
                  {"database", database_name},
                  {"credential", is_admin ? "primary" : "database"},
                  {"subject", subject},
                  {"statement_count", changes.statement_count},
                  {"statements", changes.statements}});
}

}  // namespace coldpage
