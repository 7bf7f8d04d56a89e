#include "tools/bench/answer_checker.h"

#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "tests/support/assertions.h"
#include "tests/support/test_files.h"

namespace coldpage::bench {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using enum Verdict;

std::string MakeReply(const std::vector<int>& values, int changed_row_count = 0) {
  Json rows = Json::array();
  for (const int value : values) {
    rows.push_back(Json::array({{{"type", "integer"}, {"value", std::to_string(value)}}}));
  }
  return fmt::format(R"({{"results": [{{"type": "ok", "response": {{"result": )"
                     R"({{"rows": {}, "affected_row_count": {}}}}}}}, {{"type": "ok"}}]}})",
                     rows.dump(), changed_row_count);
}

std::string MakeErrorReply(std::string_view code) {
  const Json error = {{"type", "error"}, {"error", {{"code", code}, {"message", "text"}}}};
  return Json{{"results", Json::array({error})}}.dump();
}

class AnswerCheckerTest : public testing::Test {
 protected:
  AnswerCheckerTest() {
    RunSqlOnFile(
        path_, "PRAGMA journal_mode=WAL; CREATE TABLE t(v UNIQUE); INSERT INTO t VALUES (1), (2)");
    checker_.SetTemplate("template", GetValueOrThrow(OpenFileSource(path_)));
  }

  void AddOutcome(const std::string& sql, std::string body, int http_status = 200) {
    requests_.push_back({.statements = {{sql}}});
    queries_.push_back({&requests_.back(), "template", !sql.starts_with("SELECT")});
    outcomes_.push_back(
        {.query = &queries_.back(), .http_status = http_status, .body = std::move(body)});
  }

  std::vector<Verdict> CheckOutcomes(const std::string& database_name = "tenant") {
    Session session{.database_name = database_name, .outcomes = std::exchange(outcomes_, {})};
    EXPECT_OK(checker_.CheckAnswers({&session, 1}));
    std::vector<Verdict> verdicts;
    std::ranges::transform(session.outcomes, std::back_inserter(verdicts), &Outcome::verdict);
    return verdicts;
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath("template.db");
  AnswerChecker checker_;
  std::deque<TraceRequest> requests_;
  std::deque<Query> queries_;
  std::vector<Outcome> outcomes_;
};

TEST_F(AnswerCheckerTest, ComparesValuesTypesAndRequestedOrder) {
  AddOutcome("SELECT v FROM t", MakeReply({2, 1}));
  AddOutcome("SELECT v FROM t order\n by v", MakeReply({2, 1}));
  AddOutcome("SELECT v FROM t", MakeReply({1, 3}));
  AddOutcome("SELECT v FROM t", MakeReply({1, 2, 2, 2}));
  AddOutcome("SELECT 1.0", MakeReply({1}));
  AddOutcome("SELECT v FROM t", "{}");
  EXPECT_THAT(CheckOutcomes(), ElementsAre(kCorrect, kWrong, kWrong, kWrong, kWrong, kError));
}

TEST_F(AnswerCheckerTest, AppliesCascadingDeletes) {
  AddOutcome("CREATE TABLE child(v REFERENCES t(v) ON DELETE CASCADE)", MakeReply({}));
  AddOutcome("INSERT INTO child VALUES (1), (2)", MakeReply({}, 2));
  AddOutcome("DELETE FROM t WHERE v = 1", MakeReply({}, 1));
  AddOutcome("SELECT v FROM child", MakeReply({2}));
  EXPECT_THAT(CheckOutcomes(), testing::Each(kCorrect));
}

TEST_F(AnswerCheckerTest, WritesAffectOnlyLaterRequestsToTheirDatabase) {
  const std::string original_content = ReadTestFile(path_);
  AddOutcome("INSERT INTO t VALUES (3), (zeroblob(100000))", MakeReply({}, 2));
  AddOutcome("DELETE FROM t WHERE v > 3", MakeReply({}, 5));
  AddOutcome("VACUUM", MakeReply({}));
  EXPECT_THAT(CheckOutcomes(), ElementsAre(kCorrect, kWrong, kCorrect));
  AddOutcome("SELECT v FROM t", MakeReply({1, 2, 3}));
  AddOutcome("SELECT v FROM t", MakeReply({1, 2}));
  EXPECT_THAT(CheckOutcomes(), ElementsAre(kCorrect, kWrong));
  AddOutcome("SELECT v FROM t", MakeReply({1, 2}));
  EXPECT_THAT(CheckOutcomes("other"), ElementsAre(kCorrect));
  EXPECT_EQ(ReadTestFile(path_), original_content);
}

TEST_F(AnswerCheckerTest, FailedWritesMustNotAppear) {
  AddOutcome("INSERT INTO t VALUES (1)", MakeErrorReply("SQLITE_CONSTRAINT"));
  AddOutcome("INSERT INTO t VALUES (1)", MakeReply({}, 1));
  AddOutcome("INSERT INTO t VALUES (3)", R"({"code": "OVERLOADED"})", 503);
  AddOutcome("INSERT INTO t VALUES (4)", MakeErrorReply("FENCED"));
  AddOutcome("SELECT v FROM t", MakeReply({1, 2}));
  AddOutcome("SELECT v FROM t", MakeReply({1, 2, 4}));
  EXPECT_THAT(CheckOutcomes(), ElementsAre(kCorrect, kWrong, kRefused, kError, kCorrect, kWrong));
}

TEST_F(AnswerCheckerTest, UnknownOutcomeLeavesLaterAnswersUnchecked) {
  AddOutcome("SELECT v FROM t", "timeout", 0);
  AddOutcome("SELECT v FROM t", MakeReply({1, 2}));
  AddOutcome("INSERT INTO t VALUES (3)", MakeErrorReply("COMMIT_OUTCOME_UNKNOWN"));
  AddOutcome("SELECT v FROM t", MakeReply({1, 2, 3}));
  EXPECT_THAT(CheckOutcomes(), ElementsAre(kError, kCorrect, kError, kUnchecked));
}

}  // namespace
}  // namespace coldpage::bench
