#include "tests/simulator/store_connection.h"

namespace coldpage::simulator {
namespace {

// A connection that carries nothing is reset after this long.
constexpr Duration kConnectionTimeout = 10s;

bool IsWrite(const StoreRequest& request) {
  return request.method != StoreMethod::kGet && request.method != StoreMethod::kList;
}

std::string DescribeResult(const Result<StoreResponse>& result) {
  if (result.ok() && result->is_not_modified) return "NOT_MODIFIED";
  return std::string(GetStatusCodeName(result.status().code()));
}

}  // namespace

StoreRequestId StoreConnection::Submit(StoreRequest request, StoreCallback callback) {
  const auto call = std::make_shared<Call>(Call{++last_request_id_, std::move(request)});
  callbacks_.emplace(call->id, std::move(callback));
  const Delivery delivery = DrawDelivery(call->request);
  if (!is_disconnected_) {
    if (!delivery.fault_name.empty()) environment_.recorder.CountEvent(delivery.fault_name);
    environment_.recorder.LogEvent("  p{} #{} sends {} {} {}", process_, call->id,
                                   GetMethodName(call->request.method), call->request.key,
                                   delivery.fault_name);
  }
  if (delivery.apply_delay) ScheduleApply(call, *delivery.apply_delay, false);
  if (delivery.late_apply_delay) ScheduleApply(call, *delivery.late_apply_delay, true);
  environment_.scheduler.StartTimer(delivery.reply_delay, [this, call, delivery] {
    runtime_.StartTimer({}, [this, call, delivery] { SendReply(*call, delivery); });
  });
  if (IsWrite(call->request) && environment_.has_faults && !is_disconnected_ &&
      environment_.random.DrawChance(environment_.config.store_faults.process_fault)) {
    environment_.scheduler.StartTimer(
        environment_.random.DrawUniform(2 * environment_.config.store_latency),
        inject_process_fault_);
  }
  return call->id;
}

void StoreConnection::Cancel(StoreRequestId request_id) {
  auto entry = callbacks_.extract(request_id);
  if (!entry) return;
  runtime_.StartTimer({}, [callback = std::move(entry.mapped())] {
    callback(Status(StatusCode::kCancelled, "the request was cancelled"));
  });
}

bool StoreConnection::IsPartitioned(const StoreRequest& request) const {
  if (environment_.scheduler.GetTime() >= partition_.end_time) return false;
  switch (partition_.scope) {
    case PartitionScope::kLeaseWrites:
      return request.key.starts_with(kLeasePrefix) && request.method == StoreMethod::kPut;
    case PartitionScope::kLeaseRequests:
      return request.key.starts_with(kLeasePrefix);
    case PartitionScope::kManifestWrites:
      return IsWrite(request) && request.key.ends_with("/manifest");
    case PartitionScope::kAllRequests:
      break;
  }
  return true;
}

StoreConnection::Delivery StoreConnection::DrawDelivery(const StoreRequest& request) {
  // An error that is not retried ends the tasks of a crashed process soonest.
  if (is_disconnected_) return {.reply_delay = 1s, .error = StatusCode::kPermissionDenied};
  const Duration latency = environment_.config.store_latency;
  Delivery delivery{.apply_delay = environment_.random.DrawUniform(latency)};
  delivery.reply_delay = *delivery.apply_delay + environment_.random.DrawUniform(latency);
  if (!environment_.has_faults && !environment_.has_isolated_fault) return delivery;
  if (environment_.scheduler.GetTime() < environment_.slow_store_end_time) {
    const Duration delay = environment_.slow_store_delay;
    const Duration request_delay = environment_.random.DrawUniform(delay);
    delivery.apply_delay = request_delay + *delivery.apply_delay;
    delivery.reply_delay += delay + request_delay;
  }
  if (IsPartitioned(request)) {
    AddPartitionFault(delivery);
  } else if (environment_.has_faults) {
    AddStoreFault(delivery, IsWrite(request));
  }
  return delivery;
}

void StoreConnection::AddPartitionFault(Delivery& delivery) {
  delivery.fault_name = "fault: request in a store partition";
  if (partition_.kind == PartitionKind::kDelayRequests) {
    const Duration remaining_time = partition_.end_time - environment_.scheduler.GetTime();
    delivery.apply_delay = remaining_time + delivery.apply_delay.value_or(Duration());
    delivery.reply_delay += remaining_time;
    return;
  }
  if (partition_.kind == PartitionKind::kThrottleRequests) {
    delivery.error = StatusCode::kThrottled;
    delivery.apply_delay.reset();
    return;
  }
  delivery.error = StatusCode::kUnavailable;
  if (partition_.kind != PartitionKind::kDropReplies) delivery.apply_delay.reset();
  if (partition_.kind != PartitionKind::kResetConnections) {
    delivery.reply_delay = kConnectionTimeout;
  }
}

void StoreConnection::AddStoreFault(Delivery& delivery, bool is_write) {
  Random& random = environment_.random;
  const StoreFaultRates& rates = environment_.config.store_faults;
  const auto draw_delay = [&] {
    const Duration max_delay = environment_.config.max_fault_duration;
    return random.DrawChance(0.5)
               ? random.DrawUniform(max_delay)
               : random.DrawLogUniform(environment_.config.store_latency, max_delay);
  };
  if (random.DrawChance(rates.rejection)) {
    const bool is_throttled = random.DrawChance(0.5);
    delivery.fault_name = is_throttled ? "fault: 429 or 503" : "fault: 409 or 500";
    delivery.error = is_throttled ? StatusCode::kThrottled : StatusCode::kUnavailable;
    delivery.apply_delay.reset();
  } else if (random.DrawChance(rates.denial)) {
    delivery.fault_name = "fault: 403";
    delivery.error = StatusCode::kPermissionDenied;
    delivery.apply_delay.reset();
  } else if (random.DrawChance(rates.lost_reply)) {
    delivery.fault_name = "fault: lost reply";
    delivery.error = random.DrawOneOf({StatusCode::kUnavailable, StatusCode::kThrottled});
    if (random.DrawChance(0.5)) delivery.reply_delay += draw_delay();
  } else if (is_write && random.DrawChance(rates.late_write)) {
    delivery.fault_name = "fault: late write";
    delivery.error = random.DrawOneOf({StatusCode::kUnavailable, StatusCode::kThrottled});
    delivery.apply_delay.reset();
    delivery.late_apply_delay = delivery.reply_delay + draw_delay();
  } else if (is_write && random.DrawChance(rates.duplicate_write)) {
    // The client receives the reply to the second copy if that one is applied first.
    delivery.fault_name = "fault: duplicate write";
    delivery.late_apply_delay =
        random.DrawChance(0.3) ? Duration::zero() : delivery.reply_delay + draw_delay();
  } else if (random.DrawChance(rates.slow_request)) {
    delivery.fault_name = "fault: slow request";
    delivery.apply_delay = draw_delay();
    delivery.reply_delay += *delivery.apply_delay;
  } else if (random.DrawChance(rates.slow_reply)) {
    delivery.fault_name = "fault: slow reply";
    delivery.reply_delay += draw_delay();
  } else if (!is_write && random.DrawChance(rates.damaged_reply)) {
    delivery.fault_name = "fault: damaged reply";
    delivery.is_reply_damaged = true;
  }
}

void StoreConnection::ScheduleApply(const std::shared_ptr<Call>& call, Duration delay,
                                    bool is_late) {
  const bool is_write = IsWrite(call->request);
  if (is_write) {
    environment_.last_write_time =
        std::max(environment_.last_write_time, environment_.scheduler.GetTime() + delay);
  }
  environment_.scheduler.StartTimer(delay, [this, call, is_late, is_write] {
    const StoreRequest& request = call->request;
    Result<StoreResponse> result = environment_.bucket.ApplyRequest(request);
    if (environment_.recorder.IsTracing()) {
      environment_.recorder.LogEvent("  p{} #{} applies {} {}: {}", process_, call->id,
                                     GetMethodName(request.method), request.key,
                                     DescribeResult(result));
    }
    if (is_write && result.ok()) {
      environment_.checker.CheckWrite(process_, request, environment_.runtime.GetWallTime());
      if (is_late && !request.if_match.empty()) {
        environment_.recorder.CountEvent("path: late conditional write applied");
      }
    }
    if (!is_late) call->result = std::move(result);
  });
}

void StoreConnection::SendReply(Call& call, const Delivery& delivery) {
  const auto entry = callbacks_.extract(call.id);
  if (!entry) return;
  Result<StoreResponse> result = std::move(call.result);
  if (delivery.error != StatusCode::kOk) result = Status(delivery.error, "injected fault");
  if (delivery.is_reply_damaged && result.ok() && !result->body.empty()) {
    std::string body(result->body.view());
    body[environment_.random.DrawIndex(body.size())] ^= 1 << environment_.random.DrawIndex(8);
    result->body = Bytes(std::move(body));
  }
  if (environment_.recorder.IsTracing() && !is_disconnected_) {
    environment_.recorder.LogEvent("  p{} #{} receives {}", process_, call.id,
                                   DescribeResult(result));
  }
  if (result.ok() && !result->is_not_modified && call.request.on_headers) {
    call.request.on_headers(result->body.size());
  }
  entry.mapped()(std::move(result));
}

}  // namespace coldpage::simulator
