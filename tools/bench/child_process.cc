#include "tools/bench/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "util/bytes.h"
#include "util/file_descriptor.h"

namespace coldpage::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kPollInterval(5);
constexpr std::chrono::minutes kStartTimeout(5);
constexpr std::chrono::seconds kStopTimeout(30);
constexpr size_t kMaxReportedOutputBytes = 2000;

std::string ReadTextFile(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return std::move(text).str();
}

// Returns the rest of the first complete line of `text` that contains `label`.
std::optional<std::string> FindLabeledValue(const std::string& text, std::string_view label) {
  const size_t begin = text.find(label);
  const size_t end = text.find('\n', begin);
  if (end == std::string::npos) return std::nullopt;
  return text.substr(begin + label.size(), end - begin - label.size());
}

}  // namespace

Result<std::unique_ptr<ChildProcess>> ChildProcess::Start(const std::vector<std::string>& arguments,
                                                          const std::string& log_path,
                                                          const std::vector<int>& cpus) {
  std::vector<char*> argv(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) {
    argv[index] = const_cast<char*>(arguments[index].c_str());
  }
  cpu_set_t cpu_set;
  CPU_ZERO(&cpu_set);
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  const FileDescriptor log(open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (log.get() < 0) return MakeErrnoError("open " + log_path);
  const std::string failure_message = "cannot run " + arguments.front() + "\n";

  const pid_t process_id = fork();
  if (process_id < 0) return MakeErrnoError("fork");
  if (process_id > 0) return std::make_unique<ChildProcess>(process_id, log_path);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (!cpus.empty()) sched_setaffinity(0, sizeof(cpu_set), &cpu_set);
  dup2(log.get(), STDOUT_FILENO);
  dup2(log.get(), STDERR_FILENO);
  close_range(STDERR_FILENO + 1, ~0U, 0);
  execvp(argv.front(), argv.data());
  std::ignore = write(STDERR_FILENO, failure_message.data(), failure_message.size());
  _exit(127);
}

ChildProcess::~ChildProcess() {
  SendSignal(SIGTERM);
  std::ignore = WaitForExit();
}

Result<std::string> ChildProcess::WaitForUrl() {
  for (const auto deadline = Clock::now() + kStartTimeout; Clock::now() < deadline;) {
    if (auto url = FindLabeledValue(ReadTextFile(log_path_), "listening on ")) return *url;
    if (HasExited()) return MakeExitError();
    std::this_thread::sleep_for(kPollInterval);
  }
  return MakeError(StatusCode::kUnavailable, "{} has no line \"listening on URL\"", log_path_);
}

Status ChildProcess::WaitForExit() {
  for (const auto deadline = Clock::now() + kStopTimeout; !HasExited();) {
    if (is_stopping_ && Clock::now() > deadline) SendSignal(SIGKILL);
    std::this_thread::sleep_for(kPollInterval);
  }
  return wait_status_ == 0 ? Status() : MakeExitError();
}

void ChildProcess::SendSignal(int signal_number) {
  is_stopping_ = true;
  if (!wait_status_) kill(process_id_, signal_number);
}

Duration ChildProcess::GetCpuTime() const {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(process_id_, &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

uint64_t ChildProcess::GetPeakMemoryBytes() const {
  const std::string status = ReadTextFile(fmt::format("/proc/{}/status", process_id_));
  return std::stoull(FindLabeledValue(status, "VmHWM:").value_or("0")) * kKiB;
}

bool ChildProcess::HasExited() {
  int status = 0;
  if (!wait_status_ && waitpid(process_id_, &status, WNOHANG) != 0) wait_status_ = status;
  return wait_status_.has_value();
}

Status ChildProcess::MakeExitError() const {
  const std::string output = ReadTextFile(log_path_);
  return MakeError(StatusCode::kUnavailable, "a child process exited; {} ends with:\n{}", log_path_,
                   output.substr(output.size() - std::min(output.size(), kMaxReportedOutputBytes)));
}

Status RunCommand(const std::vector<std::string>& arguments, const std::string& log_path) {
  ASSIGN_OR_RETURN(const auto process, ChildProcess::Start(arguments, log_path));
  return process->WaitForExit();
}

}  // namespace coldpage::bench
