#include "tests/simulator/sql/sql_client.h"

#include "tests/simulator/sql/hrana_codec.h"
#include "tests/simulator/sql/node_server.h"
#include "tests/simulator/sql/stream_checker.h"

namespace coldpage::simulator {
namespace {

constexpr Duration kReplyTimeout = 60s;
constexpr int kMaxConnectAttemptCount = 4;

constexpr std::string_view kSkippedCode = "skipped";
// The first is that of success. The others are not retryable, and can occur in any schedule.
constexpr std::string_view kOrdinaryCodes[] = {"",
                                               kSkippedCode,
                                               kUnknownOutcomeCode,
                                               kPartiallySavedCode,
                                               kConstraintCode,
                                               "SQLITE_ERROR",
                                               "LIMIT_EXCEEDED",
                                               "CANCELLED"};

bool IsExpectedCode(std::string_view code, const StoreFaultRates& faults) {
  if (code == "PERMISSION_DENIED") return faults.denial > 0;
  if (code == "CORRUPT_OBJECT" || code == "UNSUPPORTED") return faults.damaged_reply > 0;
  return std::ranges::count(kOrdinaryCodes, code) + std::ranges::count(kRetryableCodes, code) != 0;
}

// Tries a few random hosts, as a load balancer does.
Result<std::unique_ptr<Socket>> ConnectToAnyHost(SimulationState& world, size_t excluded_host_index,
                                                 Duration timeout) {
  for (int attempt_count = 1;; ++attempt_count) {
    const size_t host_count = world.config.process_kinds.size();
    size_t host_index = world.random.DrawIndex(host_count);
    if (host_index == excluded_host_index) host_index = (host_index + 1) % host_count;
    auto socket = Socket::Connect(GetHostAddress(host_index), nullptr, timeout);
    world.recorder.LogEvent("  connect to host {}: {}", host_index, socket.status().ToString());
    if (socket.ok() || attempt_count == kMaxConnectAttemptCount) return socket;
  }
}

Result<HttpResponse> PostPipeline(SimulationState& world, size_t excluded_host_index,
                                  const HttpFields& fields, std::string_view body,
                                  Duration timeout) {
  ASSIGN_OR_RETURN(auto socket, ConnectToAnyHost(world, excluded_host_index, timeout));
  const std::string target = fmt::format("/db/{}/v3/pipeline", world.config.database_names[0]);
  HttpConnection connection(std::move(socket));
  RETURN_IF_ERROR(connection.WriteRequest("POST", target, fields, body));
  ASSIGN_OR_RETURN(const HttpHead* head, connection.ReadResponseHead());
  HttpResponse response{.status_code = head->status_code};
  RETURN_IF_ERROR(connection.ReadBody(kMiB, [&](std::string_view bytes) {
    response.body += bytes;
    return Status();
  }));
  return response;
}

}  // namespace

const StreamRecord& SqlClient::RunStream(std::span<const ClientRequest> requests) {
  StreamRecord& stream = streams_.emplace_back();
  std::string baton;
  for (const ClientRequest& request : requests) {
    baton = SendRequest(stream.emplace_back(request), baton);
    CountResults(stream.back());
    if (HasUnknownOutcome(stream.back())) break;
    table_.RecordAcknowledgement(stream);
    if (baton.empty()) break;
    if (environment_.random.DrawChance(0.2)) {
      environment_.runtime.SleepFor(
          environment_.random.DrawLogUniform(1ms, environment_.config.max_fault_duration));
    }
  }
  return stream;
}

void SqlClient::SendKeyedRequest(ClientRequest& request, const std::string& idempotency_key) {
  HttpFields fields;
  fields.Add("Idempotency-Key", idempotency_key);
  SendRequest(request, /*baton=*/"", fields);
  if (request.error_code != "IDEMPOTENCY_KEY_FAILED") CountResults(request);
}

std::string SqlClient::SendRequest(ClientRequest& request, const std::string& baton,
                                   const HttpFields& fields) {
  Random& random = environment_.random;
  const bool disconnects_early = environment_.has_faults && random.DrawChance(0.03);
  const std::string body = EncodeRequest(request, baton);
  request.number = ++request_count_;
  if (environment_.config.has_bounded_drift)
    request.min_row_count = table_.GetAcknowledgedRowCount();
  environment_.recorder.LogEvent("request {} is sent: {}", request.number, body);
  const Result<HttpResponse> response =
      PostPipeline(environment_, excluded_host_index_, fields, body,
                   disconnects_early ? random.DrawLogUniform(1ms, 1s) : kReplyTimeout);
  environment_.recorder.LogEvent("request {} returns {}", request.number,
                                 response.ok() ? response->body : response.status().ToString());
  request.max_row_count = table_.GetSavedRows().size();
  if (response.ok()) return DecodeResponse(*response, request);
  request.error_code = kUnknownOutcomeCode;
  return {};
}

void SqlClient::CountResults(const ClientRequest& request) {
  const auto count_result = [&](std::string_view subject, std::string_view code) {
    environment_.recorder.CountEvent(
        fmt::format("result: {}: {}", subject, code.empty() ? "OK" : code));
    environment_.recorder.AddToHash(std::hash<std::string_view>()(code));
    if (!IsExpectedCode(code, environment_.config.store_faults)) {
      environment_.recorder.ReportViolation("error codes", "request {} returns {}", request.number,
                                            code);
    }
  };
  count_result("request", request.error_code);
  if (!request.error_code.empty()) return;
  for (const PipelineEntry& entry : request.entries) {
    for (const Step& step : entry.steps) {
      count_result(entry.type == PipelineEntry::Type::kSequence ? "sequence" : "statement",
                   step.reply.is_skipped ? kSkippedCode : step.reply.error_code);
    }
  }
}

}  // namespace coldpage::simulator
