#include "tools/store/request_log.h"

#include <array>

namespace coldpage::rig {
namespace {

constexpr std::chrono::milliseconds kRequestLogWriteInterval(100);

}  // namespace

Result<std::unique_ptr<RequestLog>> RequestLog::Open(const std::string& path) {
  std::ofstream file(path, std::ios::app);
  if (!file) return MakeErrnoError("open --request-log " + path);
  return std::make_unique<RequestLog>(std::move(file));
}

RequestLog::RequestLog(std::ofstream file)
    : file_(std::move(file)),
      writer_([this](const std::stop_token& stop_token) { WriteLines(stop_token); }) {}

void RequestLog::AddRequest(const Request& request, int status, uint64_t sent_bytes,
                            const RequestTiming& timing) {
  const auto get_offset_ms = [&](std::optional<TimePoint> time) {
    return time ? ToMilliseconds(*time - timing.arrival_time) : -1;
  };
  const Duration arrival_unix_time = std::chrono::system_clock::now().time_since_epoch() -
                                     (std::chrono::steady_clock::now() - timing.arrival_time);
  const Duration connection_time =
      timing.is_first_on_connection ? timing.arrival_time - timing.accept_time : Duration();
  const std::string line = fmt::format(
      "{:.1f}\t{}\t{}\t{}\t{}\t{}\t{}\t{:.1f}\n", ToMilliseconds(arrival_unix_time),
      EncodePercent(request.GetHeader("user-agent"), true), request.method,
      EncodePercent(request.GetResource(), true), EncodePercent(request.GetHeader("range"), true),
      status, sent_bytes,
      fmt::join(std::array{ToMilliseconds(connection_time), get_offset_ms(timing.delay_end_time),
                           get_offset_ms(timing.first_byte_time), get_offset_ms(timing.end_time),
                           ToMilliseconds(timing.lag), ToMilliseconds(timing.event_loop_wait),
                           ToMilliseconds(timing.worker_wait), ToMilliseconds(timing.storage_wait),
                           ToMilliseconds(timing.write_wait),
                           ToMilliseconds(timing.max_transfer_count_age)},
                "\t"));
  const std::lock_guard lock(mutex_);
  pending_lines_ += line;
}

void RequestLog::WriteLines(const std::stop_token& stop_token) {
  for (bool is_last = false; !is_last;) {
    std::this_thread::sleep_for(kRequestLogWriteInterval);
    is_last = stop_token.stop_requested();
    std::unique_lock lock(mutex_);
    const std::string lines = std::exchange(pending_lines_, {});
    lock.unlock();
    file_ << lines << std::flush;
  }
}

}  // namespace coldpage::rig
