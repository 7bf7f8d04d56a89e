#pragma once

#include <algorithm>
#include <array>
#include <list>
#include <optional>
#include <unordered_map>

#include "util/mutex.h"
#include "util/runtime.h"

namespace coldpage {

struct CpuSchedulerOptions {
  size_t slot_count = 2;            // Requests that may use a CPU at once.
  size_t max_request_count = 1024;  // Admitted requests. One tenant may have half of them.
};

struct CpuSchedulerStats {
  size_t request_count = 0;
  size_t waiting_count = 0;
};

// Admits requests and shares the CPUs among tenants (journal/admission-control.md). Thread-safe.
//
// A request needs a slot to start, and gives it up while it blocks. Waiting tenants take turns.
// A request that has used much CPU time yields to newer ones. Refusal happens only on arrival, so
// it is immediate, and admitted work is never wasted. While requests are so short that a wait would
// double their cost, there are many more slots, and the kernel schedules the threads.
class CpuScheduler {
 private:
  struct Tenant;

 public:
  // One admitted request. All calls are on the thread that created it.
  class Ticket {
   public:
    explicit Ticket(CpuScheduler& scheduler) : scheduler_(scheduler) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // Returns this thread's admitted ticket, or null.
    static Ticket* FindCurrent();

    // Blocks until the request has a slot, or returns kOverloaded at once. Call it once.
    Status Admit(const std::string& tenant_name, bool can_be_refused = true);
    // Marks the request as long-running, and blocks while other requests take precedence. Call it
    // after every few milliseconds of computation.
    void Yield();
    // These enclose a wait. Neither blocks: a request that is under way precedes new ones.
    void Suspend();
    void Resume();
    // Sets the CPU time that the request has used, from which later ones are estimated.
    void SetCpuTime(Duration cpu_time) { cpu_time_ = cpu_time; }

   private:
    friend class CpuScheduler;

    void WaitForSlot(std::unique_lock<std::mutex>& lock, size_t queue_index)
        REQUIRES(scheduler_.mutex_);

    CpuScheduler& scheduler_;
    Tenant* tenant_ = nullptr;
    std::unique_ptr<Condition> slot_granted_;  // Null until the request first has to wait.
    bool is_running_ = false;
    bool holds_slot_ = false;  // False for a running request that does not yield in time.
    bool is_long_running_ = false;
    TimePoint slice_start_time_;
    std::optional<Duration> cpu_time_;
    std::list<Ticket*>::iterator slot_;
  };

  CpuScheduler(Runtime& runtime, CpuSchedulerOptions options);
  // Requires that no ticket exists.
  ~CpuScheduler();

  // Returns the CPUs of this process's scheduler on which no request runs. Takes no lock.
  static size_t GetIdleCpuCount();
  CpuSchedulerStats GetStats() const;
  bool HasRequests(const std::string& tenant_name) const;

 private:
  static constexpr size_t kNewQueue = 0;
  static constexpr size_t kLongRunningQueue = 1;

  struct Tenant {
    std::string name;
    size_t request_count = 0;
    size_t running_count = 0;
    std::array<std::list<Ticket*>, 2> waiting_tickets;
  };

  struct Queue {
    std::list<Tenant*> tenants;  // In round-robin order.
    size_t ticket_count = 0;
    TimePoint last_grant_time;
  };

  Status CheckAdmission(const Tenant& tenant, TimePoint now) const REQUIRES(mutex_);
  size_t GetSlotCount() const REQUIRES(mutex_);
  void StartRunning(Ticket& ticket, TimePoint now) REQUIRES(mutex_);
  void SetRunningCount(size_t running_count) REQUIRES(mutex_);
  void ReleaseSlot(Ticket& ticket) REQUIRES(mutex_);
  void StopRunning(Ticket& ticket) REQUIRES(mutex_);
  void GrantSlots(TimePoint now) REQUIRES(mutex_);
  // Skips the tenants with more than `max_running_count` running requests.
  bool GrantSlot(size_t queue_index, size_t max_running_count, TimePoint now) REQUIRES(mutex_);
  void ReclaimStalledSlots();
  size_t GetCpuCount() const { return std::max<size_t>(options_.slot_count - 1, 1); }
  size_t GetWaitingCount() const REQUIRES(mutex_) {
    return queues_[0].ticket_count + queues_[1].ticket_count;
  }

  Runtime& runtime_;
  const CpuSchedulerOptions options_;
  mutable Mutex mutex_;
  std::unordered_map<std::string, Tenant> tenants_ GUARDED_BY(mutex_);
  std::list<Ticket*> slot_holders_ GUARDED_BY(mutex_);  // By the start of their slice.
  std::array<Queue, 2> queues_ GUARDED_BY(mutex_);
  size_t request_count_ GUARDED_BY(mutex_) = 0;
  size_t running_count_ GUARDED_BY(mutex_) = 0;
  size_t running_tenant_count_ GUARDED_BY(mutex_) = 0;
  size_t long_running_count_ GUARDED_BY(mutex_) = 0;
  size_t long_running_holder_count_ GUARDED_BY(mutex_) = 0;  // Among `slot_holders_`.
  Duration mean_cpu_time_ GUARDED_BY(mutex_) = std::chrono::milliseconds(1);
  // When the queue of new requests was last empty.
  TimePoint backlog_start_time_ GUARDED_BY(mutex_);
  bool is_timer_started_ GUARDED_BY(mutex_) = false;
  const std::unique_ptr<Condition> timer_ended_ = runtime_.CreateCondition();
};

}  // namespace coldpage
