#include "server/admission/admission_controller.h"

#include <algorithm>
#include <atomic>

#include "util/event_loop_pool.h"

namespace coldpage {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinScanCost = milliseconds(50);
// While wakes queue, a wake that is expected to be a scan is refused above this many.
constexpr size_t kMaxScansPerCpu = 8;
constexpr Duration kPriorWakeCost = milliseconds(5);
// With the cold pages that a step reads.
constexpr std::chrono::duration<double, std::micro> kColdStepCost(1);
constexpr size_t kCostHistoryCount = 4096;
constexpr int kCostWindowCount = 8;
// Nodes compare their backlogs, so this mean must depend on the machine, and not on the last wakes.
constexpr int kWakeCostWindowCount = 64;

// Wakes start at once while the CPUs could finish them in this time, and are paced beyond it. The
// store's varying latency spreads their work over a longer time.
constexpr Duration kUnpacedWakeTime = milliseconds(60);
// A longer wait for a slot is load, and a request loses a slot that it holds for longer: some
// SQLite instructions, such as an integrity check, never call the progress handler.
constexpr Duration kTargetDelay = milliseconds(20);
// The running wakes may need this much time of each CPU. It exceeds the duration of a wake, so that
// the CPUs stay busy.
constexpr Duration kMaxReservedTime = milliseconds(400);
// Optional work takes about five times the CPU time of its wake. While the reserved time stays
// above this, it would fill the CPUs.
constexpr Duration kBusyReservedTime = milliseconds(30);
// Wakes accumulate when the transfer threads lack CPU time, which no wait for a slot shows. Above
// this reserved time, their duplicates only lengthen that backlog (journal/mechanisms.md).
constexpr Duration kSaturatedReservedTime = milliseconds(170);
// Saturation makes wakes cheaper. If it ended for that, their duplicates would fill the CPUs again.
// So it continues while the reserved time and its mean over a long window are above this.
constexpr Duration kContinuedSaturationReservedTime = milliseconds(110);
constexpr int kSustainedLoadWindowCount = 64;
// A full link saves bytes by more requests, for which the CPUs have no time above this.
constexpr Duration kMaxFullLinkReservedTime = milliseconds(100);
// A burst may queue for long. The limit falls with the age of the backlog, to its minimum.
constexpr Duration kMaxQueueDelay = milliseconds(1500);
constexpr Duration kMinQueueDelay = milliseconds(100);

// A wait for a slot costs a context switch, and once a queue has formed, every arrival joins it. So
// requests below this mean cost get many more slots (journal/http-threading.md).
constexpr Duration kMinScheduledCost = std::chrono::microseconds(200);
constexpr size_t kUnscheduledSlotFactor = 64;
// Twice the interval at which an ordinary statement yields.
constexpr Duration kMaxCheapSliceTime = milliseconds(4);
constexpr Duration kDispatchInterval = milliseconds(4);

thread_local AdmissionController::Ticket* current_ticket = nullptr;
std::atomic<size_t> idle_cpu_count = 0;

void UpdateMeanCost(Duration& mean, Duration sample, int window_count) {
  mean += (std::min(sample, 2 * kMinScanCost) - mean) / window_count;
}

}  // namespace

void AdmissionController::CostHistory::AddSample(Duration cost, int window_count) {
  sample_count = std::min(sample_count + 1, window_count);
  UpdateMeanCost(mean, cost, sample_count + 1);  // The prior counts as a sample.
}

AdmissionController::Ticket* AdmissionController::Ticket::FindCurrent() { return current_ticket; }

