#include "tools/bench/reference_cost.h"

#include <gtest/gtest.h>

#include "tests/support/assertions.h"
#include "tests/support/test_files.h"

namespace coldpage::bench {
namespace {

TEST(ReferenceCostTest, CountsDistinctPagesWithoutTheSchema) {
  const TemporaryDirectory directory;
  const std::string path = directory.GetPath("template.db");
  // The row has two overflow pages, and the view's definition has several.
  RunSqlOnFile(path, fmt::format("PRAGMA page_size = 4096; CREATE TABLE t(k, v);"
                                 "INSERT INTO t VALUES (1, randomblob(10000));"
                                 "CREATE VIEW long_view AS SELECT '{}'",
                                 std::string(20000, 'x')));
  const FileSource source = GetValueOrThrow(OpenFileSource(path));
  const auto count_pages = [&](const std::string& sql) {
    return GetValueOrThrow(MeasureReferenceCost(source, {.statements = {{sql}}})).page_count;
  };
  EXPECT_EQ(count_pages("SELECT 1"), 0);
  EXPECT_EQ(count_pages("SELECT k FROM t"), 1);
  EXPECT_EQ(count_pages("SELECT v FROM t UNION ALL SELECT v FROM t"), 3);
}

}  // namespace
}  // namespace coldpage::bench
