#include "tests/support/memory_store.h"

#include <atomic>
#include <map>

#include "store/object_semantics.h"

namespace coldpage {

class MemoryStore::Bucket {
 public:
  // Reports the time as a Date header does, in whole seconds.
  Result<StoreResponse> ApplyRequest(const StoreRequest& request, WallTime now) {
    Result<StoreResponse> response = ApplyMethod(request, now);
    if (response.ok()) response->store_time = {std::chrono::floor<std::chrono::seconds>(now)};
    return response;
  }

  Result<StoreResponse> ApplyMethod(const StoreRequest& request, WallTime now) {
    RETURN_IF_ERROR(ValidateRequest(request));
    const MutexLock lock(mutex_);
    switch (request.method) {
      case StoreMethod::kGet:
        return GetObject(request);
      case StoreMethod::kPut:
        return PutObject(request, request.body, now);
      case StoreMethod::kCopy: {
        ASSIGN_OR_RETURN(const StoreResponse source, GetObject({.key = request.source_key}));
        return PutObject(request, source.body, now);
      }
      case StoreMethod::kDelete:
        objects_.erase(request.key);
        break;
      case StoreMethod::kList:
        return ListObjects(request);
    }
    return StoreResponse{};
  }

  std::optional<Bytes> FindBody(const std::string& key) {
    const MutexLock lock(mutex_);
    const auto entry = objects_.find(key);
    return entry == objects_.end() ? std::nullopt : std::optional(entry->second.body);
  }

  std::vector<std::string> ListKeys(const std::string& prefix) {
    const MutexLock lock(mutex_);
    std::vector<std::string> keys;
    for (auto entry = objects_.lower_bound(prefix);
         entry != objects_.end() && entry->first.starts_with(prefix); ++entry) {
      keys.push_back(entry->first);
    }
    return keys;
  }

 private:
  struct Object {
    Bytes body;
    std::string etag;
    WallTime last_modified;
  };

  Result<StoreResponse> GetObject(const StoreRequest& request) const REQUIRES(mutex_) {
    const auto entry = objects_.find(request.key);
    if (entry == objects_.end()) {
      return MakeError(StatusCode::kNotFound, "the object {} does not exist", request.key);
    }
    const Object& object = entry->second;
    if (request.if_none_match == object.etag) {
      return StoreResponse{.etag = object.etag, .is_not_modified = true};
    }
    ASSIGN_OR_RETURN(const ByteRange range, ResolveRange(request, object.body.size()));
    return StoreResponse{.body = object.body.Slice(range.offset, range.length),
                         .etag = object.etag,
                         .object_size = object.body.size(),
                         .last_modified = object.last_modified};
  }

  Result<StoreResponse> PutObject(const StoreRequest& request, const Bytes& body, WallTime now)
      REQUIRES(mutex_) {
    const auto entry = objects_.find(request.key);
    RETURN_IF_ERROR(
        CheckWriteConditions(request, entry == objects_.end() ? "" : entry->second.etag));
    StoreResponse response{.etag = ComputeEtag(body.view())};
    objects_[request.key] = {body, response.etag, now};
    return response;
  }

  StoreResponse ListObjects(const StoreRequest& request) const REQUIRES(mutex_) {
    ListPageBuilder builder(request);
    for (;;) {
      const auto entry = objects_.lower_bound(builder.GetLowerBound());
      if (entry == objects_.end() || !entry->first.starts_with(request.key)) break;
      const Object& object = entry->second;
      if (!builder.AddObject({entry->first, object.etag, object.body.size(), object.last_modified}))
        break;
    }
    return builder.TakePage();
  }

  Mutex mutex_;
  std::map<std::string, Object> objects_ GUARDED_BY(mutex_);
};

// Timers keep the client alive, so that late writes outlast the MemoryStore that sent them.
class MemoryStore::Client : public std::enable_shared_from_this<Client> {
 public:
  Client(Runtime& runtime, std::shared_ptr<Bucket> bucket)
      : runtime(runtime), bucket_(std::move(bucket)) {}

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) {
    const auto call = std::make_shared<Call>(Call{.request = std::move(request)});
    {
      const MutexLock lock(hook_mutex);
      const Duration delay = get_delay ? get_delay(call->request) : Duration::zero();
      if (fault_hook) call->fault = fault_hook(call->request);
      call->fault.apply_delay += delay / 2;
      call->fault.reply_delay += delay - delay / 2;
    }
    COLDPAGE_CHECK(call->fault.should_apply || call->fault.error != StatusCode::kOk);
    const MutexLock lock(mutex);
    CountRequest(call->request);
    call->id = next_request_id_++;
    callbacks.emplace(call->id, std::move(callback));
    ScheduleStep(&Client::ApplyCall, call, call->fault.apply_delay,
                 call->fault.hold == StoreFault::Hold::kBeforeApply);
    return call->id;
  }