Status AdmissionController::Ticket::Admit() {
  MutexLock lock(controller_.mutex_);
  // An event loop runs its requests in the order of their arrival, which suits only cheap ones.
  if (request_.wake || controller_.mean_cost_ >= kMinScheduledCost ||
      controller_.running_count_ > controller_.options_.cpu_count + 1) {
    const ScopedUnlock unlock(controller_.mutex_);
    HandOffEventLoop();
  }
  const TimePoint now = controller_.runtime_.GetTime();
  Tenant& tenant = controller_.tenants_[request_.tenant_name];
  is_wake_ = request_.wake && tenant.request_count == 0;
  // Wakes that do not overlap are one client's loop, at any rate.
  if (is_wake_ && controller_.surge_detector_.RecordArrival(now) && controller_.wake_count_ > 0) {
    controller_.load_monitor_.ReportSurge();
  }
  expected_cost_ = is_wake_ ? controller_.GetCostHistory(*this).mean : controller_.mean_cost_;
  if (is_wake_) {
    step_cost_ = std::chrono::duration_cast<Duration>(request_.wake->step_count * kColdStepCost);
    is_expected_scan_ = std::max(expected_cost_, step_cost_) >= kMinScanCost;
  }
  const QueueClass queue_class = is_wake_ ? kWakeClass : kShortClass;
  if (Status status = controller_.CheckAdmission(*this, tenant, queue_class, now); !status.ok()) {
    if (tenant.request_count == 0) controller_.tenants_.erase(request_.tenant_name);
    return status;
  }
  expected_cost_ = std::min(expected_cost_, kMinScanCost);
  controller_.scan_count_ += is_expected_scan_;
  rank_ = std::min(step_cost_, kMinScanCost);
  ++tenant.request_count;
  ++controller_.request_count_;
  tenant_ = &tenant;
  current_ticket = this;
  WaitForSlot(lock, queue_class, now);
  return {};
}

AdmissionController::Ticket::~Ticket() {
  if (tenant_ == nullptr) return;
  current_ticket = nullptr;
  const Duration cost = request_.measure_cost();
  const MutexLock lock(controller_.mutex_);
  controller_.StopRunning(*this);
  controller_.ReleaseReservation(*this);
  if (is_wake_) {
    controller_.GetCostHistory(*this).AddSample(cost, kCostWindowCount);
    if (cost < kMinScanCost) controller_.wake_cost_history_.AddSample(cost, kWakeCostWindowCount);
  }
  if (!is_scan_) UpdateMeanCost(controller_.mean_cost_, cost, kCostWindowCount);
  --controller_.request_count_;
  controller_.scan_count_ -= is_scan_ || is_expected_scan_;
  if (--tenant_->request_count == 0) controller_.tenants_.erase(request_.tenant_name);
  controller_.Dispatch(controller_.runtime_.GetTime());
}

void AdmissionController::Ticket::Suspend() {
  const MutexLock lock(controller_.mutex_);
  controller_.StopRunning(*this);
  controller_.Dispatch(controller_.runtime_.GetTime());
}

void AdmissionController::Ticket::AcquireSlot() {
  HandOffEventLoop();
  const Duration cost = is_scan_ ? kMinScanCost : request_.measure_cost();
  MutexLock lock(controller_.mutex_);
  controller_.StopRunning(*this);
  rank_ = std::min(step_cost_ + cost, kMinScanCost);
  if (cost >= kMinScanCost && !std::exchange(is_scan_, true)) {
    controller_.scan_count_ += !is_expected_scan_;
    controller_.ReleaseReservation(*this);
  }
  WaitForSlot(lock, is_scan_ ? kScanClass : kShortClass, controller_.runtime_.GetTime());
}

void AdmissionController::Ticket::WaitForSlot(MutexLock& lock, QueueClass queue_class,
                                              TimePoint now) {
  controller_.PushTicket(*this, queue_class, now);
  controller_.Dispatch(now);
  if (is_running_) return;
  if (!slot_granted_) slot_granted_ = controller_.runtime_.CreateCondition();
  slot_granted_->WaitUntil(lock, kNoDeadline, [this] { return is_running_; });
}

AdmissionController::AdmissionController(Runtime& runtime, LoadMonitor& load_monitor,
                                         AdmissionOptions options)
    : runtime_(runtime),
      load_monitor_(load_monitor),
      options_(options),
      cost_histories_(kCostHistoryCount, {.mean = kPriorWakeCost}),
      wake_cost_history_{.mean = kPriorWakeCost},
      wake_backlog_(DivideAmongCpus(kPriorWakeCost)) {}

