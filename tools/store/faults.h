#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>

#include "tools/store/s3_api.h"
#include "util/runtime.h"

namespace coldpage::rig {

// The combined effect of the fault rules on one request.
struct FaultPlan {
  bool is_applied = true;          // Whether the request takes effect.
  int error_status = 0;            // If not zero, it replaces the reply.
  bool closes_connection = false;  // Instead of a reply.
  bool truncates_body = false;
  bool damages_body = false;
  Duration extra_delay{0};
  Duration write_lag{0};  // If not zero, the request takes effect this long after the reply.
  uint64_t blackhole_rule_id = 0;  // If not zero, there is no reply while that rule exists.
  S3Behavior behavior;
};

// Returns the S3 error for an injected `status`.
Response MakeFaultResponse(int status);

// The fault rules that are set at run time. tools/README.md lists their fields. Thread-safe.
class FaultInjector {
 public:
  FaultInjector();
  ~FaultInjector();

  // Returns the id of the new rule.
  Result<uint64_t> AddRule(const nlohmann::json& settings);
  bool RemoveRule(uint64_t rule_id);
  void RemoveAllRules();
  bool HasRule(uint64_t rule_id) const;
  // Returns whether new connections to the IP address `local_address` get no handshake.
  bool IsAddressHung(std::string_view local_address) const;
  // Returns each rule's settings, `id` and `hit_count`.
  nlohmann::json ListRules() const;

  FaultPlan PlanFaults(const Request& request, TimePoint arrival_time);

 private:
  struct Rule;

  mutable std::mutex mutex_;
  std::map<uint64_t, std::unique_ptr<Rule>> rules_;
  uint64_t last_rule_id_ = 0;
};

}  // namespace coldpage::rig
