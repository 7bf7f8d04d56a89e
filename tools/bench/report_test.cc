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

// Sample N reads 10 * N pages, and shares its label and its template with three others.
Report MakeLabeledReport() {
  Report report = MakeReport("point");
  for (size_t index = 0; index < report.samples.size(); ++index) {
    Sample& sample = report.samples[index];
    sample.label = fmt::format("statement{}", index / 4);
    sample.template_name = fmt::format("template{}", index / 4);
    sample.reference_page_count = 10 * (index + 1);
    sample.reference_warm_ms = 1;
  }
  return report;
}

std::vector<Summary> SummarizeGrouping(const Report& report, std::string_view grouping) {
  std::vector<Summary> summaries = SummarizeSamples(report.samples);
  std::erase_if(summaries, [&](const Summary& summary) { return summary.grouping != grouping; });
  return summaries;
}

TEST(ReportTest, SummarizesAllSamplesAndEachGroup) {
  const std::vector<Summary> summaries = SummarizeSamples(MakeReport("point").samples);
  ASSERT_EQ(summaries.size(), 4);
  EXPECT_EQ(summaries[0].p50_ms, 200);
  EXPECT_EQ(summaries[0].p95_ms, 380);
  EXPECT_EQ(summaries[0].p99_ms, 396);
  EXPECT_EQ(summaries[0].miss_percent, 25);
  EXPECT_EQ(summaries[1].group, "small");
  EXPECT_EQ(summaries[1].max_ms, 200);
}

TEST(ReportTest, SplitsRequestsByPageCount) {
  const std::vector<Summary> summaries = SummarizeGrouping(MakeLabeledReport(), "pages");
  ASSERT_EQ(summaries.size(), 2);
  EXPECT_EQ(summaries[0].group, "<=500 pages");
  EXPECT_EQ(summaries[0].request_count, 50);
  EXPECT_DOUBLE_EQ(summaries[0].mean_reference_page_count, 255);
  EXPECT_EQ(summaries[1].request_count, 150);
}

TEST(ReportTest, ListsOnlyTheSlowestLabels) {
  const std::vector<Summary> summaries = SummarizeGrouping(MakeLabeledReport(), "label");
  ASSERT_EQ(summaries.size(), 12);
  EXPECT_EQ(summaries.front().group, "statement49 on template49");
  EXPECT_EQ(summaries.back().group, "statement38 on template38");
}

TEST(ReportTest, BriefTextKeepsTheTotalAndTheSlowestGroups) {
  const std::string text = FormatBriefText(MakeLabeledReport());
  EXPECT_LT(text.size(), 2000);
  EXPECT_THAT(text, HasSubstr("\npoint|200|200.0|380.0|396.0|"));
  EXPECT_THAT(text, HasSubstr("\n<=500 pages|50|"));
  EXPECT_THAT(text, HasSubstr("\ntemplate49|"));
  EXPECT_THAT(text, Not(HasSubstr("template46")));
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
  Report report = MakeLabeledReport();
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
