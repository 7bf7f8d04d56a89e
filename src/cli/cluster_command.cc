#include "cli/cluster_command.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>

#include "cli/terminal.h"
#include "util/file_descriptor.h"

namespace coldpage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kReadyPrefix = "listening on ";
constexpr std::string_view kStoreUrl = "s3://coldpage/cluster";

struct ClusterArguments {
  int node_count = 3;
  int first_port = 0;
  std::string profile = "reference";
  std::string data_directory;
};

// A server that prints "listening on URL" when it is ready.
struct ChildProcess {
  std::string name;
  pid_t process_id = 0;  // Zero after it has exited.
  FileDescriptor output;
};

// Requires that this process has one thread.
Result<ChildProcess> StartChild(std::string name, std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::transform(arguments.begin(), arguments.end(), pointers.begin(),
                 [](std::string& argument) { return argument.data(); });
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return MakeErrnoError("create pipe");
  ChildProcess child{.name = std::move(name), .output = FileDescriptor(ends[0])};
  const FileDescriptor write_end(ends[1]);
  child.process_id = fork();
  if (child.process_id < 0) return MakeErrnoError("start " + child.name);
  if (child.process_id > 0) return child;
  // In its own group it does not get the terminal's Ctrl-C, so the store outlives the nodes.
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  dup2(write_end.get(), STDOUT_FILENO);
  execv(pointers[0], pointers.data());
  std::perror(pointers[0]);
  _exit(127);
}

// Returns the child's URL.
Result<std::string> WaitUntilReady(const ChildProcess& child) {
  std::string line;
  for (char character = 0; read(child.output.get(), &character, 1) == 1 && character != '\n';) {
    line += character;
  }
  if (line.starts_with(kReadyPrefix)) return line.substr(kReadyPrefix.size());
  return MakeError(StatusCode::kUnavailable, "{} did not start", child.name);
}

void StopChildren(std::span<const ChildProcess> children) {
  for (const ChildProcess& child : children) {
    if (child.process_id == 0) continue;
    kill(child.process_id, SIGTERM);
    kill(child.process_id, SIGCONT);  // It may be paused.
  }
  for (const ChildProcess& child : children) {
    if (child.process_id != 0) waitpid(child.process_id, nullptr, 0);
  }
}

class LocalCluster {
 public:
  LocalCluster(const ClusterArguments& arguments, fs::path executable, fs::path directory)
      : arguments_(arguments),
        executable_(std::move(executable)),
        directory_(std::move(directory)) {}

  ~LocalCluster() {
    StopChildren(nodes_);
    StopChildren(stores_);
  }

  Status StartStore() {
    ASSIGN_OR_RETURN(stores_.emplace_back(),
                     StartChild("store", {executable_.parent_path() / "coldpage-store", "--listen",
                                          "127.0.0.1:0", "--data", directory_ / "store",
                                          "--profile", arguments_.profile}));
    ASSIGN_OR_RETURN(const std::string url, WaitUntilReady(stores_.back()));
    PrintLine("store {} pid {}", url, stores_.back().process_id);
    // These replace the user's real credentials, which the local store must not receive.
    unsetenv("AWS_SESSION_TOKEN");
    unsetenv("AWS_ENDPOINT_URL_S3");
    const std::vector<std::pair<std::string, std::string>> variables = {
        {"COLDPAGE_STORE", std::string(kStoreUrl)},
        {"AWS_ENDPOINT_URL", url},
        {"AWS_REGION", "us-east-1"},
        {"AWS_ACCESS_KEY_ID", "local"},
        {"AWS_SECRET_ACCESS_KEY", "local"}};
    for (const auto& [name, value] : variables) {
      setenv(name.c_str(), value.c_str(), 1);
      PrintLine("export {}={}", name, value);
    }
    return {};
  }

  Status StartNodes() {
    for (int index = 0; index < arguments_.node_count; ++index) {
      const std::string node_id = fmt::format("node-{}", index);
      const int port = arguments_.first_port == 0 ? 0 : arguments_.first_port + index;
      ASSIGN_OR_RETURN(
          nodes_.emplace_back(),
          StartChild(node_id, {executable_, "serve", "--listen", fmt::format("127.0.0.1:{}", port),
                               "--node-id", node_id, "--cache-dir", directory_ / node_id,
                               "--drain-time", "0s"}));
    }
    for (const ChildProcess& node : nodes_) {
      ASSIGN_OR_RETURN(const std::string url, WaitUntilReady(node));
      PrintLine("{} {} pid {}", node.name, url, node.process_id);
    }
    return {};
  }

  // Reports nodes that exit. Returns on SIGINT, SIGTERM or SIGHUP, or when the store exits.
  Status WaitForStop(const sigset_t& signals) {
    PrintLine("ready; press Ctrl-C to stop");
    for (;;) {
      std::fflush(stdout);
      int received_signal = 0;
      sigwait(&signals, &received_signal);
      if (received_signal != SIGCHLD) return {};
      for (ChildProcess& node : nodes_) CollectExit(node);
      if (CollectExit(stores_.front())) return {StatusCode::kUnavailable, "the store exited"};
    }
  }

 private:
  static bool CollectExit(ChildProcess& child) {
    if (child.process_id == 0 || waitpid(child.process_id, nullptr, WNOHANG) <= 0) return false;
    PrintLine("{} exited", child.name);
    child.process_id = 0;
    return true;
  }

  const ClusterArguments& arguments_;
  const fs::path executable_;
  const fs::path directory_;
  std::vector<ChildProcess> stores_;  // At most one.
  std::vector<ChildProcess> nodes_;
};

Status RunProcesses(const ClusterArguments& arguments, const fs::path& directory) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  signal(SIGPIPE, SIG_IGN);
  std::error_code error;
  const fs::path executable = fs::read_symlink("/proc/self/exe", error);
  if (error) return MakeError(StatusCode::kIoError, "find this executable: {}", error.message());
  LocalCluster cluster(arguments, executable, directory);
  RETURN_IF_ERROR(cluster.StartStore());
  RETURN_IF_ERROR(cluster.StartNodes());
  return cluster.WaitForStop(signals);
}

Status RunCluster(const ClusterArguments& arguments) {
  if (!arguments.data_directory.empty()) return RunProcesses(arguments, arguments.data_directory);
  std::error_code error;
  std::string directory = fs::temp_directory_path(error) / "coldpage-cluster-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeErrnoError("create " + directory);
  PrintLine("data in {} is deleted on exit; use --data DIR to keep it", directory);
  Status status = RunProcesses(arguments, directory);
  fs::remove_all(directory, error);
  return status;
}

}  // namespace

void AddClusterCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& command = command_line.AddCommand("cluster", "Run a local test store and several nodes",
                                              [arguments] { return RunCluster(*arguments); });
  command.add_option("--nodes", arguments->node_count, "Default: 3")->check(CLI::Range(1, 1000));
  command.add_option("--port", arguments->first_port, "Of the first node. Default: free ports")
      ->check(CLI::Range(0, 65535));
  command.add_option("--profile", arguments->profile, "The store's delays. Default: reference");
  command.add_option("--data", arguments->data_directory,
                     "For the store and the caches. Default: a temporary directory");
}

}  // namespace coldpage