  void Cancel(StoreRequestId request_id) {
    const MutexLock lock(mutex);
    auto entry = callbacks.extract(request_id);
    if (!entry) return;
    runtime.StartTimer(Duration::zero(), [callback = std::move(entry.mapped())] {
      callback(Status(StatusCode::kCancelled, "the request was cancelled"));
    });
  }

  Runtime& runtime;

  std::atomic<bool> has_delay = false;

  Mutex hook_mutex;
  DelayFunction get_delay GUARDED_BY(hook_mutex);
  FaultHook fault_hook GUARDED_BY(hook_mutex);

  Mutex mutex;
  const std::unique_ptr<Condition> request_held = runtime.CreateCondition();
  std::vector<std::pair<Duration, Task>> held_steps GUARDED_BY(mutex);
  std::map<StoreRequestId, StoreCallback> callbacks GUARDED_BY(mutex);
  StoreCounters counters GUARDED_BY(mutex);
  std::vector<LoggedRequest> request_log GUARDED_BY(mutex);

 private:
  struct Call {
    StoreRequestId id = 0;
    StoreRequest request;
    StoreFault fault;
    Result<StoreResponse> result = StoreResponse{};
  };
  using Step = void (Client::*)(const std::shared_ptr<Call>&);

  void CountRequest(const StoreRequest& request) REQUIRES(mutex) {
    uint64_t* const method_counts[] = {&counters.get_count, &counters.put_count,
                                       &counters.copy_count, &counters.delete_count,
                                       &counters.list_count};
    ++*method_counts[static_cast<size_t>(request.method)];
    ++counters.request_count;
    counters.put_bytes += request.body.size();
    if (request_log.size() == kMaxLoggedRequestCount) return;
    request_log.push_back({request.method, request.key, request.range, request.if_match,
                           request.if_none_match, request.body.size(), runtime.GetTime()});
  }

  void ScheduleStep(Step step, const std::shared_ptr<Call>& call, Duration delay, bool is_held)
      REQUIRES(mutex) {
    Task task = [self = shared_from_this(), step, call] { ((*self).*step)(call); };
    if (is_held) {
      held_steps.emplace_back(delay, std::move(task));
      request_held->NotifyAll();
    } else {
      runtime.StartTimer(delay, std::move(task));
    }
  }

  void ApplyCall(const std::shared_ptr<Call>& call) {
    const StoreFault& fault = call->fault;
    if (fault.should_apply) ApplyToBucket(call);
    if (fault.error != StatusCode::kOk) {
      call->result = MakeError(fault.error, "{} {}: injected fault",
                               GetMethodName(call->request.method), call->request.key);
    } else if (fault.damaged_offset && call->result.ok() && !call->result->body.empty()) {
      std::string body(call->result->body.view());
      body[*fault.damaged_offset % body.size()] ^= '\xff';
      call->result->body = Bytes(std::move(body));
    }
    const MutexLock lock(mutex);
    ScheduleStep(&Client::ReplyToCall, call, fault.reply_delay,
                 fault.hold == StoreFault::Hold::kBeforeReply);
  }

  void ApplyToBucket(const std::shared_ptr<Call>& call) {
    call->result = bucket_->ApplyRequest(call->request, runtime.GetWallTime());
    // In real time, a writer's requests would depend on the fraction of the second, which decides
    // whether it calibrates its clock.
    if (call->result.ok() && &runtime == &GetSystemRuntime()) call->result->store_time.reset();
  }