AdmissionController::~AdmissionController() {
  MutexLock lock(mutex_);
  timer_ended_->WaitUntil(lock, kNoDeadline,
                          [this]() REQUIRES(mutex_) { return !is_timer_started_; });
}

size_t AdmissionController::GetIdleCpuCount() {
  return idle_cpu_count.load(std::memory_order_relaxed);
}

void AdmissionController::SetWakeSlowdown(double slowdown) {
  const MutexLock lock(mutex_);
  wake_slowdown_ = slowdown;
  UpdateWakeBacklog();
}

AdmissionStats AdmissionController::GetStats() const {
  const MutexLock lock(mutex_);
  return {request_count_, GetWaitingCount()};
}

size_t AdmissionController::GetWaitingCount() const {
  size_t waiting_count = 0;
  for (const ClassQueue& queue : queues_) waiting_count += queue.ticket_count;
  return waiting_count;
}

AdmissionController::CostHistory& AdmissionController::GetCostHistory(const Ticket& wake) {
  return cost_histories_[wake.request_.wake.value_or(WakeDescription()).statement_hash %
                         kCostHistoryCount];
}

Status AdmissionController::CheckAdmission(const Ticket& ticket, const Tenant& tenant,
                                           QueueClass queue_class, TimePoint now) const {
  if (!ticket.request_.can_be_refused) return {};
  if (tenant.request_count >= options_.max_tenant_request_count) {
    return MakeError(StatusCode::kOverloaded, "the database has {} running requests",
                     tenant.request_count);
  }
  if (WakeLimit* const limit = ticket.request_.wake_limit;
      limit != nullptr && ticket.is_wake_ && !ticket.is_expected_scan_ && wake_count_ != 0 &&
      GetWakeBacklog() > limit->max_backlog) {
    limit->excessive_backlog = GetWakeBacklog();
    return {StatusCode::kOverloaded, "the node has declined the wake"};
  }
  const ClassQueue& queue = queues_[queue_class];
  if (queue.ticket_count == 0) return {};
  const Duration max_delay =
      std::max(kMaxQueueDelay - (now - queue.backlog_start_time), kMinQueueDelay);
  if (max_delay == kMinQueueDelay && ticket.is_expected_scan_ &&
      scan_count_ >= kMaxScansPerCpu * options_.cpu_count) {
    return MakeError(StatusCode::kOverloaded, "the node is overloaded, and runs {} scans",
                     scan_count_);
  }
  // Each waiting tenant is served once for each waiting request of this tenant.
  const size_t preceding_count = std::min(
      queue.ticket_count, (tenant.waiting_tickets[queue_class].size() + 1) * queue.tenants.size());
  const Duration delay = DivideAmongCpus(queue.total_cost * preceding_count / queue.ticket_count);
  if (delay <= max_delay) return {};
  return MakeError(StatusCode::kOverloaded, "the request would wait at least {:.0f} ms to start",
                   ToMilliseconds(delay));
}

void AdmissionController::PushTicket(Ticket& ticket, QueueClass queue_class, TimePoint now) {
  ClassQueue& queue = queues_[queue_class];
  if (queue.ticket_count++ == 0) {
    queue.backlog_start_time = now;
    queue.virtual_time = {};
  }
  queue.total_cost += ticket.expected_cost_;
  std::list<Ticket*>& tickets = ticket.tenant_->waiting_tickets[queue_class];
  if (tickets.empty()) queue.tenants.emplace(queue.virtual_time + ticket.rank_, ticket.tenant_);
  tickets.push_back(&ticket);
  ticket.state_start_time_ = now;
}

