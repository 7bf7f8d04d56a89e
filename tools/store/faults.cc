#include "tools/store/faults.h"

#include <fnmatch.h>

#include <nlohmann/json.hpp>
#include <unordered_map>

#include "tools/store/profile.h"
#include "tools/store/s3_xml.h"

namespace coldpage::rig {
namespace {

constexpr size_t kMaxRuleCount = 10'000;
constexpr size_t kMinSweptPrefixCount = 4096;
constexpr double kMaxDelayMs = 3'600'000;

enum class Action {
  kError,
  kErrorAfterWrite,
  kReset,
  kLostReply,
  kLateWrite,
  kShortBody,
  kDamagedBody,
  kDelay,
  kBlackhole,
  kHang,
  kSlowDown,
  kKeyWriteLimit,
  kListPageLimit,
  kIgnoreConditions,
};

const std::map<std::string, Action> kActions = {{"error", Action::kError},
                                                {"error_after_write", Action::kErrorAfterWrite},
                                                {"reset", Action::kReset},
                                                {"lost_reply", Action::kLostReply},
                                                {"late_write", Action::kLateWrite},
                                                {"short_body", Action::kShortBody},
                                                {"damaged_body", Action::kDamagedBody},
                                                {"delay", Action::kDelay},
                                                {"blackhole", Action::kBlackhole},
                                                {"hang", Action::kHang},
                                                {"slow_down", Action::kSlowDown},
                                                {"key_write_limit", Action::kKeyWriteLimit},
                                                {"list_page_limit", Action::kListPageLimit},
                                                {"ignore_conditions", Action::kIgnoreConditions}};

struct RuleSettings {
  std::string action;
  std::string method = "*";
  std::string key = "*";
  std::string user_agent = "*";
  std::string address = "*";
  double probability = 1;
  uint64_t count = 0;  // Zero for no limit.
  int status = 0;      // Zero for the action's default.
  double delay_ms = 1000;
  double requests_per_second = 1;
  uint64_t prefix_length = 0;
  uint64_t max_keys = 1;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RuleSettings, action, method, key, user_agent, address,
                                   probability, count, status, delay_ms, requests_per_second,
                                   prefix_length, max_keys)

Result<RuleSettings> ParseSettings(const nlohmann::json& input) {
  if (!input.is_object()) return Status(StatusCode::kInvalidArgument, "a rule is a JSON object");
  nlohmann::json merged = RuleSettings();
  for (const auto& [name, value] : input.items()) {
    if (!merged.contains(name) ||
        !(merged[name].is_string() ? value.is_string() : value.is_number() && value >= 0)) {
      return MakeError(StatusCode::kInvalidArgument, "{} is not a valid rule field: {}", name,
                       value.dump());
    }
    merged[name] = value;
  }
  auto settings = merged.get<RuleSettings>();
  if (!kActions.contains(settings.action)) {
    return MakeError(StatusCode::kInvalidArgument, "unknown action {:?}", settings.action);
  }
  if (settings.action == "hang" && settings.address == "*") {
    return Status(StatusCode::kInvalidArgument,
                  "hang requires an address, because it also stops the control API there");
  }
  if (settings.probability > 1 || settings.delay_ms > kMaxDelayMs || settings.max_keys == 0 ||
      settings.requests_per_second < 0.001 ||
      (settings.status != 0 && (settings.status < 400 || settings.status > 599))) {
    return Status(StatusCode::kInvalidArgument,
                  "expected probability <= 1, delay_ms <= 3600000, max_keys >= 1, "
                  "requests_per_second >= 0.001 and status from 400 to 599");
  }
  return settings;
}

bool MatchesGlob(const std::string& pattern, std::string_view text) {
  return pattern == "*" || fnmatch(pattern.c_str(), std::string(text).c_str(), 0) == 0;
}

// A token bucket for each key, which holds one second of requests.
class RateLimiter {
 public:
  bool AdmitRequest(const std::string& key, double requests_per_second, TimePoint now) {
    if (refill_times_.size() > swept_size_ * 2 + kMinSweptPrefixCount) {
      std::erase_if(refill_times_, [&](const auto& entry) { return entry.second <= now; });
      swept_size_ = refill_times_.size();
    }
    const Duration cost = FromMilliseconds(1000 / requests_per_second);
    TimePoint& refill_time = refill_times_[key];
    const TimePoint next_refill_time = std::max(refill_time, now) + cost;
    if (next_refill_time > now + std::max<Duration>(cost, std::chrono::seconds(1))) return false;
    refill_time = next_refill_time;
    return true;
  }

