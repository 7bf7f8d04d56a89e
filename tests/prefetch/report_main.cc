// Prints rounds, recall, precision and planning time for the first queries of a workload's trace
// that go to tenants of one template. The database is imported twice, the second time with the join
// columns that the first replay observed.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/beast/core/detail/base64.hpp>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>

#include "tests/prefetch/replay.h"
#include "util/linked_sqlite.h"

namespace coldpage {
namespace {

using QueryClasses = std::map<std::string, std::vector<std::vector<BoundStatement>>>;

struct ReportOptions {
  std::string directory;
  std::string template_name;
  std::string class_pattern = ".*";
  size_t max_query_count = 30;  // For each class.
  bool uses_observed_columns = true;
  bool lists_sections = false;
  ReplayOptions replay;
};

SqlValue ConvertArgument(const nlohmann::json& value) {
  if (value.is_number_integer()) return value.get<int64_t>();
  if (value.is_number()) return value.get<double>();
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_object()) return {};
  namespace base64 = boost::beast::detail::base64;
  const std::string text = value.at("base64");
  std::string bytes(text.size(), '\0');
  bytes.resize(base64::decode(bytes.data(), text.data(), text.size()).first);
  return Blob{bytes};
}

QueryClasses ReadQueries(const ReportOptions& options) {
  std::set<std::string> tenants;
  std::ifstream tenant_file(options.directory + "/tenants.jsonl");
  for (std::string line; std::getline(tenant_file, line);) {
    const auto tenant = nlohmann::json::parse(line);
    if (tenant["template"] == options.template_name) tenants.insert(tenant["tenant"]);
  }
  QueryClasses classes;
  const std::regex class_pattern(options.class_pattern);
  std::ifstream trace_file(options.directory + "/trace.jsonl");
  for (std::string line; std::getline(trace_file, line);) {
    const auto request = nlohmann::json::parse(line);
    if (!request["first"] || !tenants.contains(request["tenant"])) continue;
    const std::string class_name = request.value("label", request["class"]);
    if (!std::regex_match(class_name, class_pattern)) continue;
    auto& queries = classes[class_name];
    if (queries.size() >= options.max_query_count) continue;
    std::vector<BoundStatement>& statements = queries.emplace_back();
    for (const auto& statement : request["statements"]) {
      statements.push_back({statement["sql"]});
      const nlohmann::json arguments = statement.value("args", nlohmann::json::array());
      for (const auto& [name, argument] : arguments.items()) {
        if (arguments.is_object()) {
          statements.back().named_arguments.push_back({name, ConvertArgument(argument)});
        } else {
          statements.back().arguments.push_back(ConvertArgument(argument));
        }
      }
    }
  }
  return classes;
}

void PrintClass(const std::string& name, std::span<const ReplayResult> results) {
  ReplayResult total{.round_count = 0};
  const ReplayResult* slowest = results.data();
  double max_milliseconds = 0;
  uint64_t section_bytes = 0;
  for (const ReplayResult& result : results) {
    total.round_count += result.round_count;
    total.read_page_count += result.read_page_count;
    total.requested_page_count += result.requested_page_count;
    total.first_round_hit_count += result.first_round_hit_count;
    total.request_count += result.request_count;
    total.requested_bytes += result.requested_bytes;
    total.planning_milliseconds += result.planning_milliseconds;
    if (result.round_count > slowest->round_count) slowest = &result;
    max_milliseconds = std::max(max_milliseconds, result.planning_milliseconds);
    for (const SectionUse& use : result.sections) {
      section_bytes += use.is_needed && !use.section.is_embedded ? use.section.size : 0;
    }
  }
  const auto count = static_cast<double>(results.size());
  fmt::print(
      "{:22} n={:<3} rounds={:.2f}/{} recall={:.3f} precision={:.3f} pages={:.0f} kB={:.0f} "
      "section_kB={:.0f} ms={:.2f}/{:.2f} requests={:.1f}\n",
      name, count, total.round_count / count, slowest->round_count, total.GetRecall(),
      total.GetPrecision(), total.read_page_count / count, total.requested_bytes / count / 1e3,
      section_bytes / count / 1e3, total.planning_milliseconds / count, max_milliseconds,
      total.request_count / count);
  if (slowest->round_count <= 2 && total.GetPrecision() > 0.3) return;
  for (size_t index = 0; index < std::min<size_t>(slowest->reasons.size(), 6); ++index) {
    fmt::print("    {}\n", slowest->reasons[index]);
  }
}

void PrintReport(const ReportOptions& options) {
  const std::string path = options.directory + "/templates/" + options.template_name + ".db";
  const QueryClasses classes = ReadQueries(options);
  PackedDatabase database({.allows_term_sections = true}, 8);
  database.ImportFile(path);
  std::set<JoinColumn> join_columns;
  for (const auto& [name, queries] : classes) {
    join_columns.merge(ReplayStatements(database, path, queries[0]).join_columns);
  }
  for (const JoinColumn& column : join_columns) {
    fmt::print("observed join column {} of {}\n", column.column, column.table_name);
  }
  if (!join_columns.empty() && options.uses_observed_columns) {
    database.SetObservedJoinColumns({join_columns.begin(), join_columns.end()});
    database.ImportFile(path);
  }
  if (options.lists_sections) {
    for (const SectionInfo& section : database.GetSnapshot()->OpenJoinIndex()->ListSections()) {
      fmt::print("section {} bytes={}{}\n", section.name, section.size,
                 section.is_embedded ? " embedded" : "");
    }
  }
  std::vector<ReplayResult> all_results;
  for (const auto& [name, queries] : classes) {
    const size_t first_index = all_results.size();
    for (const auto& query : queries) {
      all_results.push_back(ReplayStatements(database, path, query, options.replay));
    }
    PrintClass(name, std::span(all_results).subspan(first_index));
  }
  if (!all_results.empty()) PrintClass("all", all_results);
}

}  // namespace
}  // namespace coldpage

int main(int argc, char** argv) try {
  coldpage::ReportOptions options;
  CLI::App app("Compares the prefetcher's predictions with the pages that SQLite reads");
  app.add_option("workload", options.directory, "Workload directory")->required();
  app.add_option("template", options.template_name, "Template name")->required();
  app.add_option("--queries", options.max_query_count, "Most queries of each class");
  app.add_option("--class", options.class_pattern, "Regular expression for the classes or labels");
  app.add_option("--spare-fraction", options.replay.costs.spare_fraction,
                 "Spare capacity of the node, above 0 and up to 1");
  app.add_flag("!--no-join-index", options.replay.prefetch.uses_join_index,
               "Ignore the join index");
  app.add_flag("!--no-sections", options.replay.has_sections, "Round 1 delivers no sections");
  app.add_flag("!--no-observed-columns", options.uses_observed_columns, "Import once");
  app.add_flag("--list-sections", options.lists_sections, "Print the sections and their sizes");
  CLI11_PARSE(app, argc, argv);
  coldpage::InitializeLinkedSqlite();
  coldpage::PrintReport(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "prefetch-report: %s\n", error.what());
  return 1;
}
