#include "server/query/pipeline_encoder.h"

#include <span>

#include "server/api/json_writer.h"
#include "server/http/serverless_client.h"
#include "server/sessions/baton.h"

namespace coldpage {
namespace {

constexpr size_t kEnvelopeBytes = 256;  // An estimate of the fixed text around one result.

void AppendChangeFields(std::string& output, const StatementSummary& summary) {
  output += R"("affected_row_count":)";
  AppendInteger(output, summary.affected_row_count);
  if (!summary.last_insert_rowid) {
    output += R"(,"last_insert_rowid":null)";
    return;
  }
  output += R"(,"last_insert_rowid":")";
  AppendInteger(output, *summary.last_insert_rowid);
  output += '"';
}

void AppendStatementResult(std::string& output, const StatementOutcome& outcome) {
  output.append(R"({"cols":)").append(outcome.summary.columns_json);
  output.append(R"(,"rows":[)").append(outcome.json).append("],");
  AppendChangeFields(output, outcome.summary);
  output += R"(,"rows_read":)";
  AppendInteger(output, outcome.usage.read_count);
  output += R"(,"rows_written":)";
  AppendInteger(output, outcome.usage.written_count);
  output += R"(,"query_duration_ms":)";
  AppendJsonNumber(output, ToMilliseconds(outcome.duration));
  output += '}';
}

void AppendBatchResult(std::string& output, std::span<const StatementOutcome> steps) {
  output += R"({"step_results":[)";
  for (const StatementOutcome& step : steps) {
    if (&step != steps.data()) output += ',';
    if (step.is_skipped || step.error) {
      output += "null";
    } else {
      AppendStatementResult(output, step);
    }
  }
  output += R"(],"step_errors":[)";
  for (const StatementOutcome& step : steps) {
    if (&step != steps.data()) output += ',';
    if (step.error) {
      AppendApiError(output, *step.error);
    } else {
      output += "null";
    }
  }
  output += "]}";
}

void AppendErrorResult(std::string& output, const ApiError& error) {
  output += R"({"type":"error","error":)";
  AppendApiError(output, error);
  output += '}';
}

void AppendStreamResult(std::string& output, const StreamRequest& request,
                        std::span<const StatementOutcome> statements, bool is_autocommit) {
  const bool is_single_statement = request.type != RequestType::kBatch && !statements.empty();
  const std::optional<ApiError>& error = is_single_statement ? statements[0].error : request.error;
  if (error) return AppendErrorResult(output, *error);
  output.append(R"({"type":"ok","response":{"type":")").append(GetRequestTypeName(request.type));
  if (request.type == RequestType::kExecute) {
    AppendStatementResult(output += R"(","result":)", statements[0]);
  } else if (request.type == RequestType::kBatch) {
    AppendBatchResult(output += R"(","result":)", statements);
  } else if (request.type == RequestType::kDescribe) {
    output.append(R"(","result":)").append(statements[0].json);
  } else if (request.type == RequestType::kGetAutocommit) {
    output.append(R"(","is_autocommit":)").append(is_autocommit ? "true" : "false");
  } else {
    output += '"';
  }
  output += "}}";
}

void AppendStreamResults(std::string& output, const Pipeline& pipeline,
                         const PipelineOutcome& outcome) {
  for (size_t index = 0; index < pipeline.requests.size(); ++index) {
    if (index != 0) output += ',';
    if (index >= outcome.executed_request_count) {
      AppendErrorResult(output, {"INVALID_ARGUMENT", "the request follows a close request"});
      continue;
    }
    const StreamRequest& request = pipeline.requests[index];
    const auto statements = std::span(outcome.statements)
                                .subspan(request.first_statement_index, request.statement_count);
    AppendStreamResult(output, request, statements, outcome.autocommit_states[index]);
  }
}

void AppendCursorEntries(std::string& output, std::span<const StatementOutcome> steps) {
  for (size_t index = 0; index < steps.size(); ++index) {
    const StatementOutcome& step = steps[index];
    if (step.error) {
      output += fmt::format(R"({{"type":"step_error","step":{},"error":)", index);
      AppendApiError(output, *step.error);
      output += "}\n";
    } else if (!step.is_skipped) {
      output += fmt::format(R"({{"type":"step_begin","step":{},"cols":)", index);
      output.append(step.summary.columns_json).append("}\n").append(step.json);
      AppendChangeFields(output += R"({"type":"step_end",)", step.summary);
      output += "}\n";
    }
  }
}

// `old_value` holds unescaped quotes, so it cannot match inside a JSON string. `new_value` must not
// be longer, and is padded with spaces, so that no byte of `json` moves.
void ReplaceJsonValues(std::string& json, std::string_view old_value, std::string new_value) {
  new_value.resize(old_value.size(), ' ');
  for (size_t offset = json.find(old_value); offset != std::string::npos;
       offset = json.find(old_value, offset)) {
    json.replace(offset, old_value.size(), new_value);
  }
}

}  // namespace

HttpResponse EncodePipelineResponse(const Pipeline& pipeline, const PipelineOutcome& outcome,
                                    const std::string& baton) {
  HttpResponse response;
  std::string& output = response.body;
  size_t estimated_size = kEnvelopeBytes;
  for (const StatementOutcome& statement : outcome.statements) {
    estimated_size +=
        kEnvelopeBytes + statement.json.size() + statement.summary.columns_json.size();
  }
  output.reserve(estimated_size);
  const std::string next_baton = pipeline.client.IsServerless()
                                     ? AddServerlessMarker(baton, IsTransactionBaton(baton))
                                     : baton;
  AppendNullableJsonString(output += R"({"baton":)", baton.empty() ? nullptr : next_baton.c_str());
  if (pipeline.is_cursor) {
    response.content_type = "application/x-ndjson";
    AppendCursorEntries(output += ",\"base_url\":null}\n", outcome.statements);
  } else {
    AppendStreamResults(output += R"(,"base_url":null,"results":[)", pipeline, outcome);
    output += "]}";
  }
  return response;
}

void AdaptResponseToClient(const ClientProfile& client, HttpResponse& response) {
  if (!client.IsNative() && !client.is_go_driver) return;
  const std::string close_result = R"(}},{"type":"ok","response":{"type":"close"}})";
  ReplaceJsonValues(response.body, R"("is_autocommit":false)" + close_result,
                    R"("is_autocommit":true)" + close_result);
  ReplaceJsonValues(response.body, R"({"type":"float","value":1e999})",
                    R"({"type":"text","value":"Inf"})");
  ReplaceJsonValues(response.body, R"({"type":"float","value":-1e999})",
                    R"({"type":"text","value":"-Inf"})");
}

}  // namespace coldpage
