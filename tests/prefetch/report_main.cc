// Usage: prefetch-report WORKLOAD_DIRECTORY TEMPLATE_NAME [MAX_QUERIES_PER_CLASS]
// Prints rounds, recall, precision and planning time for the first queries of a workload's trace
// that go to tenants of one template. The database is imported twice, the second time with the join
// columns that the first replay observed.

#include <fmt/format.h>

#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "tests/prefetch/replay.h"
#include "util/linked_sqlite.h"

namespace coldpage {
namespace {

using QueryClasses = std::map<std::string, std::vector<std::vector<BoundStatement>>>;

SqlValue ConvertArgument(const nlohmann::json& value) {
  if (value.is_number_integer()) return value.get<int64_t>();
  if (value.is_number()) return value.get<double>();
  if (value.is_string()) return value.get<std::string>();
  return {};
}

QueryClasses ReadQueries(const std::string& directory, const std::string& template_name,
                         size_t max_query_count) {
  std::set<std::string> tenants;
  std::ifstream tenant_file(directory + "/tenants.jsonl");
  for (std::string line; std::getline(tenant_file, line);) {
    const auto tenant = nlohmann::json::parse(line);
    if (tenant["template"] == template_name) tenants.insert(tenant["tenant"]);
  }
  QueryClasses classes;
  std::ifstream trace_file(directory + "/trace.jsonl");
  for (std::string line; std::getline(trace_file, line);) {
    const auto request = nlohmann::json::parse(line);
    if (!request["first"] || !tenants.contains(request["tenant"])) continue;
    auto& queries = classes[request["class"]];
    if (queries.size() >= max_query_count) continue;
    std::vector<BoundStatement>& statements = queries.emplace_back();
    for (const auto& statement : request["statements"]) {
      statements.push_back({statement["sql"]});
      for (const auto& argument : statement.value("args", nlohmann::json::array())) {
        statements.back().arguments.push_back(ConvertArgument(argument));
      }
    }
  }
  return classes;
}

void PrintClass(const std::string& name, const std::vector<ReplayResult>& results) {
  ReplayResult total{.round_count = 0};
  const ReplayResult* slowest = results.data();
  double max_milliseconds = 0;
  uint64_t section_bytes = 0;
  for (const ReplayResult& result : results) {
    total.round_count += result.round_count;
    total.read_page_count += result.read_page_count;
    total.requested_page_count += result.requested_page_count;
    total.first_round_hit_count += result.first_round_hit_count;
    total.requested_bytes += result.requested_bytes;
    total.planning_milliseconds += result.planning_milliseconds;
    if (result.round_count > slowest->round_count) slowest = &result;
    max_milliseconds = std::max(max_milliseconds, result.planning_milliseconds);
    for (const auto& [section, is_needed] : result.sections) {
      section_bytes += is_needed && !section.is_embedded ? section.size : 0;
    }
  }
  const auto count = static_cast<double>(results.size());
  fmt::print(
      "{:22} n={:<3} rounds={:.2f}/{} recall={:.3f} precision={:.3f} pages={:.0f} kB={:.0f} "
      "section_kB={:.0f} ms={:.2f}/{:.2f}\n",
      name, count, total.round_count / count, slowest->round_count, total.GetRecall(),
      total.GetPrecision(), total.read_page_count / count, total.requested_bytes / count / 1e3,
      section_bytes / count / 1e3, total.planning_milliseconds / count, max_milliseconds);
  if (slowest->round_count <= 2 && total.GetPrecision() > 0.3) return;
  for (size_t index = 0; index < std::min<size_t>(slowest->reasons.size(), 6); ++index) {
    fmt::print("    {}\n", slowest->reasons[index]);
  }
}

void PrintReport(const std::string& directory, const std::string& template_name,
                 size_t max_query_count) {
  const std::string path = directory + "/templates/" + template_name + ".db";
  const QueryClasses classes = ReadQueries(directory, template_name, max_query_count);
  PackedDatabase database({}, 8);
  database.ImportFile(path);
  std::set<JoinColumn> join_columns;
  for (const auto& [name, queries] : classes) {
    join_columns.merge(ReplayStatements(database, path, queries[0]).join_columns);
  }
  for (const JoinColumn& column : join_columns) {
    fmt::print("observed join column {} of {}\n", column.column, column.table_name);
  }
  if (!join_columns.empty() && std::getenv("WITHOUT_OBSERVED_COLUMNS") == nullptr) {
    database.SetObservedJoinColumns({join_columns.begin(), join_columns.end()});
    database.ImportFile(path);
  }
  for (const auto& [name, queries] : classes) {
    std::vector<ReplayResult> results;
    for (const auto& query : queries) results.push_back(ReplayStatements(database, path, query));
    PrintClass(name, results);
  }
}

}  // namespace
}  // namespace coldpage

int main(int argc, char** argv) try {
  if (argc < 3) throw std::invalid_argument("expected WORKLOAD_DIRECTORY and TEMPLATE_NAME");
  coldpage::InitializeLinkedSqlite();
  coldpage::PrintReport(argv[1], argv[2], argc > 3 ? std::stoul(argv[3]) : 30);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "prefetch-report: %s\n", error.what());
  return 1;
}
