#include "cli/retention_options.h"

namespace coldpage {
namespace {

constexpr double kSecondsPerDay = 86'400;
constexpr double kMaxSeconds = 100 * 365 * kSecondsPerDay;

void AddDurationOption(CLI::App& command, const std::string& name, Duration& duration,
                       const std::string& description) {
  const std::map<std::string, double> seconds_by_unit = {
      {"ms", 0.001}, {"s", 1}, {"m", 60}, {"h", 3600}, {"d", kSecondsPerDay}};
  const auto set_duration = [&duration](double seconds) {
    duration = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  };
  command.add_option_function<double>(name, set_duration, description)
      ->transform(CLI::AsNumberWithUnit(seconds_by_unit, CLI::AsNumberWithUnit::UNIT_REQUIRED)
                      .description(""))
      ->check(CLI::Range(0.0, kMaxSeconds).description(""))
      ->type_name("DURATION");
}

}  // namespace

void AddRetentionOptions(CLI::App& command, RetentionOptions& options) {
  AddDurationOption(command, "--restore-window", options.restore_window,
                    "How long a replaced version can be restored. Default: 7d");
  AddDurationOption(command, "--reader-grace-period", options.reader_grace_period,
                    "How long a transaction can read a replaced version. Default: 10m");
}

}  // namespace coldpage
