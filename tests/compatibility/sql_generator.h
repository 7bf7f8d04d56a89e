#pragma once

#include <random>

#include "prefetch/prefetcher.h"

namespace coldpage {

// Generates random statements with deterministic results. It tracks no schema: names come from
// small sets, so most statements succeed and the others exercise the error paths. Every table
// starts with the columns id, a, b and c.
class SqlGenerator {
 public:
  static constexpr int kTableCount = 4;

  explicit SqlGenerator(uint64_t seed) : generator_(seed) {}

  // Returns a number below `limit`.
  int DrawNumber(int limit) { return static_cast<int>(generator_() % limit); }
  std::string DrawChoice(std::initializer_list<std::string> choices) {
    return choices.begin()[DrawNumber(static_cast<int>(choices.size()))];
  }
  std::string DrawBytes(size_t size);
  std::string DrawTable() { return fmt::format("t{}", DrawNumber(kTableCount)); }
  int64_t DrawKey() { return DrawNumber(DrawNumber(2) == 0 ? 50 : 3000); }

  // The statements that create the tables and their first indexes and rows.
  std::vector<BoundStatement> GenerateSetup();
  BoundStatement GenerateSchemaChange();
  BoundStatement GenerateWrite();
  BoundStatement GenerateQuery();
  BoundStatement GenerateTransactionControl();
  BoundStatement GeneratePragma();

 private:
  // Replaces each placeholder, such as $table, by a random choice. See DrawPlaceholder.
  BoundStatement ExpandTemplate(std::string_view sql_template);
  std::string DrawPlaceholder(std::string_view name, std::vector<SqlValue>& arguments);
  std::string DrawText(int word_count);
  SqlValue DrawValue();

  std::mt19937_64 generator_;
};

}  // namespace coldpage