 private:
  std::unordered_map<std::string, TimePoint> refill_times_;
  size_t swept_size_ = 0;
};

}  // namespace

struct FaultInjector::Rule {
  bool SelectsRequest(const Request& request, TimePoint arrival_time) {
    const std::string key = request.GetResource().substr(request.bucket.size() + 1);
    const bool matches_method = MatchesGlob(settings.method, request.method) ||
                                (settings.method == "LIST" && request.IsListing()) ||
                                (settings.method == "COPY" && request.IsCopy());
    if ((settings.count != 0 && hit_count >= settings.count) || !matches_method ||
        !MatchesGlob(settings.key, key) ||
        !MatchesGlob(settings.user_agent, request.GetHeader("user-agent")) ||
        !MatchesGlob(settings.address, request.local_address) ||
        SampleUniform() >= settings.probability) {
      return false;
    }
    switch (action) {
      case Action::kSlowDown:
        return !limiter.AdmitRequest(
            key.substr(0,
                       settings.prefix_length != 0 ? settings.prefix_length : key.rfind('/') + 1),
            settings.requests_per_second, arrival_time);
      case Action::kKeyWriteLimit:
        return request.IsWrite() &&
               !limiter.AdmitRequest(request.GetResource(), settings.requests_per_second,
                                     arrival_time);
      case Action::kLateWrite:
      case Action::kErrorAfterWrite:
      case Action::kIgnoreConditions:
        return request.IsWrite();
      case Action::kListPageLimit:
        return request.IsListing();
      default:
        return true;
    }
  }

  void AddToPlan(uint64_t rule_id, FaultPlan& plan) const {
    const int default_status = action == Action::kKeyWriteLimit ? 429 : 503;
    switch (action) {
      case Action::kError:
      case Action::kSlowDown:
      case Action::kKeyWriteLimit:
        plan.is_applied = false;
        [[fallthrough]];
      case Action::kErrorAfterWrite:
        plan.error_status = settings.status != 0 ? settings.status : default_status;
        break;
      case Action::kReset:
        plan.is_applied = false;
        [[fallthrough]];
      case Action::kLostReply:
        plan.closes_connection = true;
        break;
      case Action::kLateWrite:
        plan.write_lag = FromMilliseconds(settings.delay_ms) + Duration(1);
        plan.error_status = settings.status;
        plan.closes_connection |= settings.status == 0;
        break;
      case Action::kShortBody:
        plan.truncates_body = true;
        break;
      case Action::kDamagedBody:
        plan.damages_body = true;
        break;
      case Action::kDelay:
        plan.extra_delay += FromMilliseconds(settings.delay_ms);
        break;
      case Action::kBlackhole:
      case Action::kHang:
        plan.blackhole_rule_id = rule_id;
        break;
      case Action::kListPageLimit:
        plan.behavior.max_listed_key_count =
            std::min(plan.behavior.max_listed_key_count, settings.max_keys);
        break;
      case Action::kIgnoreConditions:
        plan.behavior.ignores_conditions = true;
        break;
    }
  }

  RuleSettings settings;
  Action action;
  uint64_t hit_count = 0;
  RateLimiter limiter;
};

Response MakeFaultResponse(int status) {
  static const std::map<int, std::string_view> kCodes = {{400, "RequestTimeout"},
                                                         {403, "AccessDenied"},
                                                         {404, "NoSuchKey"},
                                                         {409, "ConditionalRequestConflict"},
                                                         {412, "PreconditionFailed"},
                                                         {429, "TooManyRequests"},
                                                         {503, "SlowDown"}};
  const auto code = kCodes.find(status);
  return MakeErrorResponse(status, code == kCodes.end() ? "InternalError" : code->second,
                           "injected fault");
}

FaultInjector::FaultInjector() = default;
FaultInjector::~FaultInjector() = default;

Result<uint64_t> FaultInjector::AddRule(const nlohmann::json& settings) {
  ASSIGN_OR_RETURN(const RuleSettings parsed, ParseSettings(settings));
  const std::lock_guard lock(mutex_);
  if (rules_.size() >= kMaxRuleCount) {
    return MakeError(StatusCode::kLimitExceeded, "the limit is {} rules", kMaxRuleCount);
  }
  rules_[++last_rule_id_] = std::make_unique<Rule>(Rule{parsed, kActions.at(parsed.action)});
  return last_rule_id_;
}

bool FaultInjector::RemoveRule(uint64_t rule_id) {
  const std::lock_guard lock(mutex_);
  return rules_.erase(rule_id) != 0;
}

void FaultInjector::RemoveAllRules() {
  const std::lock_guard lock(mutex_);
  rules_.clear();
}

bool FaultInjector::HasRule(uint64_t rule_id) const {
  const std::lock_guard lock(mutex_);
  return rules_.contains(rule_id);
}

bool FaultInjector::IsAddressHung(std::string_view local_address) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(rules_, [&](const auto& entry) {
    const Rule& rule = *entry.second;
    return rule.action == Action::kHang && MatchesGlob(rule.settings.address, local_address);
  });
}

nlohmann::json FaultInjector::ListRules() const {
  const std::lock_guard lock(mutex_);
  nlohmann::json listing = nlohmann::json::array();
  for (const auto& [rule_id, rule] : rules_) {
    listing.push_back(rule->settings);
    listing.back().update({{"id", rule_id}, {"hit_count", rule->hit_count}});
  }
  return listing;
}

FaultPlan FaultInjector::PlanFaults(const Request& request, TimePoint arrival_time) {
  FaultPlan plan;
  const std::lock_guard lock(mutex_);
  for (auto& [rule_id, rule] : rules_) {
    if (!rule->SelectsRequest(request, arrival_time)) continue;
    ++rule->hit_count;
    rule->AddToPlan(rule_id, plan);
  }
  return plan;
}

}  // namespace coldpage::rig
