#include "tests/simulator/sql/hrana_codec.h"

#include <nlohmann/json.hpp>

namespace coldpage::simulator {
namespace {

using Json = nlohmann::json;

Json EncodeCondition(StepCondition condition, size_t step_index) {
  switch (condition) {
    case StepCondition::kPreviousOk:
      return {{"type", "ok"}, {"step", step_index - 1}};
    case StepCondition::kPreviousNotOk:
      return {{"type", "not"}, {"cond", EncodeCondition(StepCondition::kPreviousOk, step_index)}};
    case StepCondition::kInTransaction:
      return {{"type", "not"}, {"cond", {{"type", "is_autocommit"}}}};
    case StepCondition::kAlways:
      break;
  }
  return nullptr;
}

Json EncodeEntry(const PipelineEntry& entry) {
  if (entry.type == PipelineEntry::Type::kSequence) {
    return {{"type", "sequence"}, {"sql", FormatSql(entry.steps[0])}};
  }
  if (entry.type == PipelineEntry::Type::kExecute) {
    return {{"type", "execute"}, {"stmt", {{"sql", FormatSql(entry.steps[0])}}}};
  }
  Json steps = Json::array();
  for (const Step& step : entry.steps) {
    steps.push_back({{"stmt", {{"sql", FormatSql(step)}}},
                     {"condition", EncodeCondition(step.condition, steps.size())}});
  }
  return {{"type", "batch"}, {"batch", {{"steps", std::move(steps)}}}};
}

StepReply DecodeError(const Json& error, ClientRequest& request) {
  StepReply reply{.error_code = error.at("code")};
  if (!error.contains("saved")) return reply;
  const bool ends_writes =
      reply.error_code == kPartiallySavedCode || reply.error_code == kUnknownOutcomeCode;
  (ends_writes ? request.last_saved_position : reply.last_saved_position) = {
      error["saved"].at("request_index"), error["saved"].at("statement_count")};
  return reply;
}

StepReply DecodeStep(const Step& step, const Json& result, const Json& error,
                     ClientRequest& request) {
  if (!error.is_null()) return DecodeError(error, request);
  if (result.is_null()) return {.is_skipped = true};
  StepReply reply{.affected_row_count = result.at("affected_row_count").get<int64_t>()};
  if (step.statements[0].returns_tokens) {
    const std::string array = result.at("rows").at(0).at(0).at("value");
    reply.tokens = Json::parse(array).get<std::vector<Token>>();
  }
  return reply;
}

void DecodeEntry(const Json& reply, PipelineEntry& entry, ClientRequest& request) {
  for (size_t index = 0; index < entry.steps.size(); ++index) {
    Step& step = entry.steps[index];
    if (reply.at("type") == "error") {
      step.reply = DecodeStep(step, nullptr, reply.at("error"), request);
    } else if (entry.type == PipelineEntry::Type::kExecute) {
      step.reply = DecodeStep(step, reply.at("response").at("result"), nullptr, request);
    } else if (entry.type == PipelineEntry::Type::kBatch) {
      const Json& batch = reply.at("response").at("result");
      step.reply = DecodeStep(step, batch.at("step_results").at(index),
                              batch.at("step_errors").at(index), request);
    }
  }
}

}  // namespace

std::string EncodeRequest(const ClientRequest& request, const std::string& baton) {
  Json entries = Json::array();
  for (const PipelineEntry& entry : request.entries) entries.push_back(EncodeEntry(entry));
  if (request.closes_stream) entries.push_back({{"type", "close"}});
  Json body = {{"requests", std::move(entries)}};
  if (!baton.empty()) body["baton"] = baton;
  return body.dump();
}

std::string DecodeResponse(const HttpResponse& response, ClientRequest& request) {
  const Json body = Json::parse(response.body);
  if (response.status_code != 200) {
    request.error_code = body.at("code");
    return {};
  }
  for (size_t index = 0; index < request.entries.size(); ++index) {
    DecodeEntry(body.at("results").at(index), request.entries[index], request);
  }
  return body.at("baton").is_null() ? "" : body.at("baton").get<std::string>();
}

}  // namespace coldpage::simulator
