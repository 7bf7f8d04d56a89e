#include "store/file_store.h"

#include <map>
#include <utility>

#include "store/object_directory.h"

namespace coldpage {
namespace {

constexpr size_t kMaxWorkerCount = 64;

// Runs the blocking operations of an ObjectDirectory on a bounded number of tasks.
class FileStore final : public ObjectStore {
 public:
  explicit FileStore(const std::string& directory) : directory_(directory) {}

  ~FileStore() override {
    MutexLock lock(mutex_);
    while (!queue_.empty()) CancelQueuedRequest(queue_.begin()->first);
    is_closing_ = true;
    state_changed_->NotifyAll();
    state_changed_->WaitUntil(lock, kNoDeadline,
                              [&]() REQUIRES(mutex_) { return worker_count_ == 0; });
  }

  StoreRequestId Submit(StoreRequest request, StoreCallback callback) override {
    const MutexLock lock(mutex_);
    queue_.emplace(next_request_id_, QueuedRequest{std::move(request), std::move(callback)});
    if (std::exchange(is_first_worker_idle_, false)) {
      state_changed_->NotifyAll();
    } else if (worker_count_ == 0) {
      ++worker_count_;
      GetSystemRuntime().Spawn([this] { RunWorker(/*is_first=*/true); });
    } else if (worker_count_ < kMaxWorkerCount &&
               GetSystemRuntime().TrySpawn([this] { RunWorker(/*is_first=*/false); })) {
      ++worker_count_;
    }
    return next_request_id_++;
  }

  void Cancel(StoreRequestId request_id) override {
    const MutexLock lock(mutex_);
    CancelQueuedRequest(request_id);
  }

 private:
  struct QueuedRequest {
    StoreRequest request;
    StoreCallback callback;
  };

  void CancelQueuedRequest(StoreRequestId request_id) REQUIRES(mutex_) {
    auto entry = queue_.extract(request_id);
    if (!entry) return;
    GetSystemRuntime().StartTimer({}, [callback = std::move(entry.mapped().callback)] {
      callback(Status(StatusCode::kCancelled, "the request was cancelled"));
    });
  }

  void RunRequest(QueuedRequest queued) const {
    Result<StoreResponse> result = directory_.ApplyRequest(queued.request);
    if (result.ok() && !result->is_not_modified && queued.request.on_headers) {
      queued.request.on_headers(result->body.size());
    }
    queued.callback(std::move(result));
  }

  // The first worker stays until destruction, so that a lease renewal never waits for a thread.
  void RunWorker(bool is_first) {
    MutexLock lock(mutex_);
    while (!queue_.empty() || (is_first && !is_closing_)) {
      if (queue_.empty()) {
        is_first_worker_idle_ = true;
        state_changed_->WaitOnce(lock);
        continue;
      }
      auto entry = queue_.extract(queue_.begin());
      lock.unlock();
      RunRequest(std::move(entry.mapped()));
      lock.lock();
    }
    if (--worker_count_ == 0) state_changed_->NotifyAll();
  }

  const ObjectDirectory directory_;
  Mutex mutex_;
  const std::unique_ptr<Condition> state_changed_ = GetSystemRuntime().CreateCondition();
  std::map<StoreRequestId, QueuedRequest> queue_ GUARDED_BY(mutex_);
  StoreRequestId next_request_id_ GUARDED_BY(mutex_) = 1;
  size_t worker_count_ GUARDED_BY(mutex_) = 0;
  bool is_first_worker_idle_ GUARDED_BY(mutex_) = false;
  bool is_closing_ GUARDED_BY(mutex_) = false;
};

}  // namespace

Result<std::shared_ptr<ObjectStore>> OpenFileStore(const std::string& directory) {
  std::error_code error;
  const auto type = std::filesystem::status(directory, error).type();
  if (type != std::filesystem::file_type::directory &&
      error != std::errc::no_such_file_or_directory) {
    return MakeError(StatusCode::kInvalidArgument, "cannot use {} as the store directory: {}",
                     directory, error ? error.message() : "it is not a directory");
  }
  return std::make_shared<FileStore>(directory);
}

}  // namespace coldpage
