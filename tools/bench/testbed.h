#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "cluster/membership.h"
#include "tools/bench/child_process.h"

namespace coldpage::bench {

struct TestbedOptions {
  // For processes that the testbed starts.
  std::string bin_directory;   // Of another build's `coldpage`. Empty for this build.
  std::string data_directory;  // Empty for a temporary one.
  std::string profile = "reference";
  std::optional<double> shared_mb_per_s;
  std::optional<double> connection_mb_per_s;
  std::vector<double> delay_range_ms;  // Empty, or the minimum and the maximum.
  bool uses_tls = false;
  size_t node_count = 8;
  size_t cpus_per_node = 0;  // Zero for no restriction.
  std::vector<std::string> node_arguments;

  // For processes that are already running.
  std::string store_url;
  std::string rig_url;  // Without it, `store_url` has no counters and no profiles.
  std::vector<std::string> node_urls;
};

// To its peers, a paused node is like one that is cut off from them and from the store.
enum class NodeFailure { kKill, kPause, kStorePartition };

struct Traffic {
  double request_count = 0;
  double put_count = 0;
  double sent_bytes = 0;  // By the store.
  double received_bytes = 0;
};

// Counters since the start of each process, or the difference of two readings.
struct Usage {
  void Add(const Usage& other);
  void Subtract(const Usage& earlier);

  Traffic total;
  std::map<std::string, Traffic> by_database;
  double connection_count = 0;
  double node_cpu_ms = 0;  // Zero for nodes that the testbed did not start.
  double peak_node_memory_bytes = 0;
};

// The store and the nodes of a run. It sets the AWS_* variables of this process for its rig.
class Testbed {
 public:
  static Result<std::unique_ptr<Testbed>> Start(TestbedOptions options);
  explicit Testbed(TestbedOptions options) : options_(std::move(options)) {}
  ~Testbed();

  // `store_url` and `node_urls` are those in use.
  const TestbedOptions& GetOptions() const { return options_; }
  std::string GetColdpagePath() const;
  std::string GetScratchPath(std::string_view file_name) const;
  bool OwnsStore() const { return rig_ != nullptr; }
  bool OwnsNodes() const { return owns_nodes_; }
  Result<std::string> DescribeProfile() const;

  // Runs `task` while `fields` override the rig's profile. With a name, they replace it.
  Status RunWithProfile(const nlohmann::json& fields, const std::function<Status()>& task) const;
  // Runs `task` while the rig has the `instant` profile.
  Status RunWithoutDelay(const std::function<Status()>& task) const;
  // Starts nodes with empty caches, and waits until each knows all. No effect unless OwnsNodes.
  Status StartNodes(size_t node_count);
  void StopNodes(int signal_number = SIGTERM);
  // Applies `failure` to the first nodes, and returns their ids. Requires OwnsNodes.
  Result<std::set<std::string>> FailNodes(size_t node_count, NodeFailure failure);
  // Kills and forgets the first nodes, so that StopNodes ends only the others, with their leases.
  void RemoveNodes(size_t node_count);
  // Makes every node finish its background work and drop its caches.
  Status DropCaches(bool keeps_disk_cache) const;
  // Deletes the nodes' preload files, and keeps the nodes cold until StartPreload.
  Status StopPreload() const;
  Status StartPreload() const;
  // Returns the replies of the nodes to GET /admin/preload, once none has work left.
  Result<std::vector<nlohmann::json>> WaitForPreload() const;
  // As WaitForPreload, without the wait.
  Result<std::vector<nlohmann::json>> ReadPreloadStates() const;
  // Returns the cluster as the first node sees it.
  Result<std::unique_ptr<Membership>> ReadMembership() const;
  Result<Usage> ReadUsage() const;
  Status AddFault(const std::string& rule) const;
  // Adds `rule`, blocks for `duration`, and removes it.
  Status InjectFault(const std::string& rule, Duration duration) const;

 private:
  Status StartRig();
  Status WaitForMembership() const;
  Status PostToPreloadEndpoint(std::string_view path) const;
  Result<nlohmann::json> CallRig(const char* method, std::string_view path,
                                 std::string body = "") const;

  TestbedOptions options_;
  const bool owns_nodes_ = options_.node_urls.empty();
  std::string scratch_directory_;
  std::unique_ptr<ChildProcess> rig_;
  std::vector<std::unique_ptr<ChildProcess>> nodes_;
  size_t started_node_count_ = 0;
};

// Returns the value of an environment variable, or an empty string.
std::string GetEnvironmentValue(const char* name);

}  // namespace coldpage::bench
