#include "server/api/pipeline_parser.h"

#include <cmath>
#include <random>

#include "server/admission/limits.h"
#include "server/api/json_reader.h"
#include "tests/support/assertions.h"
#include "util/event_loop_pool.h"
#include "util/future.h"

namespace coldpage {
namespace {

Result<Pipeline> Parse(std::string body) { return ParsePipeline(body, false); }

std::string WrapRequests(const std::string& requests) {
  return R"({"requests":[)" + requests + "]}";
}

std::string WrapValue(const std::string& value) {
  return WrapRequests(R"({"stmt":{"args":[)" + value + R"(],"sql":"SELECT ?"},"type":"execute"})");
}

std::string WrapCondition(const std::string& condition) {
  return WrapRequests(R"({"type":"batch","batch":{"steps":[{"stmt":{"sql":""},"condition":)" +
                      condition + "}]}}");
}

SqlValue ParseValue(const std::string& value) {
  return GetValueOrThrow(Parse(WrapValue(value))).statements.at(0).arguments.at(0);
}

TEST(PipelineParserTest, ParsesValuesWithFieldsInAnyOrder) {
  EXPECT_EQ(ParseValue(R"({"value":"-7","other":[{}],"type":"integer"})"), SqlValue(int64_t{-7}));
  EXPECT_EQ(ParseValue(R"({"type":"float","value":100000000000000000000})"), SqlValue(1e20));
  EXPECT_EQ(ParseValue(R"({"type":"blob","base64":"YWI"})"), SqlValue(Blob{"ab"}));
  EXPECT_EQ(ParseValue(R"({"type":"blob","base64":"YQ=="})"), SqlValue(Blob{"a"}));
}

TEST(PipelineParserTest, ParsesFloatsOfAnyLengthAndRange) {
  EXPECT_EQ(ParseValue(R"({"value": -0.95000000000000000000 ,"type":"float"})"), SqlValue(-0.95));
  EXPECT_EQ(ParseValue(R"({"type":"float","value":-1e999})"), SqlValue(-HUGE_VAL));
  EXPECT_EQ(ParseValue(R"({"type":"float","value":5e-324})"), SqlValue(5e-324));
  EXPECT_EQ(ParseValue(R"({"type":"float","value":1e-999})"), SqlValue(0.0));
  for (const std::string text : {"-nan", "-inf", "0x10", "1e", "-", "1.5.2", "1 2"}) {
    EXPECT_STATUS(Parse(WrapValue(R"({"type":"float","value":)" + text + "}")), kInvalidArgument)
        << text;
  }
}

TEST(PipelineParserTest, ReplacesUnpairedSurrogates) {
  EXPECT_EQ(ParseValue(R"({"type":"text","value":"\ud83d\ud83d\ude00\uDE00\\ud83d"})"),
            SqlValue(std::string("\uFFFD\U0001F600\uFFFD\\ud83d")));
}

TEST(PipelineParserTest, RefusesMalformedBodies) {
  for (const std::string& body :
       {std::string("{}"), WrapRequests("") + "{}", WrapRequests(R"({"type":"execute"})"),
        WrapRequests(R"({"type":"sequence","sql":"","sql_id":1})"),
        WrapRequests(R"({"type":"sequence","sql":"a\u0000b"})"),
        std::string(R"({"requests":[],"moved_stream":{"baton":"b",)"
                    R"("stored_sql":[{"sql_id":1,"sql":"a\u0000b"}]}})"),
        WrapValue(R"({"type":"integer","value":"9223372036854775808"})"),
        WrapValue(R"({"type":"blob","base64":"Y*I="})"), WrapValue(R"({"type":"text"})"),
        WrapCondition(R"({"type":"ok","step":0})"), WrapCondition(R"({"type":"not"})")}) {
    EXPECT_STATUS(Parse(body), kInvalidArgument) << body;
  }
}

TEST(PipelineParserTest, LimitsNestingAndStatementCount) {
  std::string condition;
  for (int depth = 0; depth < 10'000; ++depth) condition += R"({"type":"not","cond":)";
  condition += R"({"type":"is_autocommit"})" + std::string(10'000, '}');
  EXPECT_STATUS(Parse(WrapCondition(condition)), kLimitExceeded);

  std::string requests;
  for (size_t index = 0; index <= kMaxStatementCount; ++index) {
    requests += R"({"type":"sequence","sql":""},)";
  }
  EXPECT_STATUS(Parse(WrapRequests(requests + R"({"type":"close"})")), kLimitExceeded);
}

TEST(PipelineParserTest, LimitsExpansionOfStoredSql) {
  std::string requests =
      R"({"type":"store_sql","sql_id":1,"sql":")" + std::string(kMiB, ' ') + "\"}";
  for (int index = 0; index < 100; ++index) requests += R"(,{"type":"sequence","sql_id":1})";
  Pipeline pipeline = GetValueOrThrow(Parse(WrapRequests(requests)));
  StoredSql stored_sql;
  MemoryBudget budget(1024 * kMiB);
  MemoryAccount account(budget, "tenant");
  EXPECT_STATUS(ResolveStoredSql(pipeline, stored_sql, account), kLimitExceeded);
}

TEST(PipelineParserTest, CopiesNoStoredSqlUnlessAllOfItFits) {
  std::string requests =
      R"({"type":"store_sql","sql_id":1,"sql":")" + std::string(kMiB, ' ') + "\"}";
  for (int index = 0; index < 20; ++index) requests += R"(,{"type":"sequence","sql_id":1})";
  Pipeline pipeline = GetValueOrThrow(Parse(WrapRequests(requests)));
  StoredSql stored_sql;
  MemoryBudget budget(16 * kMiB);
  MemoryAccount account(budget, "tenant");
  EXPECT_STATUS(ResolveStoredSql(pipeline, stored_sql, account), kLimitExceeded);
  EXPECT_TRUE(pipeline.statements.front().sql.empty());
}

TEST(PipelineParserTest, MutatedBodyIsParsedOrRefused) {
  const std::string original = WrapCondition(R"({"type":"or","conds":[{"type":"is_autocommit"}]})");
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 5000; ++iteration) {
    std::string body = original;
    for (int count = 0; count < 2; ++count)
      body[random() % body.size()] = "{}[]\",:n1 "[random() % 10];
    const Result<Pipeline> pipeline = Parse(body);
    ASSERT_TRUE(pipeline.ok() || pipeline.status().code() == StatusCode::kInvalidArgument) << body;
  }
}

TEST(JsonReaderTest, FailedAllocationIsRetryable) {
  std::string body = "{}";
  const auto throw_error = [](auto) { throw simdjson::simdjson_error(simdjson::MEMALLOC); };
  EXPECT_STATUS(json_reader::ParseJsonObject(body, throw_error), kOverloaded);
}

TEST(JsonReaderTest, OnlyLargeBodyHandsOffItsEventLoop) {
  EventLoopPool loops(1);
  ASSERT_OK(loops.Start());
  for (const size_t padding_bytes : {kKiB, 64 * kKiB}) {
    const Future<bool> is_on_event_loop(GetSystemRuntime());
    loops.PostTask([=] {
      EXPECT_OK(Parse(WrapRequests(std::string(padding_bytes, ' '))));
      is_on_event_loop.SetValue(IsOnEventLoop());
    });
    EXPECT_EQ(is_on_event_loop.WaitForValue(), padding_bytes == kKiB);
  }
}

}  // namespace
}  // namespace coldpage
