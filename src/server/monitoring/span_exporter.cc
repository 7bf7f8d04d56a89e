#include "server/monitoring/span_exporter.h"

#include <simdjson.h>

#include "net/http_client.h"
#include "net/percent_escapes.h"
#include "net/url.h"
#include "server/monitoring/otlp.pb.h"
#include "store/text_formats.h"
#include "util/cancellation.h"
#include "util/log.h"
#include "util/text.h"
#include "version/build_version.h"

namespace coldpage {
namespace {

constexpr std::string_view kTracesPath = "/v1/traces";
constexpr size_t kMaxQueuedSpanBytes = 2 * kMiB;
constexpr size_t kMaxRejectionBytes = 256;  // Of the collector's message, in the log.
constexpr Duration kExportInterval = std::chrono::milliseconds(250);
constexpr std::chrono::seconds kExportTimeout(10);
constexpr Duration kFinalExportTimeout = std::chrono::seconds(1);
constexpr Duration kExportWarningInterval = std::chrono::minutes(1);

// No error repeats the URL, which can hold a secret.
Result<std::string> MakeTracesUrl(std::string url) {
  if (!url.starts_with("http://") && !url.starts_with("https://")) {
    return Status(StatusCode::kInvalidArgument,
                  "expected the URL of an OTLP/HTTP receiver, such as http://localhost:4318");
  }
  ASSIGN_OR_RETURN(const Url parts, ParseUrl(url));
  if (!parts.user.empty() || url.find_first_of("?#") != std::string::npos) {
    return Status(StatusCode::kInvalidArgument,
                  "the URL has a user, a query or a fragment; put credentials in "
                  "OTEL_EXPORTER_OTLP_HEADERS");
  }
  if (url.ends_with('/')) url.pop_back();
  return url.ends_with(kTracesPath) ? url : url.append(kTracesPath);
}

Result<HttpHeaders> ParseExportHeaders(std::string_view text) {
  HttpHeaders headers = {{"content-type", "application/x-protobuf"}};
  const auto is_name_character = [](char character) {
    return IsDigit(character) || (character >= 'a' && character <= 'z') || character == '-' ||
           character == '_';
  };
  while (!text.empty()) {
    const std::string_view pair = text.substr(0, text.find(','));
    text.remove_prefix(std::min(pair.size() + 1, text.size()));
    if (TrimWhitespace(pair).empty()) continue;
    const size_t separator = pair.find('=');
    const std::string name = ConvertToLowerCase(TrimWhitespace(pair.substr(0, separator)));
    const std::string value =
        DecodePercentEscapes(std::string(TrimWhitespace(pair.substr(separator + 1))));
    if (separator == std::string_view::npos || name.empty() ||
        !std::ranges::all_of(name, is_name_character) ||
        std::ranges::any_of(value, [](unsigned char byte) { return byte < ' '; })) {
      return Status(StatusCode::kInvalidArgument,
                    "OTEL_EXPORTER_OTLP_HEADERS is not NAME=VALUE[,NAME=VALUE]..., or has a "
                    "control character");
    }
    headers.emplace_back(name, value);
  }
  return headers;
}

}  // namespace

void SetTextAttribute(OtlpAttribute& attribute, std::string_view key, std::string text) {
  if (!simdjson::validate_utf8(text)) {
    std::ranges::replace_if(
        text, [](unsigned char byte) { return byte >= 0x80; }, '?');
  }
  attribute.set_key(std::string(key));
  attribute.mutable_value()->set_text(std::move(text));
}

Result<std::unique_ptr<SpanExporter>> SpanExporter::Create(const TracingOptions& options,
                                                           const std::string& node_id) {
  Result<std::string> url = MakeTracesUrl(options.endpoint_url);
  RETURN_IF_ERROR(url.status().AddContext("--otlp-endpoint"));
  ASSIGN_OR_RETURN(HttpHeaders headers, ParseExportHeaders(options.headers));
  return std::unique_ptr<SpanExporter>(new SpanExporter({.method = "POST",
                                                         .url = *std::move(url),
                                                         .headers = std::move(headers),
                                                         .timeout = kExportTimeout},
                                                        node_id, options.max_trace_rate));
}

SpanExporter::SpanExporter(HttpClientRequest request, std::string node_id, uint32_t max_trace_rate)
    : request_(std::move(request)), node_id_(std::move(node_id)), max_trace_rate_(max_trace_rate) {
  export_task_.emplace(kExportInterval, [this] { ExportQueuedSpans(); });
}

SpanExporter::~SpanExporter() {
  stop_deadline_ = GetSystemRuntime().GetTime() + kFinalExportTimeout;
  export_task_.reset();
  LogExceptions([this] { ExportQueuedSpans(); });
}

bool SpanExporter::TryStartTrace(TimePoint now) {
  constexpr Duration kSecond = std::chrono::seconds(1);
  TimePoint due_time = next_trace_time_;
  // The due time can be up to a second in the past, which allows a burst.
  while (max_trace_rate_ != 0 && due_time < now) {
    const TimePoint next_time = std::max(due_time, now - kSecond) + kSecond / max_trace_rate_;
    if (next_trace_time_.compare_exchange_weak(due_time, next_time)) return true;
  }
  return false;
}

void SpanExporter::EnqueueSpans(const OtlpSpanList& spans) {
  const std::string bytes = spans.SerializeAsString();
  const MutexLock lock(mutex_);
  if (queue_.size() + bytes.size() > kMaxQueuedSpanBytes) {
    dropped_count_ += spans.spans_size();
    return;
  }
  queue_ += bytes;
  queued_count_ += spans.spans_size();
}

void SpanExporter::ExportQueuedSpans() {
  MutexLock lock(mutex_);
  std::string span_list = std::exchange(queue_, {});
  const size_t span_count = std::exchange(queued_count_, 0);
  lock.unlock();
  if (span_count == 0) return;
  const Result<Bytes> body = SendSpans(std::move(span_list));
  Status status = body.status();
  size_t lost_count = status.ok() ? 0 : span_count;
  // A body that is no OtlpResponse rejects nothing.
  if (OtlpResponse reply; body.ok() && reply.ParseFromString(std::string(body->view())) &&
                          reply.partial_success().rejected_span_count() > 0) {
    lost_count = std::min<size_t>(reply.partial_success().rejected_span_count(), span_count);
    status = MakeError(StatusCode::kInvalidArgument, "the collector rejected them: {:?}",
                       reply.partial_success().error_message().substr(0, kMaxRejectionBytes));
  }
  dropped_count_ += lost_count;
  exported_count_ += span_count - lost_count;
  const TimePoint now = GetSystemRuntime().GetTime();
  if (status.ok() || now < next_warning_time_) return;
  next_warning_time_ = now + kExportWarningInterval;
  GetLogger().warn("dropped {} spans for --otlp-endpoint: {}", lost_count, status.message());
}

Result<Bytes> SpanExporter::SendSpans(std::string span_list) const {
  OtlpSpanList scope;
  scope.mutable_scope()->set_name("coldpage");
  scope.AppendToString(&span_list);
  OtlpRequest message;
  message.mutable_resource_spans()->set_span_list(std::move(span_list));
  OtlpRequest::Resource& resource = *message.mutable_resource_spans()->mutable_resource();
  SetTextAttribute(*resource.add_attributes(), "service.name", "coldpage");
  SetTextAttribute(*resource.add_attributes(), "service.instance.id", node_id_);
  SetTextAttribute(*resource.add_attributes(), "service.version", std::string(GetBuildVersion()));

  HttpClientRequest request = request_;
  request.body = Bytes(message.SerializeAsString());
  const CancellationCheck is_cancelled = [this] {
    return GetSystemRuntime().GetTime() >= stop_deadline_.load();
  };
  const CancellationScope cancellation_scope(&is_cancelled);
  ASSIGN_OR_RETURN(
      const HttpClientResponse response,
      ExecuteHttpRequest(request, {.ca_bundle_path = GetProcessVariable("SSL_CERT_FILE")}));
  if (response.status_code / 100 == 2) return response.body;
  return MakeError(StatusCode::kUnavailable, "the collector replied with HTTP {}",
                   response.status_code);
}

}  // namespace coldpage
