#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <optional>
#include <unordered_map>

#include "fetch/load_monitor.h"
#include "server/admission/surge_detector.h"

namespace coldpage {

struct AdmissionOptions {
  size_t cpu_count = 1;
  size_t max_tenant_request_count = 512;
  size_t max_wake_count = 512;  // Running wakes for which the node has memory.
};

// The statements of a request whose database is cold.
struct WakeDescription {
  uint64_t statement_hash = 0;
  double step_count = 0;  // Expected bytecode steps. Unlike CPU time, they depend on no cache.
};

// For a wake that another node can run instead. It applies neither to a likely scan, nor while no
// other wake runs. See AdmissionController::GetWakeBacklog.
struct WakeLimit {
  Duration max_backlog{0};
  std::optional<Duration> excessive_backlog;  // Set by Ticket::Admit if it refuses for this limit.
};

struct AdmissionRequest {
  std::string tenant_name;
  bool can_be_refused = true;
  std::optional<WakeDescription> wake;  // Ignored if the tenant has another request.
  WakeLimit* wake_limit = nullptr;      // Optional.
  // Returns the CPU time that the request has used, plus that of its fetches.
  std::function<Duration()> measure_cost;
};

struct AdmissionStats {
  size_t request_count = 0;
  size_t waiting_count = 0;
};

// Decides which requests run, wait or are refused, and reports the resulting load to a LoadMonitor
// (journal/admission-control.md). Thread-safe.
//
// A request holds a CPU slot while it computes. Waiting requests are served fairly among tenants,
// cheapest first. Most of a wake's cost follows its first reply, so wakes start only at the rate at
// which the CPUs can finish them. A request whose cost grows large becomes a scan, and uses the
// CPUs that others leave. Refusal happens before a request starts, so admitted work is never
// wasted.
class AdmissionController {
 private:
  struct Tenant;
  // Wakes that have not started, requests that need a slot, and scans that need a slot.
  enum QueueClass { kWakeClass, kShortClass, kScanClass, kClassCount };

 public:
  // One request. All calls are on the thread that created it.
  class Ticket {
   public:
    Ticket(AdmissionController& controller, AdmissionRequest request)
        : controller_(controller), request_(std::move(request)) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // Returns this thread's admitted ticket, or null.
    static Ticket* FindCurrent();

    // Blocks until the request has a slot, or returns kOverloaded. Call it once.
    Status Admit();
    // Releases the slot before a wait. Does not block.
    void Suspend();
    // Blocks while other requests take precedence. Call it after a wait, and after every few
    // milliseconds of computation.
    void AcquireSlot();

   private:
    friend class AdmissionController;

    void WaitForSlot(MutexLock& lock, QueueClass queue_class, TimePoint now)
        REQUIRES(controller_.mutex_);

    AdmissionController& controller_;
    const AdmissionRequest request_;
    Tenant* tenant_ = nullptr;
    std::unique_ptr<Condition> slot_granted_;  // Null until the request first has to wait.
    Duration expected_cost_{0};
    Duration step_cost_{0};                  // Of the expected steps of a wake.
    Duration rank_{0};                       // `step_cost_` plus its measured cost.
    std::optional<Duration> reserved_cost_;  // Of a running wake that is not a scan.
    bool is_wake_ = false;
    bool is_expected_scan_ = false;
    bool is_scan_ = false;
    bool is_running_ = false;
    // Empty for a running request that did not call AcquireSlot in time.
    std::optional<std::list<Ticket*>::iterator> slot_;
    std::list<TimePoint>::iterator slice_;  // In Tenant::slice_start_times, while it runs.
    TimePoint state_start_time_;            // Of the present wait or time slice.
  };

  AdmissionController(Runtime& runtime, LoadMonitor& load_monitor, AdmissionOptions options);
  // Requires that no ticket exists.
  ~AdmissionController();

  // Returns the CPUs of this process's controller on which no request runs. Takes no lock.
  static size_t GetIdleCpuCount();
  // Returns the time that the CPUs need for the admitted wakes and one more. Takes no lock.
  Duration GetWakeBacklog() const { return wake_backlog_; }
  // Multiplies that time, for delays of the machine that no CPU time shows.
  void SetWakeSlowdown(double slowdown);
  AdmissionStats GetStats() const;
  bool HasRequests(const std::string& tenant_name) const {
    const MutexLock lock(mutex_);
    return tenants_.contains(tenant_name);
  }

