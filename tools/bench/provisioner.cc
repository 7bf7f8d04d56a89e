#include "tools/bench/provisioner.h"

#include <filesystem>
#include <random>
#include <thread>

#include "db/lifecycle/lifecycle.h"
#include "format/keys.h"
#include "util/checksum.h"

namespace coldpage::bench {
namespace {

constexpr size_t kImportConcurrency = 4;
constexpr size_t kForkConcurrency = 32;

}  // namespace

Status PopulateStore(const Population& population) {
  if (population.source_names.size() != population.fork_counts.size()) {
    return {StatusCode::kInvalidArgument, "--sources and --counts differ in length"};
  }
  std::vector<Fork> forks;
  for (size_t source_index = 0; source_index < population.source_names.size(); ++source_index) {
    const std::string& source_name = population.source_names[source_index];
    for (size_t index = 0; index < population.fork_counts[source_index]; ++index) {
      forks.push_back({source_name, fmt::format("{}-{:07}", population.name_prefix, forks.size())});
    }
  }
  // Nodes preload the newest databases first, so a fork's age must not depend on its size.
  std::shuffle(forks.begin(), forks.end(), std::mt19937_64(GetSystemRuntime().GenerateRandom()));
  ASSIGN_OR_RETURN(const auto testbed, Testbed::Start(population.testbed));
  return Provisioner(*testbed).ForkDatabases(forks);
}

Status UploadOnce(FetchScheduler& scheduler, const std::string& marker_key,
                  const std::function<Status()>& upload) {
  Status marker_status = scheduler.Execute({.key = marker_key}, {}).status();
  if (marker_status.code() != StatusCode::kNotFound) return marker_status;
  RETURN_IF_ERROR(upload());
  return scheduler.Execute({.method = StoreMethod::kPut, .key = marker_key}, {}).status();
}

std::string GetTemplateId(const Template& source) {
  const std::filesystem::path path = std::filesystem::canonical(source.path);
  const auto modified_at = std::filesystem::last_write_time(path).time_since_epoch().count();
  return fmt::format("template-{:016x}", ComputeChecksum(path.string(), modified_at));
}

Status Provisioner::RunWithEngine(size_t task_count, size_t concurrency,
                                  const std::function<Status(Engine&, size_t)>& task) {
  return testbed_.RunWithoutDelay([&]() -> Status {
    ASSIGN_OR_RETURN(auto store, OpenObjectStore(testbed_.GetOptions().store_url,
                                                 {.user_agent = "coldpage-bench"}));
    ASSIGN_OR_RETURN(const auto engine, Engine::Create({.store = std::move(store)}));
    RETURN_IF_ERROR(RunInParallel(engine->GetRuntime(), task_count, concurrency,
                                  [&](size_t index) { return task(*engine, index); }));
    return engine->StoreFleetChanges();
  });
}

Status Provisioner::RunCli(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), testbed_.GetColdpagePath());
  arguments.push_back("--store=" + testbed_.GetOptions().store_url);
  return RunCommand(arguments, testbed_.GetScratchPath(fmt::format("cli-{}.log", gettid())));
}

Status Provisioner::ImportTemplate(Engine& engine, const std::string& path,
                                   const std::string& database_name) {
  return UploadOnce(engine.GetScheduler(), "bench/imported/" + database_name, [&] {
    fmt::print(stderr, "importing {}\n", path);
    if (!testbed_.GetOptions().bin_directory.empty()) {
      return RunCli({"import", "--force", path, database_name});
    }
    return ImportDatabase(engine, path, database_name, {.should_overwrite = true});
  });
}

Result<std::map<std::string, std::string>> Provisioner::ImportTemplates(
    const std::map<std::string, Template>& templates) {
  std::map<std::string, std::string> database_names;
  std::vector<const Template*> sources;
  for (const auto& [name, source] : templates) {
    database_names[name] = GetTemplateId(source);
    sources.push_back(&source);
  }
  std::ranges::sort(sources, std::greater(), &Template::size);
  RETURN_IF_ERROR(
      RunWithEngine(sources.size(), kImportConcurrency, [&](Engine& engine, size_t index) {
        return ImportTemplate(engine, sources[index]->path, GetTemplateId(*sources[index]));
      }));
  return database_names;
}

Status Provisioner::ForkDatabases(const std::vector<Fork>& forks) {
  fmt::print(stderr, "forking {} databases\n", forks.size());
  for (const Fork& fork : forks) fork_names_.push_back(fork.database_name);
  return RunWithEngine(forks.size(), kForkConcurrency, [&](Engine& engine, size_t index) {
    const auto& [source_name, database_name] = forks[index];
    if (!testbed_.GetOptions().bin_directory.empty()) {
      return RunCli({"fork", source_name, database_name});
    }
    return ForkDatabase(engine, source_name, database_name, {.stores_size_class = false});
  });
}

Status Provisioner::PurgeForks() {
  return RunWithEngine(fork_names_.size(), kForkConcurrency, [&](Engine& engine, size_t index) {
    if (testbed_.GetOptions().bin_directory.empty()) {
      engine.GetFleetState().RecordSizeClass(fork_names_[index], {});
    }
    FetchScheduler& scheduler = engine.GetScheduler();
    return scheduler.ListAll(
        {.method = StoreMethod::kList, .key = GetDatabasePrefix(fork_names_[index])}, {},
        [&](const StoreResponse& page) -> Status {
          for (const ListedObject& object : page.objects) {
            RETURN_IF_ERROR(
                scheduler.Execute({.method = StoreMethod::kDelete, .key = object.key}, {}));
          }
          return {};
        });
  });
}

}  // namespace coldpage::bench