AdmissionController::Ticket* AdmissionController::PopTicket(QueueClass queue_class,
                                                            size_t max_running_count,
                                                            TimePoint now) {
  ClassQueue& queue = queues_[queue_class];
  // Requests that lost their slot still count here, so one tenant cannot accumulate them.
  const auto entry = std::ranges::find_if(queue.tenants, [&](const auto& candidate) {
    const Tenant& tenant = *candidate.second;
    // Nothing preempts a request inside a slow function, so the mean cost no longer applies.
    return tenant.running_count <= max_running_count &&
           (tenant.running_count <= options_.cpu_count + 1 ||
            now - tenant.slice_start_times.front() <= kMaxCheapSliceTime);
  });
  if (entry == queue.tenants.end()) return nullptr;
  std::list<Ticket*>& tickets = entry->second->waiting_tickets[queue_class];
  Ticket* const ticket = tickets.front();
  tickets.pop_front();
  // The minimum keeps many cheap requests from delaying another one for many turns.
  const Duration min_service = queue_class == kWakeClass ? kMinScheduledCost : kPriorWakeCost;
  queue.virtual_time += std::max(ticket->rank_, min_service) / std::ssize(queue.tenants);
  queue.tenants.erase(entry);
  if (!tickets.empty()) {
    queue.tenants.emplace(queue.virtual_time + tickets.front()->rank_, ticket->tenant_);
  }
  --queue.ticket_count;
  queue.total_cost -= ticket->expected_cost_;
  queue.last_pop_time = now;
  return ticket;
}

void AdmissionController::Dispatch(TimePoint now) {
  StartWakes(now);
  UpdateWakeBacklog();
  while (Ticket* const ticket = PopRunnableTicket(now)) {
    // One tenant's backlog must not cost the wakes of others their duplicates.
    if (!ticket->is_scan_ && now - ticket->state_start_time_ > kTargetDelay) {
      // The wakes of a surge arrive together, so they wait for each other also on idle CPUs.
      const bool is_backlog = load_monitor_.GetBottleneck() != Bottleneck::kLink ||
                              now - ticket->state_start_time_ > kMaxFullLinkReservedTime;
      load_monitor_.ReportLoad(ticket->is_wake_ && is_backlog ? LoadState::kSaturated
                                                              : LoadState::kBusy);
    }
    StartRunning(*ticket, now);
  }
  if (GetWaitingCount() != 0 && !std::exchange(is_timer_started_, true)) {
    runtime_.StartTimer(kDispatchInterval, [this] { HandleTimer(); });
  }
}

void AdmissionController::StartWakes(TimePoint now) {
  // In a lasting backlog, finished wakes set the rate, so that no estimate limits the throughput.
  const bool is_paced = now - queues_[kWakeClass].backlog_start_time < kMaxReservedTime;
  while (queues_[kWakeClass].ticket_count != 0) {
    if ((is_paced && wake_finish_time_ > now + kUnpacedWakeTime) ||
        wake_count_ >= options_.max_wake_count ||
        DivideAmongCpus(reserved_cost_) >= kMaxReservedTime ||
        load_monitor_.GetState() == LoadState::kThrottled) {
      if (DivideAmongCpus(queues_[kWakeClass].total_cost) > kMinScanCost) {
        load_monitor_.ReportLoad(LoadState::kSaturated);
      }
      return;
    }
    Ticket& wake = *PopTicket(kWakeClass, SIZE_MAX, now);
    wake_finish_time_ = std::clamp(wake_finish_time_, now, now + kUnpacedWakeTime) +
                        DivideAmongCpus(wake.expected_cost_);
    wake.reserved_cost_ = wake.expected_cost_;
    reserved_cost_ += wake.expected_cost_;
    ++wake_count_;
    const Duration reserved_time = DivideAmongCpus(reserved_cost_);
    UpdateMeanCost(mean_reserved_time_, reserved_time, 2 * kCostWindowCount);
    sustained_reserved_time_ +=
        (reserved_time - sustained_reserved_time_) / kSustainedLoadWindowCount;
    const Bottleneck bottleneck = load_monitor_.GetBottleneck();
    const bool is_saturation_continued =
        bottleneck == Bottleneck::kCpu &&
        std::min(reserved_time, sustained_reserved_time_) > kContinuedSaturationReservedTime;
    if (is_saturation_continued ||
        reserved_time >
            (bottleneck == Bottleneck::kLink ? kMaxFullLinkReservedTime : kSaturatedReservedTime)) {
      load_monitor_.ReportLoad(LoadState::kSaturated);
    } else if (std::min(reserved_time, mean_reserved_time_) > kBusyReservedTime) {
      load_monitor_.ReportLoad(LoadState::kBusy);
    }
    PushTicket(wake, kShortClass, now);
  }
}

