#include "cli/duration_option.h"

namespace coldpage {
namespace {

constexpr double kSecondsPerDay = 86'400;
constexpr double kMaxSeconds = 100 * 365 * kSecondsPerDay;

}  // namespace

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

}  // namespace coldpage