  void ReplyToCall(const std::shared_ptr<Call>& call) {
    Result<StoreResponse> result = std::move(call->result);
    MutexLock lock(mutex);
    if (call->fault.late_apply_delay) {
      ScheduleStep(&Client::ApplyToBucket, call, *call->fault.late_apply_delay, false);
    }
    const auto entry = callbacks.extract(call->id);
    if (!entry) return;
    if (result.ok()) counters.get_bytes += result->body.size();
    lock.unlock();
    if (result.ok() && !result->is_not_modified && call->request.on_headers) {
      call->request.on_headers(result->body.size());
    }
    entry.mapped()(std::move(result));
  }

  const std::shared_ptr<Bucket> bucket_;
  StoreRequestId next_request_id_ = 1;
};

MemoryStore::MemoryStore(Runtime& runtime) : MemoryStore(runtime, std::make_shared<Bucket>()) {}

MemoryStore::MemoryStore(Runtime& runtime, std::shared_ptr<Bucket> bucket)
    : bucket_(std::move(bucket)), client_(std::make_shared<Client>(runtime, bucket_)) {}

MemoryStore::~MemoryStore() {
  MutexLock lock(client_->mutex);
  client_->held_steps.clear();
  while (!client_->callbacks.empty()) {
    const StoreRequestId request_id = client_->callbacks.begin()->first;
    lock.unlock();
    client_->Cancel(request_id);
    lock.lock();
  }
}

std::shared_ptr<MemoryStore> MemoryStore::CreateClient(Runtime& runtime) const {
  return std::shared_ptr<MemoryStore>(new MemoryStore(runtime, bucket_));
}

StoreRequestId MemoryStore::Submit(StoreRequest request, StoreCallback callback) {
  return client_->Submit(std::move(request), std::move(callback));
}

void MemoryStore::Cancel(StoreRequestId request_id) { client_->Cancel(request_id); }

StoreTraits MemoryStore::GetTraits() const { return {.is_remote = client_->has_delay}; }

void MemoryStore::SetDelay(Duration delay) {
  SetDelayFunction([delay](const StoreRequest&) { return delay; });
}

void MemoryStore::SetDelayFunction(DelayFunction get_delay) {
  const MutexLock lock(client_->hook_mutex);
  client_->has_delay = get_delay != nullptr;
  client_->get_delay = std::move(get_delay);
}

void MemoryStore::SetFaultHook(FaultHook hook) {
  const MutexLock lock(client_->hook_mutex);
  client_->fault_hook = std::move(hook);
}

bool MemoryStore::WaitForHeldRequests(size_t request_count, Duration timeout) {
  MutexLock lock(client_->mutex);
  return client_->request_held->WaitUntil(
      lock, client_->runtime.GetTime() + timeout,
      [&]() REQUIRES(client_->mutex) { return client_->held_steps.size() >= request_count; });
}

void MemoryStore::ReleaseHeldRequests() {
  const MutexLock lock(client_->mutex);
  for (auto& [delay, task] : client_->held_steps) {
    client_->runtime.StartTimer(delay, std::move(task));
  }
  client_->held_steps.clear();
}

StoreCounters MemoryStore::GetCounters() const {
  const MutexLock lock(client_->mutex);
  return client_->counters;
}

std::vector<LoggedRequest> MemoryStore::GetRequestLog() const {
  const MutexLock lock(client_->mutex);
  return client_->request_log;
}

void MemoryStore::ResetCounters() {
  const MutexLock lock(client_->mutex);
  client_->counters = {};
  client_->request_log.clear();
}

Result<StoreResponse> MemoryStore::ApplyRequest(const StoreRequest& request) {
  return bucket_->ApplyRequest(request, client_->runtime.GetWallTime());
}

std::optional<Bytes> MemoryStore::GetObject(const std::string& key) const {
  return bucket_->FindBody(key);
}

void MemoryStore::PutObject(const std::string& key, std::string body) {
  COLDPAGE_CHECK(
      ApplyRequest({.method = StoreMethod::kPut, .key = key, .body = Bytes(std::move(body))}).ok());
}

void MemoryStore::DeleteObject(const std::string& key) {
  COLDPAGE_CHECK(ApplyRequest({.method = StoreMethod::kDelete, .key = key}).ok());
}

std::vector<std::string> MemoryStore::ListKeys(const std::string& prefix) const {
  return bucket_->ListKeys(prefix);
}

}  // namespace coldpage
