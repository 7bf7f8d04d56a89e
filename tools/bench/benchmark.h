#pragma once

#include <deque>

#include "tools/bench/answer_checker.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/provisioner.h"
#include "tools/bench/report.h"

namespace coldpage::bench {

struct BenchmarkOptions {
  std::string workload_directory;
  std::vector<std::string> included_classes;  // Empty for all.
  std::vector<std::string> excluded_classes;
  std::vector<std::string> included_templates;  // Empty for all.
  bool binds_floats = false;
  std::string run_name;                  // The prefix of the database names. Default: random.
  std::vector<std::string> fault_rules;  // Added to the rig before the first measurement.
  size_t client_thread_count = 4;
  double timeout_s = 120;
  bool checks_health = false;
  TestbedOptions testbed;
};

struct Measurement {
  Duration elapsed_time{0};
  Usage usage;  // During the measurement.
};

using QueryList = std::vector<const Query*>;

// What every experiment needs: the workload, the testbed, the answer checker and the report.
class Benchmark {
 public:
  static Result<std::unique_ptr<Benchmark>> Start(BenchmarkOptions options);
  Benchmark(BenchmarkOptions options, std::unique_ptr<Testbed> testbed)
      : options_(std::move(options)), testbed_(std::move(testbed)) {}
  ~Benchmark();

  const Workload& GetWorkload() const { return workload_; }
  Testbed& GetTestbed() { return *testbed_; }
  AnswerChecker& GetChecker() { return checker_; }
  Report& GetReport() { return report_; }
  LoadOptions GetLoadOptions() const;

  // Returns the queries of those `requests` that pass the class and template filters.
  QueryList SelectQueries(const std::vector<TraceRequest>& requests);
  // Returns a query that is valid as long as this object.
  const Query* AddQuery(TraceRequest request, const std::string& template_name);

  std::string GetDatabaseName(std::string_view tenant) const;
  // Forks a database for each entry of `template_names`, which maps database to template names.
  Status CreateDatabases(const std::map<std::string, std::string>& template_names);
  // Makes later forks of `template_name` start from the current state of `database_name`.
  void ReplaceTemplate(const std::string& template_name, const std::string& database_name);
  Status StartNodes() { return testbed_->StartNodes(options_.testbed.node_count); }

  // Runs and checks traffic that is not measured. Any wrong answer or error is returned.
  Status RunPreparation(std::string_view name, std::span<Session> sessions,
                        const LoadOptions& load_options);
  Status RequireCorrectAnswers(std::string_view name, std::span<Session> sessions);
  // Runs and checks `sessions`. `finish` runs after them, before the counters are read.
  Result<Measurement> Measure(std::span<Session> sessions, const LoadOptions& load_options,
                              const std::function<Status()>& finish = {});
  // Adds a sample to the report, with the store traffic that the node reported.
  Sample& AddSample(const std::string& series, const Session& session, const Outcome& outcome);
  void AddFigure(std::string name, double value) {
    report_.figures.emplace_back(std::move(name), value);
  }
  // Adds the store traffic and node CPU time of `usage`, divided among `unit_count` of `unit`.
  void AddUsageFigures(std::string_view unit, double unit_count, const Usage& usage);

 private:
  Status LoadTemplates();

  BenchmarkOptions options_;
  const std::unique_ptr<Testbed> testbed_;
  Provisioner provisioner_{*testbed_};
  Workload workload_;
  std::map<std::string, std::string> source_names_;  // Database names by template name.
  AnswerChecker checker_;
  std::map<std::string, ReferenceDatabase> schemas_;  // By template name.
  std::deque<TraceRequest> requests_;
  std::deque<Query> queries_;
  Report report_;
};

// Returns the reads or the writes among `queries`, by template name.
std::map<std::string, QueryList> GroupByTemplate(const QueryList& queries, bool selects_writes);
// Returns `count` queries at even intervals, or all if there are fewer.
QueryList SampleEvenly(const QueryList& queries, size_t count);

}  // namespace coldpage::bench