AdmissionController::Ticket* AdmissionController::PopRunnableTicket(TimePoint now) {
  // The extra slot keeps every CPU busy while a slot passes from one thread to the next.
  const size_t min_slot_count = options_.cpu_count + 1;
  const size_t slot_count =
      min_slot_count * (mean_cost_ < kMinScheduledCost ? kUnscheduledSlotFactor : 1);
  if (slot_holders_.size() - scan_slot_count_ >= slot_count) return nullptr;
  // The share of scans grows with their tenants, or they would accumulate throughout an overload.
  const ClassQueue& scans = queues_[kScanClass];
  const bool are_scans_starved =
      scan_slot_count_ == 0 && !scans.tenants.empty() &&
      now - scans.last_pop_time >
          std::min(kTargetDelay, kMaxReservedTime / std::ssize(scans.tenants));
  Ticket* ticket = are_scans_starved ? PopTicket(kScanClass, min_slot_count, now) : nullptr;
  if (ticket == nullptr) {
    ticket = PopTicket(kShortClass, std::max(min_slot_count, slot_count / 2), now);
  }
  if (ticket != nullptr) return ticket;
  if (slot_holders_.size() < options_.cpu_count) return PopTicket(kScanClass, min_slot_count, now);
  // While one tenant occupies several CPUs, a tenant that runs nothing need not wait for it.
  return running_tenant_count_ < options_.cpu_count ? PopTicket(kScanClass, 0, now) : nullptr;
}

void AdmissionController::StartRunning(Ticket& ticket, TimePoint now) {
  ticket.is_running_ = true;
  ticket.state_start_time_ = now;
  ticket.slot_ = slot_holders_.insert(slot_holders_.end(), &ticket);
  std::list<TimePoint>& start_times = ticket.tenant_->slice_start_times;
  ticket.slice_ = start_times.insert(start_times.end(), now);
  scan_slot_count_ += ticket.is_scan_;
  running_tenant_count_ += ticket.tenant_->running_count++ == 0;
  SetRunningCount(running_count_ + 1);
  if (ticket.slot_granted_) ticket.slot_granted_->NotifyAll();
}

void AdmissionController::StopRunning(Ticket& ticket) {
  if (!std::exchange(ticket.is_running_, false)) return;
  ReleaseSlot(ticket);
  ticket.tenant_->slice_start_times.erase(ticket.slice_);
  running_tenant_count_ -= --ticket.tenant_->running_count == 0;
  SetRunningCount(running_count_ - 1);
}

void AdmissionController::SetRunningCount(size_t running_count) {
  running_count_ = running_count;
  idle_cpu_count.store(options_.cpu_count - std::min(running_count, options_.cpu_count),
                       std::memory_order_relaxed);
}

void AdmissionController::ReleaseSlot(Ticket& ticket) {
  if (!ticket.slot_) return;
  slot_holders_.erase(*ticket.slot_);
  ticket.slot_.reset();
  scan_slot_count_ -= ticket.is_scan_;
}

void AdmissionController::ReleaseReservation(Ticket& ticket) {
  if (!ticket.reserved_cost_) return;
  reserved_cost_ -= *ticket.reserved_cost_;
  ticket.reserved_cost_.reset();
  --wake_count_;
}

void AdmissionController::UpdateWakeBacklog() {
  const auto wake_count = static_cast<double>(wake_count_ + queues_[kWakeClass].ticket_count + 1);
  const auto cost =
      std::chrono::duration_cast<Duration>(wake_cost_history_.mean * wake_count * wake_slowdown_);
  wake_backlog_.store(DivideAmongCpus(cost), std::memory_order_relaxed);
}

void AdmissionController::HandleTimer() {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  while (!slot_holders_.empty() && now - slot_holders_.front()->state_start_time_ > kTargetDelay) {
    ReleaseSlot(*slot_holders_.front());
  }
  is_timer_started_ = false;
  Dispatch(now);
  timer_ended_->NotifyAll();
}

}  // namespace coldpage
