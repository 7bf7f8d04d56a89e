#include "tools/store/profile.h"

#include <cmath>
#include <nlohmann/json.hpp>
#include <random>

#include "util/checksum.h"

namespace coldpage::rig {
namespace {

constexpr double kMaxSettingValue = 1e9;

const std::map<std::string, double Profile::*> kNumericFields = {
    {"min_delay_ms", &Profile::min_delay_ms},
    {"max_delay_ms", &Profile::max_delay_ms},
    {"tail_probability", &Profile::tail_probability},
    {"tail_delay_ms", &Profile::tail_delay_ms},
    {"handshake_ms", &Profile::handshake_ms},
    {"idle_timeout_ms", &Profile::idle_timeout_ms},
    {"requests_per_connection", &Profile::requests_per_connection},
    {"initial_window_kb", &Profile::initial_window_kb},
    {"round_trip_ms", &Profile::round_trip_ms},
    {"connection_mb_per_s", &Profile::connection_mb_per_s},
    {"node_mb_per_s", &Profile::node_mb_per_s},
    {"shared_mb_per_s", &Profile::shared_mb_per_s}};

Result<Profile> FindProfile(const std::string& name) {
  Profile profile{.name = name};
  if (name == "correlated") {
    profile.is_correlated = true;
  } else if (name == "heavy-tail") {
    profile.tail_probability = 0.01;
  } else if (name == "realistic") {
    profile.handshake_ms = 30;
    profile.idle_timeout_ms = 6000;
    profile.requests_per_connection = 100;
    profile.initial_window_kb = 14;
    profile.round_trip_ms = 2;
  } else if (name == "instant") {
    for (const auto& [field_name, field] : kNumericFields) profile.*field = 0;
  } else if (name != "reference") {
    return MakeError(StatusCode::kInvalidArgument,
                     "profile {:?} is not reference, realistic, correlated, heavy-tail or instant",
                     name);
  }
  return profile;
}

double ConvertToUniform(uint64_t random_bits) {
  return static_cast<double>(random_bits >> 11) * 0x1p-53;
}

}  // namespace

Result<Profile> ParseProfile(const nlohmann::json& settings) {
  if (!settings.contains("name") || !settings["name"].is_string()) {
    return Status(StatusCode::kInvalidArgument, "a profile is a JSON object with a name");
  }
  ASSIGN_OR_RETURN(Profile profile, FindProfile(settings["name"]));
  for (const auto& [name, value] : settings.items()) {
    if (name == "name") continue;
    const auto field = kNumericFields.find(name);
    if (field == kNumericFields.end() || !value.is_number() || value < 0 ||
        value > kMaxSettingValue) {
      return MakeError(StatusCode::kInvalidArgument, "{} is not a valid profile setting: {}", name,
                       value.dump());
    }
    profile.*field->second = value;
  }
  if (profile.min_delay_ms > profile.max_delay_ms) {
    return MakeError(StatusCode::kInvalidArgument, "min_delay_ms {} is above max_delay_ms {}",
                     profile.min_delay_ms, profile.max_delay_ms);
  }
  return profile;
}

nlohmann::json FormatProfile(const Profile& profile) {
  nlohmann::json settings = {{"name", profile.name}};
  for (const auto& [name, field] : kNumericFields) settings[name] = profile.*field;
  return settings;
}

Duration SampleDelay(const Profile& profile, std::string_view resource, WallTime arrival_time) {
  const uint64_t second = arrival_time.time_since_epoch() / std::chrono::seconds(1);
  const double fraction =
      profile.is_correlated ? ConvertToUniform(ComputeChecksum(resource, second)) : SampleUniform();
  return FromMilliseconds(SampleUniform() < profile.tail_probability
                              ? std::lerp(profile.max_delay_ms, profile.tail_delay_ms, fraction)
                              : std::lerp(profile.min_delay_ms, profile.max_delay_ms, fraction));
}

Duration ComputeSlowStartTime(const Profile& profile, uint64_t byte_count) {
  if (profile.initial_window_kb == 0) return {};
  // After n round trips, 2^n - 1 initial windows have been sent.
  const double window_count = 1 + byte_count / (profile.initial_window_kb * 1000);
  const double round_trip_count = std::floor(std::log2(window_count));
  return FromMilliseconds(profile.round_trip_ms *
                          (round_trip_count + window_count / std::exp2(round_trip_count) - 1));
}

double SampleUniform() {
  thread_local std::mt19937_64 generator(std::random_device{}());
  return ConvertToUniform(generator());
}

}  // namespace coldpage::rig
