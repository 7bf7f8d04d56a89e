#include "cli/transfer_meter.h"

#include <unistd.h>

#include "cli/terminal.h"

namespace coldpage {
namespace {

constexpr std::chrono::seconds kFirstDrawDelay(2);
constexpr std::chrono::seconds kMeterInterval(1);

}  // namespace

TransferMeter::TransferMeter(std::string label, const FetchScheduler& scheduler) {
  if (isatty(STDERR_FILENO) == 0) return;
  thread_ =
      std::thread(&TransferMeter::DrawUntilStopped, this, std::move(label), std::cref(scheduler));
}

void TransferMeter::Stop() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  stopped_.notify_one();
  thread_.join();
}

void TransferMeter::DrawUntilStopped(const std::string& label, const FetchScheduler& scheduler) {
  const FetchStats initial_stats = scheduler.GetStats();
  const auto start_time = std::chrono::steady_clock::now();
  std::chrono::seconds duration = kFirstDrawDelay;
  std::unique_lock lock(mutex_);
  for (; !stopped_.wait_until(lock, start_time + duration, [&] { return is_stopped_; });
       duration += kMeterInterval) {
    const FetchStats stats = scheduler.GetStats();
    PrintDiagnostic("\r\x1b[K{}: {} s, {} read, {} written", label, duration.count(),
                    FormatByteCount(stats.received_bytes - initial_stats.received_bytes),
                    FormatByteCount(stats.sent_bytes - initial_stats.sent_bytes));
  }
  if (duration > kFirstDrawDelay) PrintDiagnostic("\r\x1b[K");
}

}  // namespace coldpage