 private:
  struct Tenant {
    size_t request_count = 0;
    size_t running_count = 0;
    std::list<TimePoint> slice_start_times;  // Of its running requests, oldest first.
    std::array<std::list<Ticket*>, kClassCount> waiting_tickets;
  };

  struct CostHistory {
    void AddSample(Duration cost, int window_count);

    Duration mean{0};
    int sample_count = 0;
  };

  // Fair queuing: a tenant's tag is the virtual time plus the rank of its first waiting ticket.
  struct ClassQueue {
    std::multimap<Duration, Tenant*> tenants;
    Duration virtual_time{0};
    size_t ticket_count = 0;
    Duration total_cost{0};
    TimePoint backlog_start_time;  // When the queue was last empty.
    TimePoint last_pop_time;
  };

  CostHistory& GetCostHistory(const Ticket& wake) REQUIRES(mutex_);
  Status CheckAdmission(const Ticket& ticket, const Tenant& tenant, QueueClass queue_class,
                        TimePoint now) const REQUIRES(mutex_);
  void PushTicket(Ticket& ticket, QueueClass queue_class, TimePoint now) REQUIRES(mutex_);
  // Skips the tenants with more than `max_running_count` running requests, or with more than
  // the CPUs need while one of them is late to yield. Can return null.
  Ticket* PopTicket(QueueClass queue_class, size_t max_running_count, TimePoint now)
      REQUIRES(mutex_);
  void Dispatch(TimePoint now) REQUIRES(mutex_);
  void StartWakes(TimePoint now) REQUIRES(mutex_);
  // Returns the ticket that gets a slot next, or null.
  Ticket* PopRunnableTicket(TimePoint now) REQUIRES(mutex_);
  void StartRunning(Ticket& ticket, TimePoint now) REQUIRES(mutex_);
  void StopRunning(Ticket& ticket) REQUIRES(mutex_);
  void SetRunningCount(size_t running_count) REQUIRES(mutex_);
  void ReleaseSlot(Ticket& ticket) REQUIRES(mutex_);
  void ReleaseReservation(Ticket& ticket) REQUIRES(mutex_);
  void UpdateWakeBacklog() REQUIRES(mutex_);
  void HandleTimer();
  size_t GetWaitingCount() const REQUIRES(mutex_);
  // Returns the time that all CPUs together need for `cost`.
  Duration DivideAmongCpus(Duration cost) const {
    return cost / static_cast<int64_t>(options_.cpu_count);
  }

  Runtime& runtime_;
  LoadMonitor& load_monitor_;
  const AdmissionOptions options_;
  mutable Mutex mutex_;
  std::unordered_map<std::string, Tenant> tenants_ GUARDED_BY(mutex_);
  std::array<ClassQueue, kClassCount> queues_ GUARDED_BY(mutex_);
  std::list<Ticket*> slot_holders_ GUARDED_BY(mutex_);  // By the start of their slice.
  size_t request_count_ GUARDED_BY(mutex_) = 0;
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  size_t running_tenant_count_ GUARDED_BY(mutex_) = 0;
  size_t scan_count_ GUARDED_BY(mutex_) = 0;  // Expected ones included.
  size_t scan_slot_count_ GUARDED_BY(mutex_) = 0;
  Duration mean_cost_ GUARDED_BY(mutex_) = std::chrono::milliseconds(1);

  SurgeDetector surge_detector_ GUARDED_BY(mutex_);
  // The mean cost of recent wakes by the hash of their statements. Collisions share an entry.
  std::vector<CostHistory> cost_histories_ GUARDED_BY(mutex_);
  size_t wake_count_ GUARDED_BY(mutex_) = 0;  // With a reservation.
  Duration reserved_cost_ GUARDED_BY(mutex_){0};
  Duration mean_reserved_time_ GUARDED_BY(mutex_){0};  // Of each CPU, at the start of recent wakes.
  Duration sustained_reserved_time_ GUARDED_BY(mutex_){0};  // The same, over a longer window.
  // When the CPUs would finish all started wakes, if those did not wait for the store.
  TimePoint wake_finish_time_ GUARDED_BY(mutex_);
  CostHistory wake_cost_history_ GUARDED_BY(mutex_);  // Of all wakes other than scans.
  double wake_slowdown_ GUARDED_BY(mutex_) = 1;
  std::atomic<Duration> wake_backlog_;

  bool is_timer_started_ GUARDED_BY(mutex_) = false;
  const std::unique_ptr<Condition> timer_ended_ = runtime_.CreateCondition();
};

}  // namespace coldpage
