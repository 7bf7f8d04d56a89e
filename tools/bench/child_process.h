#pragma once

#include <sys/types.h>

#include <csignal>
#include <memory>
#include <string>
#include <vector>

#include "util/runtime.h"

namespace coldpage::bench {

// A process that is stopped on destruction, and killed if the thread that started it ends.
class ChildProcess {
 public:
  // Sends standard output and standard error to `log_path`. `cpus` restricts the process to those
  // CPUs, unless it is empty.
  static Result<std::unique_ptr<ChildProcess>> Start(const std::vector<std::string>& arguments,
                                                     const std::string& log_path,
                                                     const std::vector<int>& cpus = {});
  ChildProcess(pid_t process_id, std::string log_path)
      : process_id_(process_id), log_path_(std::move(log_path)) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // Returns the URL of the line "listening on URL", or the output if the process exits first.
  Result<std::string> WaitForUrl();
  // Returns an error with the output unless the exit code is zero.
  Status WaitForExit();
  // After this, WaitForExit kills a process that takes more than 30 s to stop.
  void SendSignal(int signal_number);

  Duration GetCpuTime() const;
  uint64_t GetPeakMemoryBytes() const;

 private:
  bool HasExited();
  Status MakeExitError() const;

  const pid_t process_id_;
  const std::string log_path_;
  std::optional<int> wait_status_;
  bool is_stopping_ = false;
};

// Runs a command to its end.
Status RunCommand(const std::vector<std::string>& arguments, const std::string& log_path);

}  // namespace coldpage::bench
