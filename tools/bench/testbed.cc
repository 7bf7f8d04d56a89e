#include "tools/bench/testbed.h"

#include <filesystem>
#include <thread>

#include "format/keys.h"
#include "tools/store/http_client.h"
#include "util/checksum.h"

namespace coldpage::bench {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr std::chrono::seconds kMembershipTimeout(60);
constexpr std::chrono::milliseconds kMembershipPollInterval(100);
constexpr std::chrono::minutes kPreloadProgressTimeout(5);
constexpr size_t kAdminConcurrency = 64;

fs::path GetOwnDirectory() { return fs::read_symlink("/proc/self/exe").parent_path(); }

std::string FormatNodeId(size_t number) { return fmt::format("bench-{}-{}", getpid(), number); }

Result<Json> CallNode(const char* method, const std::string& node_url, std::string_view path) {
  rig::ClientRequest request{
      .method = method,
      .url = fmt::format("{}{}", node_url.substr(0, node_url.find_last_not_of('/') + 1), path)};
  if (const std::string token = GetEnvironmentValue("COLDPAGE_TOKEN"); !token.empty()) {
    request.header_lines.push_back("Authorization: Bearer " + token);
  }
  return rig::CallJsonApi(request);
}

Traffic ParseTraffic(const Json& stats) {
  Traffic traffic{.put_count = stats.at("requests").at("PUT"),
                  .sent_bytes = stats.at("bytes_sent"),
                  .received_bytes = stats.at("bytes_received")};
  for (const Json& count : stats.at("requests")) traffic.request_count += count.get<double>();
  return traffic;
}

void AddTraffic(Traffic& traffic, const Traffic& other, double factor) {
  traffic.request_count += factor * other.request_count;
  traffic.put_count += factor * other.put_count;
  traffic.sent_bytes += factor * other.sent_bytes;
  traffic.received_bytes += factor * other.received_bytes;
}

void AddUsage(Usage& usage, const Usage& other, double factor) {
  AddTraffic(usage.total, other.total, factor);
  for (const auto& [name, traffic] : other.by_database) {
    AddTraffic(usage.by_database[name], traffic, factor);
  }
  usage.connection_count += factor * other.connection_count;
  usage.node_cpu_ms += factor * other.node_cpu_ms;
  usage.peak_node_memory_bytes =
      std::max(usage.peak_node_memory_bytes, other.peak_node_memory_bytes);
}

// Returns `cpu_count` of the CPUs that this process may use, different ones for each node.
std::vector<int> SelectCpus(size_t node_index, size_t cpu_count) {
  cpu_set_t allowed_set;
  sched_getaffinity(0, sizeof(allowed_set), &allowed_set);
  std::vector<int> allowed_cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed_set)) allowed_cpus.push_back(cpu);
  }
  std::vector<int> cpus(cpu_count);
  for (size_t index = 0; index < cpu_count; ++index) {
    cpus[index] = allowed_cpus[(node_index * cpu_count + index) % allowed_cpus.size()];
  }
  return cpus;
}

}  // namespace

