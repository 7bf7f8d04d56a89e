// FormatHtml: one page with inline SVG plots, and no script or external resource.

#include <algorithm>
#include <array>
#include <cmath>

#include "tools/bench/report.h"

namespace coldpage::bench {
namespace {

constexpr std::string_view kStyle = R"(
body { font: 15px/1.45 system-ui, sans-serif; color: #1c2733; max-width: 1180px;
       margin: 2em auto; padding: 0 1em; }
h2 { margin: 1.6em 0 .4em; font-size: 1.15em; }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: .15em .5em; text-align: right; white-space: nowrap; }
th { border-bottom: 1px solid #8795a3; }
td:first-child, .settings td { text-align: left; white-space: normal; }
tr.all { font-weight: 600; }
tr.section td { border-top: 1px solid #dbe1e7; }
.columns { display: flex; flex-wrap: wrap; gap: 0 2em; align-items: start; }
.columns > * { flex: 1 1 480px; }
.scroll { overflow-x: auto; }
.problem { color: #b3261e; overflow-wrap: anywhere; }
.legend span { margin-right: 1.2em; white-space: nowrap; }
svg { width: 100%; font-size: 12px; }
svg line { stroke: #e3e8ed; }
svg line.target { stroke: #b3261e; stroke-dasharray: 5 4; }
)";
constexpr std::array kColors = {"#0b6bcb", "#d9730d", "#2e8b57", "#8a4fbf", "#b5487c", "#667788"};
constexpr size_t kMaxPlottedPointCount = 4000;  // For each series.
constexpr double kPlotLeft = 58;
constexpr double kPlotRight = 545;
constexpr double kPlotTop = 10;
constexpr double kPlotBottom = 290;

struct Series {
  std::string name;
  std::vector<const Sample*> samples;
};

std::string EscapeHtml(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_markup = std::string_view("&<>\"'").find(character) != std::string_view::npos;
    escaped += is_markup ? fmt::format("&#{};", int{character}) : std::string(1, character);
  }
  return escaped;
}

// The logarithmic vertical axis that both plots share.
class LatencyAxis {
 public:
  explicit LatencyAxis(std::span<const Sample> samples) {
    for (const Sample& sample : samples) {
      min_ms_ = std::clamp(sample.latency_ms * 0.9, 0.01, min_ms_);
      max_ms_ = std::max(max_ms_, sample.latency_ms * 1.1);
    }
  }

  // A request without an answer is at the top.
  double GetY(const Sample& sample) const {
    return sample.IsAnswered() ? GetY(sample.latency_ms) : kPlotTop;
  }

  std::string DrawGrid() const {
    std::string svg;
    for (int exponent = -2; std::pow(10, exponent) < max_ms_; ++exponent) {
      for (const double mantissa : {1, 2, 5}) {
        const double tick_ms = mantissa * std::pow(10, exponent);
        if (tick_ms < min_ms_ || tick_ms > max_ms_) continue;
        svg += DrawLine(tick_ms, "grid");
        svg += fmt::format(R"(<text x="{}" y="{:.1f}" text-anchor="end">{:g}</text>)",
                           kPlotLeft - 6, GetY(tick_ms) + 4, tick_ms);
      }
    }
    return svg + DrawLine(kLatencyTargetMs, "target");
  }

 private:
  double GetY(double latency_ms) const {
    const double fraction =
        std::log(std::max(latency_ms, min_ms_) / min_ms_) / std::log(max_ms_ / min_ms_);
    return std::lerp(kPlotBottom, kPlotTop, fraction);
  }

  std::string DrawLine(double latency_ms, std::string_view style) const {
    return fmt::format(R"(<line class="{}" x1="{}" x2="{}" y1="{y:.1f}" y2="{y:.1f}"/>)", style,
                       kPlotLeft, kPlotRight, fmt::arg("y", GetY(latency_ms)));
  }

  double min_ms_ = kLatencyTargetMs / 2;
  double max_ms_ = kLatencyTargetMs * 1.2;
};

double GetX(double fraction) { return std::lerp(kPlotLeft, kPlotRight, std::min(fraction, 1.0)); }

std::string DrawHorizontalTick(double fraction, std::string_view label) {
  return fmt::format(R"(<line x1="{0:.1f}" x2="{0:.1f}" y1="{1}" y2="{2}"/>)"
                     R"(<text x="{0:.1f}" y="{3}" text-anchor="middle">{4}</text>)",
                     GetX(fraction), kPlotTop, kPlotBottom, kPlotBottom + 18, label);
}

std::string DrawPercentiles(const std::vector<Series>& all_series, const LatencyAxis& axis) {
  // The horizontal axis is logarithmic in the share of slower requests, up to p99.9.
  constexpr double kDecadeCount = 3;
  constexpr int kStepCount = 240;
  std::string svg;
  for (const double percent : {0.0, 50.0, 90.0, 99.0, 99.9}) {
    svg += DrawHorizontalTick(-std::log10(1 - percent / 100) / kDecadeCount,
                              fmt::format("p{:g}", percent));
  }
  for (size_t index = 0; index < all_series.size(); ++index) {
    std::vector<double> heights;
    for (const Sample* sample : all_series[index].samples) heights.push_back(axis.GetY(*sample));
    std::ranges::sort(heights, std::greater());
    std::string points;
    for (int step = 0; step <= kStepCount; ++step) {
      const double fraction = static_cast<double>(step) / kStepCount;
      const double quantile = 1 - std::pow(10, -fraction * kDecadeCount);
      points += fmt::format("{:.1f},{:.1f} ", GetX(fraction),
                            heights[static_cast<size_t>(quantile * heights.size())]);
    }
    svg += fmt::format(R"(<polyline fill="none" stroke-width="2" stroke="{}" points="{}"/>)",
                       kColors[index % kColors.size()], points);
  }
  return svg;
}

std::string DrawTimeline(const std::vector<Series>& all_series, const LatencyAxis& axis) {
  double end_ms = 1000;
  for (const Series& series : all_series) {
    for (const Sample* sample : series.samples) end_ms = std::max(end_ms, sample->start_ms);
  }
  std::string svg;
  for (const double fraction : {0.0, 0.25, 0.5, 0.75, 1.0}) {
    svg += DrawHorizontalTick(fraction, fmt::format("{:.1f} s", fraction * end_ms / 1000));
  }
  for (size_t index = 0; index < all_series.size(); ++index) {
    const std::vector<const Sample*>& samples = all_series[index].samples;
    svg += fmt::format(R"(<g fill="{}" fill-opacity=".5">)", kColors[index % kColors.size()]);
    const size_t stride = samples.size() / kMaxPlottedPointCount + 1;
    for (size_t position = 0; position < samples.size(); position += stride) {
      svg += fmt::format(R"(<circle cx="{:.1f}" cy="{:.1f}" r="1.7"/>)",
                         GetX(samples[position]->start_ms / end_ms), axis.GetY(*samples[position]));
    }
    svg += "</g>";
  }
  return svg;
}

std::string FormatPlots(const Report& report) {
  std::vector<Series> all_series;
  for (const Sample& sample : report.samples) {
    auto series = std::ranges::find(all_series, sample.series, &Series::name);
    if (series == all_series.end()) series = all_series.insert(series, {sample.series});
    series->samples.push_back(&sample);
  }
  const LatencyAxis axis(report.samples);
  const auto format_plot = [&](std::string_view title, const std::string& content) {
    return fmt::format(R"(<div><h2>{0}</h2><svg viewBox="0 0 570 315" role="img" aria-label="{0}">)"
                       "{1}{2}</svg></div>",
                       title, axis.DrawGrid(), content);
  };
  std::string html =
      fmt::format(R"(<div class="columns">{}{}</div><p class="legend">)",
                  format_plot("Latency in ms by percentile", DrawPercentiles(all_series, axis)),
                  format_plot("Latency in ms by scheduled time", DrawTimeline(all_series, axis)));
  for (size_t index = 0; index < all_series.size(); ++index) {
    html += fmt::format(R"(<span style="color:{}">&#9679; {}</span> )",
                        kColors[index % kColors.size()], EscapeHtml(all_series[index].name));
  }
  return html + "<br>The dashed line is 300 ms. Failed requests are drawn at the top.</p>";
}

std::string FormatRow(const std::vector<std::string>& cells, std::string_view tag,
                      std::string_view style = "") {
  std::string html = fmt::format(R"(<tr class="{}">)", style);
  for (const std::string& cell : cells)
    html += fmt::format("<{0}>{1}</{0}>", tag, EscapeHtml(cell));
  return html + "</tr>\n";
}

std::string FormatSummaryTables(const std::vector<Summary>& summaries) {
  std::string html;
  for (size_t index = 0; index < summaries.size(); ++index) {
    const Summary& summary = summaries[index];
    if (summary.grouping == "all") {
      html += fmt::format(R"(<h2>{}</h2><div class="scroll"><table>)", EscapeHtml(summary.series));
      html += FormatRow(GetTableHeader(), "th") + FormatRow(FormatTableRow(summary), "td", "all");
    } else {
      const bool starts_section = summary.grouping != summaries[index - 1].grouping;
      html += FormatRow(FormatTableRow(summary), "td", starts_section ? "section" : "");
    }
    if (index + 1 == summaries.size() || summaries[index + 1].grouping == "all") {
      html += "</table></div>";
    }
  }
  return html;
}

}  // namespace

std::string FormatHtml(const Report& report) {
  std::string html =
      fmt::format(R"(<!doctype html><html lang="en"><meta charset="utf-8">)"
                  R"(<meta name="viewport" content="width=device-width, initial-scale=1">)"
                  R"(<title>{0}</title><style>{1}</style><h1>{0}</h1><table class="settings">)",
                  EscapeHtml(report.title), kStyle);
  for (const auto& [name, value] : report.settings) html += FormatRow({name, value}, "td");
  html += "</table>";
  for (const std::string& problem : report.problems) {
    html += fmt::format(R"(<p class="problem">{}</p>)", EscapeHtml(problem));
  }
  html += FormatPlots(report) + "<h2>Totals</h2><table>";
  for (const auto& [name, value] : report.figures) {
    html += FormatRow({name, FormatFigure(value)}, "td");
  }
  return html + "</table>" + FormatSummaryTables(SummarizeSamples(report.samples)) + "</html>\n";
}

}  // namespace coldpage::bench
