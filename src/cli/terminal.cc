#include "cli/terminal.h"

#include <unistd.h>

#include <atomic>
#include <cerrno>

namespace coldpage {
namespace {

constexpr Duration kRedrawInterval = std::chrono::milliseconds(100);
constexpr size_t kBarWidth = 24;
constexpr const char* kEraseLine = "\r\x1b[K";

std::atomic<int> output_error_number = 0;

}  // namespace

std::string FormatByteCount(uint64_t byte_count) {
  if (byte_count < 1000) return fmt::format("{} B", byte_count);
  auto value = static_cast<double>(byte_count);
  for (const char* unit : {"kB", "MB", "GB"}) {
    value /= 1000;
    if (value < 1000) return fmt::format("{:.1f} {}", value, unit);
  }
  return fmt::format("{:.1f} TB", value / 1000);
}

void PrintWarning(std::string_view subject, std::string_view message) {
  PrintDiagnostic("warning: {}: {}\n", subject, message);
}

void PrintText(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size()) output_error_number = errno;
}

Status FlushOutput() {
  if (std::fflush(stdout) != 0) output_error_number = errno;
  if (std::ferror(stdout) == 0) return {};
  errno = output_error_number == 0 ? EIO : output_error_number.load();
  return MakeErrnoError("write to standard output");
}

ProgressBar::ProgressBar(std::string label, Unit unit)
    : label_(std::move(label)),
      unit_(unit),
      is_terminal_(isatty(STDERR_FILENO) != 0),
      start_time_(GetSystemRuntime().GetTime()) {}

void ProgressBar::Update(uint64_t finished_count, uint64_t total_count) {
  if (!is_terminal_ || total_count == 0) return;
  const MutexLock lock(mutex_);
  const TimePoint now = GetSystemRuntime().GetTime();
  if (is_drawn_ && now - draw_time_ < kRedrawInterval) return;
  draw_time_ = now;
  is_drawn_ = true;

  const auto format_count = [&](uint64_t count) {
    return unit_ == Unit::kBytes ? FormatByteCount(count) : std::to_string(count);
  };
  const uint64_t percent = std::min(finished_count, total_count) * 100 / total_count;
  const double seconds = std::max(ToMilliseconds(now - start_time_), 1.0) / 1000;
  const std::string line = fmt::format(
      "{}{} [{:<{}}] {:3}% {} of {}, {}/s", kEraseLine, label_,
      std::string(percent * kBarWidth / 100, '#'), kBarWidth, percent, format_count(finished_count),
      format_count(total_count),
      format_count(static_cast<uint64_t>(static_cast<double>(finished_count) / seconds)));
  std::fputs(line.c_str(), stderr);
}

ProgressCallback ProgressBar::GetCallback() {
  return [this](uint64_t finished_count, uint64_t total_count) {
    Update(finished_count, total_count);
  };
}

void ProgressBar::Erase() {
  const MutexLock lock(mutex_);
  if (std::exchange(is_drawn_, false)) std::fputs(kEraseLine, stderr);
}

}  // namespace coldpage
