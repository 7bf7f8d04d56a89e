#include "tools/bench/report.h"

#include <gmock/gmock.h>

#include <cmath>

#include "tests/support/assertions.h"
#include "tests/support/test_files.h"
#include "tools/bench/hrana_client.h"

namespace coldpage::bench {
namespace {

using testing::HasSubstr;
using testing::Not;

// Latencies are 2, 4, ..., 400 ms.
Report MakeReport(const std::string& label) {
  Report report{
      .title = label, .settings = {{label, label}}, .figures = {{label, 1}}, .problems = {label}};
  for (int index = 1; index <= 200; ++index) {
    report.samples.push_back({.series = label,
                              .template_name = index <= 100 ? "small" : "large",
                              .template_bytes = index <= 100 ? 1U : 2U,
                              .query_class = label,
                              .latency_ms = 2.0 * index});
  }
  return report;
}

TEST(ReportTest, SummarizesAllSamplesAndEachGroup) {
  const std::vector<Summary> summaries = SummarizeSamples(MakeReport("point").samples);
  ASSERT_EQ(summaries.size(), 4);
  EXPECT_EQ(summaries[0].p50_ms, 200);
  EXPECT_EQ(summaries[0].p99_ms, 396);
  EXPECT_EQ(summaries[0].miss_percent, 25);
  EXPECT_EQ(summaries[1].group, "small");
  EXPECT_EQ(summaries[1].max_ms, 200);
}

TEST(ReportTest, FastFailuresCountAsMisses) {
  Report report = MakeReport("point");
  report.samples[0].verdict = Verdict::kRefused;
  EXPECT_TRUE(report.IsClean());
  report.samples[1].verdict = Verdict::kError;
  report.samples[2].verdict = Verdict::kWrong;
  EXPECT_FALSE(report.IsClean());
  const Summary summary = SummarizeSamples(report.samples).front();
  EXPECT_EQ(summary.miss_percent, 26.5);
  EXPECT_TRUE(std::isinf(summary.p99_ms));
}

TEST(ReportTest, HtmlEscapesWorkloadText) {
  const std::string html = FormatHtml(MakeReport("<script>\"&"));
  EXPECT_THAT(html, Not(HasSubstr("<script")));
  EXPECT_THAT(html, HasSubstr("&#60;script&#62;&#34;&#38;"));
}

TEST(ReportTest, JsonKeepsTheSamples) {
  const TemporaryDirectory directory;
  Report report = MakeReport("point");
  report.figures.clear();
  report.samples[0].verdict = Verdict::kWrong;
  WriteTestFile(directory.GetPath("report.json"), FormatJson(report));
  EXPECT_EQ(FormatText(GetValueOrThrow(ReadJsonReport(directory.GetPath("report.json")))),
            FormatText(report));
}

TEST(ReportTest, ParsesServerTiming) {
  constexpr std::string_view kHeader = R"(total;dur=201.5, cpu;dur=3.25, rounds;desc="2")";
  EXPECT_EQ(GetServerTiming(kHeader, "cpu"), 3.25);
  EXPECT_EQ(GetServerTiming(kHeader, "rounds"), 2);
  EXPECT_EQ(GetServerTiming(kHeader, "bytes"), 0);
}

}  // namespace
}  // namespace coldpage::bench
