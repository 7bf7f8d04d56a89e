#include "tests/simulator/sql/request.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

namespace coldpage::simulator {
namespace {

bool HasErrorCode(const ClientRequest& request, std::string_view code) {
  for (const PipelineEntry& entry : request.entries) {
    for (const Step& step : entry.steps) {
      if (step.reply.error_code == code) return true;
    }
  }
  return request.error_code == code;
}

}  // namespace

std::string FormatSql(const Step& step) {
  std::string sql;
  for (const Statement& statement : step.statements) {
    sql += fmt::format(fmt::runtime(statement.sql), fmt::arg("token", statement.row.token)) + ";";
  }
  return sql;
}

bool HasRetryableCode(const ClientRequest& request) {
  return std::ranges::any_of(kRetryableCodes, std::bind_front(HasErrorCode, std::cref(request)));
}

bool HasUnknownOutcome(const ClientRequest& request) {
  return HasErrorCode(request, kUnknownOutcomeCode);
}

}  // namespace coldpage::simulator