std::string GetEnvironmentValue(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

void Usage::Add(const Usage& other) { AddUsage(*this, other, 1); }

void Usage::Subtract(const Usage& earlier) { AddUsage(*this, earlier, -1); }

Result<std::unique_ptr<Testbed>> Testbed::Start(TestbedOptions options) {
  auto testbed = std::make_unique<Testbed>(std::move(options));
  std::string scratch_directory = fs::temp_directory_path() / "coldpage-bench-XXXXXX";
  if (mkdtemp(scratch_directory.data()) == nullptr) {
    return MakeErrnoError("create " + scratch_directory);
  }
  testbed->scratch_directory_ = scratch_directory;
  if (testbed->options_.store_url.empty()) RETURN_IF_ERROR(testbed->StartRig());
  if (!testbed->options_.rig_url.empty()) {
    setenv("AWS_ENDPOINT_URL", testbed->options_.rig_url.c_str(), 1);
    std::string parent = testbed->options_.store_url;
    parent.erase(0, parent.find("//") + 2);
    if (!parent.ends_with('/')) parent += '/';
    RETURN_IF_ERROR(testbed->CallRig("POST", "track?parent=" + rig::EncodePercent(parent, true)));
  }
  return testbed;
}

Testbed::~Testbed() {
  StopNodes();
  rig_.reset();
  std::error_code ignored_error;
  fs::remove_all(scratch_directory_, ignored_error);
}

Status Testbed::StartRig() {
  std::vector<std::string> arguments = {
      GetOwnDirectory() / "coldpage-store", "--profile", options_.profile, "--data",
      options_.data_directory.empty() ? GetScratchPath("store") : options_.data_directory};
  if (options_.shared_mb_per_s) {
    arguments.push_back(fmt::format("--shared-mb-per-s={}", *options_.shared_mb_per_s));
  }
  if (options_.connection_mb_per_s) {
    arguments.push_back(fmt::format("--connection-mb-per-s={}", *options_.connection_mb_per_s));
  }
  if (!options_.delay_range_ms.empty()) arguments.emplace_back("--delay-ms");
  for (const double delay_ms : options_.delay_range_ms) {
    arguments.push_back(fmt::to_string(delay_ms));
  }
  if (options_.uses_tls) {
    const std::string certificate_path = GetScratchPath("certificate.pem");
    const std::string key_path = GetScratchPath("key.pem");
    RETURN_IF_ERROR(RunCommand(
        {"openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=coldpage-store",
         "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key_path, "-out", certificate_path},
        GetScratchPath("openssl.log")));
    arguments.insert(arguments.end(), {"--tls-cert", certificate_path, "--tls-key", key_path});
    setenv("AWS_CA_BUNDLE", certificate_path.c_str(), 1);
  }
  ASSIGN_OR_RETURN(rig_, ChildProcess::Start(arguments, GetScratchPath("store.log")));
  ASSIGN_OR_RETURN(options_.rig_url, rig_->WaitForUrl());
  // Two builds can share a data directory although their stored formats differ.
  options_.store_url =
      fmt::format("s3://bench/{:08x}", ComputeChecksum(options_.bin_directory) >> 32);
  setenv("AWS_ACCESS_KEY_ID", "bench", 1);
  setenv("AWS_SECRET_ACCESS_KEY", "bench", 1);
  setenv("AWS_REGION", "us-east-1", 1);
  unsetenv("AWS_SESSION_TOKEN");
  unsetenv("AWS_ENDPOINT_URL_S3");
  return {};
}

std::string Testbed::GetColdpagePath() const {
  return (options_.bin_directory.empty() ? GetOwnDirectory() : fs::path(options_.bin_directory)) /
         "coldpage";
}

std::string Testbed::GetScratchPath(std::string_view file_name) const {
  return fmt::format("{}/{}", scratch_directory_, file_name);
}

Result<Json> Testbed::CallRig(const char* method, std::string_view path, std::string body) const {
  if (options_.rig_url.empty()) return Status(StatusCode::kInvalidArgument, "--rig is missing");
  return rig::CallJsonApi({.method = method,
                           .url = fmt::format("{}/_rig/{}", options_.rig_url, path),
                           .body = std::move(body),
                           .ca_path = GetEnvironmentValue("AWS_CA_BUNDLE")});
}

Result<std::string> Testbed::DescribeProfile() const {
  if (options_.rig_url.empty()) return options_.store_url;
  ASSIGN_OR_RETURN(const Json profile, CallRig("GET", "profile"));
  return fmt::format("{}, {:g} to {:g} ms, {:g} MB/s shared{}", profile.value("name", ""),
                     profile.value("min_delay_ms", 0.0), profile.value("max_delay_ms", 0.0),
                     profile.value("shared_mb_per_s", 0.0),
                     options_.rig_url.starts_with("https") ? ", TLS" : "");
}

Status Testbed::RunWithoutDelay(const std::function<Status()>& task) const {
  return options_.rig_url.empty() ? task() : RunWithProfile({{"name", "instant"}}, task);
}

Status Testbed::RunWithProfile(const Json& fields, const std::function<Status()>& task) const {
  ASSIGN_OR_RETURN(const Json profile, CallRig("GET", "profile"));
  Json changed_profile = fields.contains("name") ? Json::object() : profile;
  changed_profile.update(fields);
  RETURN_IF_ERROR(CallRig("POST", "profile", changed_profile.dump()));
  Status status = task();
  RETURN_IF_ERROR(CallRig("POST", "profile", profile.dump()));
  return status;
}

Status Testbed::AddFault(const std::string& rule) const {
  return CallRig("POST", "faults", rule).status();
}

Status Testbed::InjectFault(const std::string& rule, Duration duration) const {
  ASSIGN_OR_RETURN(const Json reply, CallRig("POST", "faults", rule));
  std::this_thread::sleep_for(duration);
  return CallRig("DELETE", fmt::format("faults/{}", reply.at("id").dump())).status();
}

Status Testbed::StartNodes(size_t node_count) {
  if (!owns_nodes_) return {};
  StopNodes();
  for (size_t index = 0; index < node_count; ++index) {
    // A new id waits for no lease of a killed process.
    const std::string node_id = FormatNodeId(started_node_count_++);
    std::vector<std::string> arguments = {GetColdpagePath(),
                                          "serve",
                                          "--listen=127.0.0.1:0",
                                          "--drain-time=0s",
                                          "--node-id=" + node_id,
                                          "--cache-dir=" + GetScratchPath(node_id),
                                          "--store=" + options_.store_url};
    arguments.insert(arguments.end(), options_.node_arguments.begin(),
                     options_.node_arguments.end());
    ASSIGN_OR_RETURN(auto node, ChildProcess::Start(arguments, GetScratchPath(node_id + ".log"),
                                                    SelectCpus(index, options_.cpus_per_node)));
    nodes_.push_back(std::move(node));
  }
  for (const auto& node : nodes_) {
    ASSIGN_OR_RETURN(std::string url, node->WaitForUrl());
    options_.node_urls.push_back(std::move(url));
  }
  RETURN_IF_ERROR(StopPreload());
  return WaitForMembership();
}

Status Testbed::WaitForMembership() const {
  const auto deadline = std::chrono::steady_clock::now() + kMembershipTimeout;
  for (const std::string& url : options_.node_urls) {
    while (true) {
      const Result<Json> reply = CallNode("GET", url, "/admin/members");
      const size_t member_count =
          reply.ok() && reply->contains("members") ? reply->at("members").size() : 0;
      if (member_count == nodes_.size() && CallNode("GET", url, "/health").ok()) break;
      if (std::chrono::steady_clock::now() > deadline) {
        return MakeError(StatusCode::kUnavailable, "{} knows {} members, expected {}. {}", url,
                         member_count, nodes_.size(), reply.status().message());
      }
      std::this_thread::sleep_for(kMembershipPollInterval);
    }
  }
  return {};
}

void Testbed::StopNodes(int signal_number) {
  if (!owns_nodes_) return;
  for (const auto& node : nodes_) node->SendSignal(signal_number);
  for (const auto& node : nodes_) {
    const Status status = node->WaitForExit();
    if (!status.ok() && signal_number == SIGTERM) fmt::print(stderr, "{}\n", status.message());
  }
  nodes_.clear();
  options_.node_urls.clear();
}

Result<std::set<std::string>> Testbed::FailNodes(size_t node_count, NodeFailure failure) {
  std::set<std::string> node_ids;
  for (size_t index = 0; index < node_count; ++index) {
    const std::string node_id = FormatNodeId(started_node_count_ - nodes_.size() + index);
    node_ids.insert(node_id);
    if (failure == NodeFailure::kStorePartition) {
      RETURN_IF_ERROR(
          AddFault(Json({{"action", "blackhole"}, {"user_agent", "coldpage/" + node_id}}).dump()));
    } else {
      nodes_[index]->SendSignal(failure == NodeFailure::kKill ? SIGKILL : SIGSTOP);
    }
  }
  return node_ids;
}

void Testbed::RemoveNodes(size_t node_count) {
  for (; node_count > 0; --node_count) {
    nodes_.front()->SendSignal(SIGKILL);
    nodes_.erase(nodes_.begin());
    options_.node_urls.erase(options_.node_urls.begin());
  }
}

Status Testbed::DropCaches(bool keeps_disk_cache) const {
  const char* path = keeps_disk_cache ? "/admin/caches/drop?keep=disk" : "/admin/caches/drop";
  return RunInParallel(GetSystemRuntime(), options_.node_urls.size(), kAdminConcurrency,
                       [&](size_t index) -> Status {
                         return CallNode("POST", options_.node_urls[index], path).status();
                       });
}

Status Testbed::PostToPreloadEndpoint(std::string_view path) const {
  return RunInParallel(
      GetSystemRuntime(), options_.node_urls.size(), kAdminConcurrency, [&](size_t index) {
        const Status status = CallNode("POST", options_.node_urls[index], path).status();
        // A node of an earlier release has no index preload.
        return status.code() == StatusCode::kNotFound ? Status() : status;
      });
}

Status Testbed::StopPreload() const { return PostToPreloadEndpoint("/admin/preload/stop"); }

Status Testbed::StartPreload() const { return PostToPreloadEndpoint("/admin/preload/start"); }

Result<std::vector<Json>> Testbed::ReadPreloadStates() const {
  std::vector<Json> replies;
  for (const std::string& url : options_.node_urls) {
    ASSIGN_OR_RETURN(Json reply, CallNode("GET", url, "/admin/preload"));
    replies.push_back(std::move(reply));
  }
  return replies;
}

Result<std::vector<Json>> Testbed::WaitForPreload() const {
  std::vector<Json> replies;
  for (const std::string& url : options_.node_urls) {
    Json last_reply = Json::object();
    auto deadline = std::chrono::steady_clock::time_point::max();
    while (true) {
      ASSIGN_OR_RETURN(const Json reply, CallNode("GET", url, "/admin/preload"));
      const auto now = std::chrono::steady_clock::now();
      if (std::exchange(last_reply, reply) != reply) deadline = now + kPreloadProgressTimeout;
      if (reply.at("state") == "complete") break;
      if (reply.at("state") != "loading" || now > deadline) {
        return MakeError(StatusCode::kUnavailable, "the index preload of {} does not finish: {}",
                         url, reply.dump());
      }
      std::this_thread::sleep_for(kMembershipPollInterval);
    }
    replies.push_back(last_reply);
  }
  return replies;
}

Result<std::unique_ptr<Membership>> Testbed::ReadMembership() const {
  if (options_.node_urls.empty()) return Status(StatusCode::kInvalidArgument, "--node is missing");
  ASSIGN_OR_RETURN(const Json reply, CallNode("GET", options_.node_urls.front(), "/admin/members"));
  // The observer suspects itself, so that placement skips it.
  auto membership = std::make_unique<Membership>(Member{"coldpage-bench"});
  membership->SetSuspected("coldpage-bench", true);
  for (const Json& member : reply.at("members")) {
    membership->AddMember({member.at("node_id"), member.at("url")});
  }
  return membership;
}

Result<Usage> Testbed::ReadUsage() const {
  Usage usage;
  for (const auto& node : nodes_) {
    usage.node_cpu_ms += ToMilliseconds(node->GetCpuTime());
    usage.peak_node_memory_bytes =
        std::max<double>(usage.peak_node_memory_bytes, node->GetPeakMemoryBytes());
  }
  if (options_.rig_url.empty()) return usage;
  ASSIGN_OR_RETURN(const Json stats, CallRig("GET", "stats?by=prefix"));
  usage.total = ParseTraffic(stats);
  usage.connection_count = stats.at("connections_opened");
  for (const auto& [prefix, group] : stats.at("groups").items()) {
    if (const auto name = ParseDatabasePrefix(prefix + "/")) {
      usage.by_database[*name] = ParseTraffic(group);
    }
  }
  return usage;
}

}  // namespace coldpage::bench
