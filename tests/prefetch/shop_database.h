#pragma once

#include <ostream>

#include "tests/prefetch/replay.h"
#include "tests/support/test_files.h"

namespace coldpage {

// A packed file that `sql` creates.
class TestDatabase {
 public:
  explicit TestDatabase(const std::string& sql, std::vector<JoinColumn> observed_columns = {},
                        const LayoutOptions& layout = {});

  // By default nothing is speculated, so a missed prediction costs a round.
  ReplayResult Replay(const std::vector<BoundStatement>& statements,
                      const ReplayOptions& options = {.costs = kSaturatedNodeCosts});
  // Runs `sql` on the file, and appends the changed pages to the log.
  void Commit(const std::string& sql);
  PackedDatabase& GetPacked() { return packed_; }

 private:
  TemporaryDirectory directory_;
  std::string path_ = directory_.GetPath("test.db");
  PackedDatabase packed_;
};

// Returns the SQL for a database with small pages, so that its trees have three levels.
std::string GetShopSql();
// The database of GetShopSql, created on first use.
TestDatabase& GetShopDatabase();

std::ostream& operator<<(std::ostream& stream, const ReplayResult& result);

}  // namespace coldpage
