#pragma once

#include "db/engine/engine.h"
#include "tools/bench/testbed.h"
#include "tools/bench/workload.h"

namespace coldpage::bench {

struct Fork {
  std::string source_name;
  std::string database_name;
};

// Creates the databases of a run on the `instant` profile: in this process, or with the CLI of
// another build if the testbed has a bin directory.
class Provisioner {
 public:
  explicit Provisioner(const Testbed& testbed) : testbed_(testbed) {}

  // Imports each template that the store lacks. Returns the database names by template name.
  Result<std::map<std::string, std::string>> ImportTemplates(
      const std::map<std::string, Template>& templates);
  Status ForkDatabases(const std::vector<Fork>& forks);
  // Deletes every object of the forks. No node may be running.
  Status PurgeForks();

 private:
  // Runs `task` for each index, and then stores the size classes.
  Status RunWithEngine(size_t task_count, size_t concurrency,
                       const std::function<Status(Engine&, size_t)>& task);
  Status ImportTemplate(Engine& engine, const std::string& path, const std::string& database_name);
  Status RunCli(std::vector<std::string> arguments) const;

  const Testbed& testbed_;
  std::vector<std::string> fork_names_;
};

struct Population {
  TestbedOptions testbed;
  std::string name_prefix;
  std::vector<std::string> source_names;
  std::vector<size_t> fork_counts;  // Of each source.
};

Status PopulateStore(const Population& population);

// Runs `upload` unless the object `marker_key` exists, and then creates that object.
Status UploadOnce(FetchScheduler& scheduler, const std::string& marker_key,
                  const std::function<Status()>& upload);
// Returns a name that changes with the file of `source`.
std::string GetTemplateId(const Template& source);

}  // namespace coldpage::bench
