#include "server/hrana/request_span.h"

#include <boost/endian/conversion.hpp>

#include "format/keys.h"
#include "server/monitoring/fetch_rounds.h"
#include "server/monitoring/otlp.pb.h"

namespace coldpage {
namespace {

constexpr size_t kMaxTracedSqlBytes = 1024;
// A literal that this truncates is malformed, and so is redacted.
constexpr size_t kMaxTokenizedSqlBytes = 8 * kKiB;
constexpr size_t kMaxTracedReasonBytes = 256;
constexpr size_t kMaxTracedRoundCount = 64;
constexpr uint32_t kOtlpErrorCode = 2;

uint64_t GenerateNonzeroId() { return std::max<uint64_t>(GetSystemRuntime().GenerateRandom(), 1); }

std::string EncodeBigEndianId(uint64_t id) {
  boost::endian::native_to_big_inplace(id);
  return {reinterpret_cast<const char*>(&id), sizeof(id)};
}

void AddIntegerAttribute(OtlpSpan& span, std::string_view key, int64_t value) {
  OtlpAttribute& attribute = *span.add_attributes();
  attribute.set_key(std::string(key));
  attribute.mutable_value()->set_integer(value);
}

// Another node can have run the pipeline. It has then prepared each unconditional statement, unless
// the reply has an error. No JSON string contains the start of one, which has unescaped quotes.
std::string RedactStatements(const Pipeline& pipeline, const HttpResponse& response) {
  bool has_run =
      response.status_code == 200 && response.body.find(R"({"message":)") == std::string::npos;
  std::string text;
  for (const StreamRequest& request : pipeline.requests) {
    has_run &= request.type != RequestType::kClose;
    for (size_t step = 0; step < request.statement_count && text.size() < kMaxTracedSqlBytes;
         ++step) {
      const size_t index = request.first_statement_index + step;
      const std::string_view sql = pipeline.statements[index].sql;
      const StatementSettings& settings = pipeline.settings[index];
      const bool is_unconditional = settings.condition.type == BatchCondition::Type::kAnd &&
                                    settings.condition.operands.empty();
      if (!text.empty()) text += "; ";
      text += RedactLiterals(
          sql.substr(0, kMaxTokenizedSqlBytes), kMaxTracedSqlBytes,
          has_run && is_unconditional ? sql.size() : settings.prepared_size.GetBytes());
    }
  }
  return text.substr(0, kMaxTracedSqlBytes);
}

void AddQueryAttributes(const PipelineRequest& query, const HttpResponse& response,
                        OtlpSpan& span) {
  const int status_code = response.status_code;
  SetTextAttribute(*span.add_attributes(), "db.system.name", "sqlite");
  if (ValidateDatabaseName(query.database_name).ok()) {
    SetTextAttribute(*span.add_attributes(), "db.namespace", query.database_name);
  }
  SetTextAttribute(*span.add_attributes(), "db.query.text",
                   RedactStatements(query.pipeline, response));
  AddIntegerAttribute(span, "http.response.status_code", status_code);
  if (query.trace) {
    const TraceTotals totals = query.trace->GetTotals();
    AddIntegerAttribute(span, "coldpage.rounds", totals.round_count);
    AddIntegerAttribute(span, "coldpage.store.requests", totals.request_count);
    AddIntegerAttribute(span, "coldpage.store.bytes", totals.byte_count);
  }
  if (status_code == 200 && query.first_error_code.empty()) return;
  SetTextAttribute(*span.add_attributes(), "error.type",
                   status_code == 200 ? query.first_error_code : std::to_string(status_code));
  span.mutable_status()->set_code(kOtlpErrorCode);
}

}  // namespace

RequestSpan::RequestSpan(SpanExporter* exporter, const HttpHead& head, bool is_forwarded)
    : exporter_(exporter), head_(head) {
  if (exporter_ == nullptr) return;
  if (const auto parent = ParseTraceParent(head.FindField(kTraceParentField))) {
    if (!parent->is_sampled) return;
    context_ = parent;
    parent_span_id_ = std::exchange(context_->span_id, GenerateNonzeroId());
    return;
  }
  // The entry node has made this choice for a forwarded request.
  if (is_forwarded || !exporter_->TryStartTrace(GetSystemRuntime().GetTime())) return;
  context_ = {GenerateNonzeroId(), GenerateNonzeroId(), GenerateNonzeroId(), /*is_sampled=*/true};
}

void RequestSpan::AddTraceParentField(HttpFields& fields) const {
  const std::optional<TraceContext> context =
      context_ ? context_ : ParseTraceParent(head_.FindField(kTraceParentField));
  if (context) fields.Add(kTraceParentField, FormatTraceParent(*context));
}

void RequestSpan::FinishSpan(const PipelineRequest& query, const HttpResponse& response) const {
  if (context_) LogExceptions([&] { ExportSpans(query, response); });
}

void RequestSpan::ExportSpans(const PipelineRequest& query, const HttpResponse& response) const {
  const TraceContext context = context_.value_or(TraceContext());
  const TimePoint now = GetSystemRuntime().GetTime();
  const Duration wall_time = GetSystemRuntime().GetWallTime().time_since_epoch();
  OtlpSpanList spans;
  const auto add_span = [&](uint64_t span_id, uint64_t parent_span_id, TimePoint start_time,
                            TimePoint end_time) -> OtlpSpan& {
    OtlpSpan& span = *spans.add_spans();
    span.set_trace_id(EncodeBigEndianId(context.trace_id_high) +
                      EncodeBigEndianId(context.trace_id_low));
    span.set_span_id(EncodeBigEndianId(span_id));
    if (parent_span_id != 0) span.set_parent_span_id(EncodeBigEndianId(parent_span_id));
    span.set_start_nanoseconds((wall_time - (now - start_time)).count());
    span.set_end_nanoseconds((wall_time - (now - end_time)).count());
    return span;
  };
  OtlpSpan& request_span = add_span(context.span_id, parent_span_id_, query.start_time, now);
  request_span.set_name("query");
  request_span.set_kind(OtlpSpan::SERVER);
  AddQueryAttributes(query, response, request_span);
  if (query.trace) {
    for (const FetchEvent& round : SummarizeRounds(*query.trace, now, kMaxTracedRoundCount)) {
      OtlpSpan& span = add_span(GenerateNonzeroId(), context.span_id,
                                std::min(round.start_time, now), round.end_time);
      span.set_name("fetch round");
      span.set_kind(OtlpSpan::CLIENT);
      AddIntegerAttribute(span, "coldpage.round", round.round);
      AddIntegerAttribute(span, "coldpage.store.requests", round.request_count);
      AddIntegerAttribute(span, "coldpage.store.bytes", round.byte_count);
      SetTextAttribute(*span.add_attributes(), "coldpage.reason",
                       round.reason.substr(0, kMaxTracedReasonBytes));
    }
  }
  exporter_->EnqueueSpans(spans);
}

}  // namespace coldpage
