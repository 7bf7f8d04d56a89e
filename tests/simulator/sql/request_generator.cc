#include "tests/simulator/sql/request_generator.h"

namespace coldpage::simulator {

Statement CreateReadStatement() {
  return {.sql = "SELECT json_group_array(token) FROM log", .returns_tokens = true};
}

std::vector<ClientRequest> CreateStream(Statement statement) {
  const PipelineEntry entry{.steps = {Step{.statements = {std::move(statement)}}}};
  return {ClientRequest{.entries = {entry}, .closes_stream = true}};
}

void RequestGenerator::AssignTokens(std::vector<ClientRequest>& requests) {
  for (ClientRequest& request : requests) {
    VisitWrites(request, [this](Statement& write) { write.row.token = ++last_token_; });
  }
}

std::vector<ClientRequest> RequestGenerator::DrawStream() {
  std::vector<Statement> statements;
  for (int unit_count = random_.DrawOneOf({1, 1, 2, 3, 4}); unit_count > 0; --unit_count) {
    std::ranges::move(DrawUnit(), std::back_inserter(statements));
  }
  // Entries and requests end anywhere, also inside a transaction.
  const double entry_end_probability = random_.DrawOneOf({0.0, 0.4, 1.0});
  const double request_end_probability = random_.DrawOneOf({0.0, 0.0, 0.0, 0.4, 1.0});
  std::vector<ClientRequest> requests(1);
  std::vector<Statement> entry_statements;
  for (Statement& statement : statements) {
    const bool is_last = &statement == &statements.back();
    entry_statements.push_back(std::move(statement));
    if (!is_last && !random_.DrawChance(entry_end_probability)) continue;
    requests.back().entries.push_back(DrawEntry(std::exchange(entry_statements, {})));
    if (random_.DrawChance(request_end_probability)) requests.emplace_back();
  }
  requests.back().closes_stream = random_.DrawChance(0.9);
  return requests;
}

std::vector<Statement> RequestGenerator::DrawUnit() {
  if (random_.DrawChance(0.65)) return {DrawDataStatement()};
  std::vector<Statement> statements = {
      {StatementType::kBegin, random_.DrawChance(0.6) ? "BEGIN IMMEDIATE" : "BEGIN"}};
  for (int count = random_.DrawOneOf({1, 1, 2, 3}); count > 0; --count) {
    statements.push_back(DrawDataStatement());
  }
  if (random_.DrawChance(0.85)) {
    statements.push_back({StatementType::kCommit, "COMMIT"});
  } else if (random_.DrawChance(0.8)) {
    statements.push_back({StatementType::kRollback, "ROLLBACK"});
  }
  return statements;
}

Statement RequestGenerator::DrawDataStatement() {
  const size_t percentile = random_.DrawIndex(100);
  if (percentile < 35) return DrawInsert();
  if (percentile < 60) return DrawKeyedInsert();
  if (percentile < 70) return DrawWriteThatLooksLikeRead();
  if (percentile < 72) return {StatementType::kInvalid, "SELECT * FROM missing_table"};
  return CreateReadStatement();
}

Statement RequestGenerator::DrawInsert() {
  Statement statement{
      .type = StatementType::kInsert,
      .sql = fmt::format("INSERT INTO log(token, padding) VALUES ({{token}}, zeroblob({}))",
                         random_.DrawOneOf({0, 0, 100, 900})),
      .returns_tokens = random_.DrawChance(0.3)};
  if (statement.returns_tokens) {
    statement.sql +=
        " RETURNING (SELECT json_group_array(t.token) FROM log t WHERE t.token != {token})";
  }
  return statement;
}

Statement RequestGenerator::DrawKeyedInsert() {
  if (random_.DrawChance(0.2)) AdvanceKey();
  const bool ignores_conflict = random_.DrawChance(0.75);
  return {ignores_conflict ? StatementType::kInsertOrIgnore : StatementType::kInsert,
          fmt::format("INSERT OR {} INTO log(token, key) VALUES ({{token}}, {})",
                      ignores_conflict ? "IGNORE" : "ABORT", key_),
          {.key = key_}};
}

Statement RequestGenerator::DrawWriteThatLooksLikeRead() {
  // SQLite reads U+FEFF as white space.
  return {
      StatementType::kInsert,
      random_.DrawOneOf({"WITH source AS (SELECT 1) \uFEFFUPDATE appender SET token = {token}",
                         "/*;*/with s as(select {token})replace/**/into log(token)select*from s",
                         "SELECT append_token({token})"})};
}

PipelineEntry RequestGenerator::DrawEntry(std::vector<Statement> statements) {
  using enum PipelineEntry::Type;
  using enum StepCondition;
  if (statements.size() == 1 && random_.DrawChance(0.7)) {
    return {kExecute, {Step{std::move(statements)}}};
  }
  if (random_.DrawChance(0.5)) return {kSequence, {Step{std::move(statements)}}};
  PipelineEntry batch{kBatch};
  const StepCondition usual_condition = random_.DrawOneOf({kPreviousOk, kAlways});
  for (Statement& statement : statements) {
    const StepCondition condition = random_.DrawChance(0.15)
                                        ? random_.DrawOneOf({kPreviousNotOk, kInTransaction})
                                        : usual_condition;
    batch.steps.push_back({{std::move(statement)}, batch.steps.empty() ? kAlways : condition});
  }
  return batch;
}

}  // namespace coldpage::simulator
