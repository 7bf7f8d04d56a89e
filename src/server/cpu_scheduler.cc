#include "server/cpu_scheduler.h"

#include <algorithm>
#include <atomic>

namespace coldpage {
namespace {

using std::chrono::milliseconds;

// The time that a request counts for in the estimate of the queueing delay, at most.
constexpr Duration kMaxCpuTimeSample = milliseconds(20);
// A wait for a slot costs a context switch, about 30 µs on a virtual machine. And once a queue has
// formed, every arrival joins it (journal/http-threading.md).
constexpr Duration kShortRequestCpuTime = std::chrono::microseconds(200);
// Multiplies the slots while the mean CPU time is below kShortRequestCpuTime.
constexpr size_t kShortRequestSlotFactor = 64;
// With this many short requests under way for each slot, long-running ones use only one CPU, and
// only while no other request does. The replies of the short ones need CPU time that holds no slot.
constexpr size_t kBurstRequestsPerSlot = 4;
// Long-running requests get at least one slice in this time.
constexpr Duration kMaxStarvationTime = milliseconds(20);
// Some SQLite instructions, such as an integrity check, never call the progress handler.
constexpr Duration kMaxSliceTime = milliseconds(20);
// A burst may queue for long. A backlog that persists is overload, and its queue is kept short.
constexpr Duration kMaxBurstDelay = milliseconds(1500);
constexpr Duration kMaxBacklogDuration = milliseconds(2000);
constexpr Duration kMaxSustainedDelay = milliseconds(200);
constexpr int kMeanWindowCount = 32;

thread_local CpuScheduler::Ticket* current_ticket = nullptr;
std::atomic<size_t> idle_cpu_count = 0;

}  // namespace

CpuScheduler::Ticket* CpuScheduler::Ticket::FindCurrent() { return current_ticket; }

Status CpuScheduler::Ticket::Admit(const std::string& tenant_name, bool can_be_refused) {
  MutexLock lock(scheduler_.mutex_);
  const TimePoint now = scheduler_.runtime_.GetTime();
  Tenant& tenant = scheduler_.tenants_[tenant_name];
  if (Status status = scheduler_.CheckAdmission(tenant, now); !status.ok() && can_be_refused) {
    if (tenant.request_count == 0) scheduler_.tenants_.erase(tenant_name);
    return status;
  }
  if (tenant.request_count++ == 0) tenant.name = tenant_name;
  ++scheduler_.request_count_;
  tenant_ = &tenant;
  current_ticket = this;
  if (scheduler_.queues_[kNewQueue].ticket_count == 0) scheduler_.backlog_start_time_ = now;
  WaitForSlot(lock, kNewQueue);
  return {};
}

CpuScheduler::Ticket::~Ticket() {
  if (tenant_ == nullptr) return;
  current_ticket = nullptr;
  const MutexLock lock(scheduler_.mutex_);
  scheduler_.StopRunning(*this);
  if (cpu_time_) {
    scheduler_.mean_cpu_time_ +=
        (std::min(*cpu_time_, kMaxCpuTimeSample) - scheduler_.mean_cpu_time_) / kMeanWindowCount;
  }
  --scheduler_.request_count_;
  scheduler_.long_running_count_ -= is_long_running_;
  if (--tenant_->request_count == 0) {
    scheduler_.tenants_.erase(scheduler_.tenants_.find(tenant_->name));
  }
  scheduler_.GrantSlots(scheduler_.runtime_.GetTime());
}

void CpuScheduler::Ticket::WaitForSlot(std::unique_lock<std::mutex>& lock, size_t queue_index) {
  Queue& queue = scheduler_.queues_[queue_index];
  if (tenant_->waiting_tickets[queue_index].empty()) queue.tenants.push_back(tenant_);
  tenant_->waiting_tickets[queue_index].push_back(this);
  ++queue.ticket_count;
  scheduler_.GrantSlots(scheduler_.runtime_.GetTime());
  if (is_running_) return;
  if (!slot_granted_) slot_granted_ = scheduler_.runtime_.CreateCondition();
  slot_granted_->WaitUntil(lock, kNoDeadline, [this] { return is_running_; });
}

void CpuScheduler::Ticket::Yield() {
  MutexLock lock(scheduler_.mutex_);
  scheduler_.StopRunning(*this);
  scheduler_.long_running_count_ += !std::exchange(is_long_running_, true);
  WaitForSlot(lock, kLongRunningQueue);
}

void CpuScheduler::Ticket::Suspend() {
  const MutexLock lock(scheduler_.mutex_);
  scheduler_.StopRunning(*this);
  scheduler_.GrantSlots(scheduler_.runtime_.GetTime());
}

void CpuScheduler::Ticket::Resume() {
  const MutexLock lock(scheduler_.mutex_);
  scheduler_.StartRunning(*this, scheduler_.runtime_.GetTime());
}

CpuScheduler::CpuScheduler(Runtime& runtime, CpuSchedulerOptions options)
    : runtime_(runtime), options_(options) {}

CpuScheduler::~CpuScheduler() {
  MutexLock lock(mutex_);
  timer_ended_->WaitUntil(lock, kNoDeadline,
                          [this]() REQUIRES(mutex_) { return !is_timer_started_; });
}

size_t CpuScheduler::GetIdleCpuCount() { return idle_cpu_count.load(std::memory_order_relaxed); }

CpuSchedulerStats CpuScheduler::GetStats() const {
  const MutexLock lock(mutex_);
  return {request_count_, GetWaitingCount()};
}

bool CpuScheduler::HasRequests(const std::string& tenant_name) const {
  const MutexLock lock(mutex_);
  return tenants_.contains(tenant_name);
}

Status CpuScheduler::CheckAdmission(const Tenant& tenant, TimePoint now) const {
  if (tenant.request_count >= options_.max_request_count / 2) {
    return MakeError(StatusCode::kOverloaded, "the database has {} running requests",
                     tenant.request_count);
  }
  if (request_count_ >= options_.max_request_count) {
    return MakeError(StatusCode::kOverloaded, "the node has {} running requests", request_count_);
  }
  // Under round robin, each waiting tenant gets one turn for each waiting request of this tenant.
  const Queue& queue = queues_[kNewQueue];
  const size_t preceding_count = std::min(
      queue.ticket_count, (tenant.waiting_tickets[kNewQueue].size() + 1) * queue.tenants.size());
  const Duration delay = mean_cpu_time_ * static_cast<int64_t>(preceding_count / GetCpuCount());
  const bool is_sustained = now - backlog_start_time_ > kMaxBacklogDuration;
  if (delay <= (is_sustained ? kMaxSustainedDelay : kMaxBurstDelay)) return {};
  return MakeError(StatusCode::kOverloaded, "the request would wait {:.0f} ms for a CPU",
                   ToMilliseconds(delay));
}

size_t CpuScheduler::GetSlotCount() const {
  const bool are_requests_short = mean_cpu_time_ < kShortRequestCpuTime;
  return options_.slot_count * (are_requests_short ? kShortRequestSlotFactor : 1);
}

void CpuScheduler::StartRunning(Ticket& ticket, TimePoint now) {
  ticket.is_running_ = ticket.holds_slot_ = true;
  ticket.slice_start_time_ = now;
  ticket.slot_ = slot_holders_.insert(slot_holders_.end(), &ticket);
  long_running_holder_count_ += ticket.is_long_running_;
  running_tenant_count_ += ticket.tenant_->running_count++ == 0;
  SetRunningCount(running_count_ + 1);
}

void CpuScheduler::SetRunningCount(size_t running_count) {
  running_count_ = running_count;
  idle_cpu_count.store(GetCpuCount() - std::min(running_count, GetCpuCount()),
                       std::memory_order_relaxed);
}

void CpuScheduler::ReleaseSlot(Ticket& ticket) {
  if (!std::exchange(ticket.holds_slot_, false)) return;
  slot_holders_.erase(ticket.slot_);
  long_running_holder_count_ -= ticket.is_long_running_;
}

void CpuScheduler::StopRunning(Ticket& ticket) {
  ReleaseSlot(ticket);
  ticket.is_running_ = false;
  running_tenant_count_ -= --ticket.tenant_->running_count == 0;
  SetRunningCount(running_count_ - 1);
}

bool CpuScheduler::GrantSlot(size_t queue_index, size_t max_running_count, TimePoint now) {
  Queue& queue = queues_[queue_index];
  // Requests that lost their slot still count here, so one tenant cannot accumulate them.
  const auto position = std::find_if(
      queue.tenants.begin(), queue.tenants.end(),
      [&](const Tenant* tenant) { return tenant->running_count <= max_running_count; });
  if (position == queue.tenants.end()) return false;
  std::list<Ticket*>& tickets = (*position)->waiting_tickets[queue_index];
  Ticket& ticket = *tickets.front();
  tickets.pop_front();
  if (tickets.empty()) {
    queue.tenants.erase(position);
  } else {
    queue.tenants.splice(queue.tenants.end(), queue.tenants, position);
  }
  --queue.ticket_count;
  queue.last_grant_time = now;
  StartRunning(ticket, now);
  if (ticket.slot_granted_) ticket.slot_granted_->NotifyAll();
  return true;
}

void CpuScheduler::GrantSlots(TimePoint now) {
  // Long-running requests that resume together must not delay new ones.
  while (slot_holders_.size() - long_running_holder_count_ < GetSlotCount() &&
         GetWaitingCount() != 0) {
    const bool is_starved = long_running_holder_count_ < GetCpuCount() &&
                            now - queues_[kLongRunningQueue].last_grant_time > kMaxStarvationTime;
    if (is_starved && GrantSlot(kLongRunningQueue, options_.slot_count, now)) continue;
    if (GrantSlot(kNewQueue, std::max(options_.slot_count, GetSlotCount() / 2), now)) continue;
    const bool is_burst =
        request_count_ - long_running_count_ > kBurstRequestsPerSlot * options_.slot_count;
    const size_t usable_slot_count = is_burst ? 1 : GetCpuCount();
    // While one tenant occupies several CPUs, a tenant that runs nothing need not wait for it.
    const bool has_free_cpu = slot_holders_.size() < usable_slot_count;
    if (!has_free_cpu && running_tenant_count_ >= usable_slot_count) break;
    if (!GrantSlot(kLongRunningQueue, has_free_cpu ? options_.slot_count : 0, now)) break;
  }
  if (GetWaitingCount() != 0 && !std::exchange(is_timer_started_, true)) {
    runtime_.StartTimer(kMaxSliceTime / 2, [this] { ReclaimStalledSlots(); });
  }
}

void CpuScheduler::ReclaimStalledSlots() {
  const MutexLock lock(mutex_);
  const TimePoint now = runtime_.GetTime();
  while (!slot_holders_.empty() && now - slot_holders_.front()->slice_start_time_ > kMaxSliceTime) {
    ReleaseSlot(*slot_holders_.front());
  }
  is_timer_started_ = false;
  GrantSlots(now);
  timer_ended_->NotifyAll();
}

}  // namespace coldpage
