#include "cli/top_table.h"

#include "cli/terminal.h"

namespace coldpage {
namespace {

std::string FormatLoadColumns(const nlohmann::ordered_json& row, double total_cpu_milliseconds) {
  const double cpu_milliseconds = row.at("cpu_ms");
  return fmt::format(
      "{:>10.3f} {:>5.1f}% {:>10} {:>9} {:>10.2f} {:>11}", cpu_milliseconds / 1000,
      total_cpu_milliseconds > 0 ? 100 * cpu_milliseconds / total_cpu_milliseconds : 0,
      row.at("requests").get<uint64_t>(), row.at("refused_requests").get<uint64_t>(),
      row.at("p99_ms").get<double>(), FormatByteCount(row.at("store_bytes")));
}

void PrintLoadHeading(std::string_view last_heading) {
  PrintLine("\n{:>10} {:>6} {:>10} {:>9} {:>10} {:>11}  {}", "CPU (s)", "SHARE", "REQUESTS",
            "REFUSED", "P99 (ms)", "STORE BYTES", last_heading);
}

}  // namespace

void PrintTopTables(const nlohmann::ordered_json& report) {
  const size_t node_count = report.at("node_count");
  PrintLine("The last {:.0f} s on {} node{}, by {}", report.at("window_seconds").get<double>(),
            node_count, node_count == 1 ? "" : "s", report.value("by", ""));
  const double total_cpu_milliseconds = report.at("total").at("cpu_ms");
  PrintLoadHeading("DATABASE");
  for (const nlohmann::ordered_json& row : report.at("databases")) {
    PrintLine("{}  {}", FormatLoadColumns(row, total_cpu_milliseconds), row.value("database", ""));
  }
  PrintLine("{}  (all databases)", FormatLoadColumns(report.at("total"), total_cpu_milliseconds));
  PrintLoadHeading("STATEMENT");
  for (const nlohmann::ordered_json& row : report.at("statements")) {
    const nlohmann::ordered_json& database = row.at("database");
    // A tenant's identifiers can hold control characters.
    PrintLine("{}  {:?}{}", FormatLoadColumns(row, total_cpu_milliseconds), row.value("sql", ""),
              database.is_null() ? "" : fmt::format(" (mostly {})", database.get<std::string>()));
  }
}

}  // namespace coldpage
