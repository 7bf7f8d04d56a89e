#pragma once

#include "tests/simulator/simulation_state.h"

namespace coldpage::simulator {

enum class PartitionKind {
  kResetConnections,
  kThrottleRequests,
  kDropRequests,
  kDropReplies,
  kDelayRequests,  // They arrive when the partition ends.
};

// Stores throttle and fail by key prefix, so a partition can affect only some requests.
enum class PartitionScope { kAllRequests, kLeaseRequests, kLeaseWrites, kManifestWrites };

struct StorePartition {
  PartitionKind kind = PartitionKind::kResetConnections;
  PartitionScope scope = PartitionScope::kAllRequests;
  Duration end_time{0};
};

// One process's path to the bucket, with the faults of the network and the store. A request that
// has been sent applies even if its sender is paused, crashes or cancels it.
class StoreConnection final : public ObjectStore {
 public:
  StoreConnection(SimulationState& world, ProcessId process, Runtime& runtime)
      : environment_(world), process_(process), runtime_(runtime) {}

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override;
  void Cancel(StoreRequestId request_id) override;
  StoreTraits GetTraits() const override { return {.is_remote = true}; }

  void SetPartition(const StorePartition& partition) { partition_ = partition; }
  // No later request is sent.
  void Disconnect() { is_disconnected_ = true; }
  // Sets the function that injects StoreFaultRates::process_fault.
  void SetProcessFaultHook(Task hook) { inject_process_fault_ = std::move(hook); }

 private:
  // Delays count from the request's submission.
  struct Delivery {
    std::optional<Duration> apply_delay;
    Duration reply_delay{0};
    std::optional<Duration> late_apply_delay;
    std::string_view fault_name;  // Empty if the request has no fault.
    StatusCode error = StatusCode::kOk;
    bool is_reply_damaged = false;
  };

  struct Call {
    StoreRequestId id = 0;
    StoreRequest request;
    Result<StoreResponse> result = StoreResponse();
  };

  bool IsPartitioned(const StoreRequest& request) const;
  Delivery DrawDelivery(const StoreRequest& request);
  void AddPartitionFault(Delivery& delivery);
  void AddStoreFault(Delivery& delivery, bool is_write);
  void ScheduleApply(const std::shared_ptr<Call>& call, Duration delay, bool is_late);
  void SendReply(Call& call, const Delivery& delivery);

  SimulationState& environment_;
  const ProcessId process_;
  Runtime& runtime_;
  Task inject_process_fault_;
  std::map<StoreRequestId, StoreCallback> callbacks_;
  StoreRequestId last_request_id_ = 0;
  StorePartition partition_;
  bool is_disconnected_ = false;
};

}  // namespace coldpage::simulator
