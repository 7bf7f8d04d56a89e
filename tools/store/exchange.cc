// The steps of an exchange, in order:
//  1. The connection's handshake time ends, and the request body takes its transfer time.
//  2. The delay starts. A worker checks the signature and stores the body.
//  3. At a random moment within the delay, the request takes effect, also if it was cancelled.
//  4. The delay ends and the headers are sent.
//  5. Each slice of the body is sent at the end of its transfer time.

#include "tools/store/exchange.h"

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "tools/store/control_api.h"
#include "tools/store/s3_xml.h"
#include "util/bytes.h"

namespace coldpage::rig {
namespace {

namespace asio = boost::asio;

constexpr uint64_t kPacedSliceBytes = 64 * kKiB;
constexpr uint64_t kUnpacedSliceBytes = 256 * kKiB;
// A body up to this size is sent in one write with its headers.
constexpr uint64_t kMaxCoalescedBytes = 16 * kKiB;
// A transfer that a late timer or a slow reader delayed catches up by at most this much.
constexpr std::chrono::milliseconds kMaxPacingLag(5);

class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(RigState& state, asio::thread_pool& workers, std::shared_ptr<HttpConnection> connection,
           ReceivedRequest received)
      : state_(state),
        workers_(workers),
        connection_(std::move(connection)),
        received_(std::move(received)) {}

  ~Exchange() {
    if (!state_.request_log || IsControlRequest(request_)) return;
    state_.request_log->AddRequest(request_, timing_.first_byte_time ? response_.status : 0,
                                   sent_bytes_, timing_);
  }

  void Start() {
    if (IsControlRequest(request_)) {
      return RunOnWorker(&Exchange::ExecuteControl, &Exchange::SendReply);
    }
    profile_ = state_.GetProfile();
    faults_ = state_.faults.PlanFaults(request_, received_.arrival_time);
    if (faults_.blackhole_rule_id != 0) return WaitInBlackhole();
    schedule_time_ = std::max(received_.arrival_time,
                              received_.accept_time + FromMilliseconds(profile_.handshake_ms));
    remaining_bytes_ = profile_.IsRateLimited() ? request_.body.size() : 0;
    if (remaining_bytes_ == 0) return StartDelay();
    RunAt(schedule_time_, &Exchange::PaceUpload);
  }

 private:
  using Step = void (Exchange::*)();

  void RunAt(TimePoint time, Step step) {
    if (time <= GetSteadyTime()) return (this->*step)();
    timer_.expires_at(time);
    timer_.async_wait([self = shared_from_this(), step, time](const auto&) {
      self->timing_.event_loop_wait += GetSteadyTime() - time;
      (*self.*step)();
    });
  }

  static void PostStep(std::shared_ptr<Exchange> self, Step step) {
    const auto executor = self->timer_.get_executor();
    asio::post(executor, [self = std::move(self), step, post_time = GetSteadyTime()] {
      self->timing_.event_loop_wait += GetSteadyTime() - post_time;
      (*self.*step)();
    });
  }

  void RunOnWorker(Step blocking_step, Step next_step) {
    asio::post(workers_, [self = shared_from_this(), blocking_step, next_step,
                          post_time = GetSteadyTime()]() mutable {
      const TimePoint start_time = GetSteadyTime();
      self->timing_.worker_wait += start_time - post_time;
      (*self.*blocking_step)();
      self->timing_.storage_wait += GetSteadyTime() - start_time;
      PostStep(std::move(self), next_step);
    });
  }

  void ExecuteControl() { response_ = ExecuteControlRequest(state_, request_); }

  void WaitInBlackhole() {
    if (!connection_->IsOpen() || !state_.faults.HasRule(faults_.blackhole_rule_id)) {
      return connection_->Close();
    }
    RunAt(GetSteadyTime() + kBlackholePollInterval, &Exchange::WaitInBlackhole);
  }

  // Advances `schedule_time_` by the transfer time of `byte_count` bytes, or by `min_time`.
  void ScheduleTransfer(uint64_t byte_count, Duration min_time = {}) {
    if (!profile_.IsRateLimited() || byte_count == 0) return;
    if (!transfer_) transfer_.emplace(state_.bandwidth, request_.GetHeader("user-agent"));
    const TimePoint start_time = std::max(schedule_time_, GetSteadyTime() - kMaxPacingLag);
    skipped_time_ += start_time - schedule_time_;
    if (state_.request_log) {
      timing_.max_transfer_count_age =
          std::max(timing_.max_transfer_count_age,
                   state_.bandwidth.GetRemoteTransferCountAge(GetSteadyTime()));
    }
    schedule_time_ =
        start_time +
        std::max(FromMilliseconds(byte_count / transfer_->GetRate(profile_) / 1000), min_time);
  }

  void PaceUpload() {
    if (remaining_bytes_ == 0) {
      transfer_.reset();
      return StartDelay();
    }
    const uint64_t slice_bytes = std::min(remaining_bytes_, kUnpacedSliceBytes);
    remaining_bytes_ -= slice_bytes;
    ScheduleTransfer(slice_bytes);
    // Always through the timer, which bounds the recursion.
    timer_.expires_at(schedule_time_);
    timer_.async_wait([self = shared_from_this()](const auto&) { self->PaceUpload(); });
  }

  void StartDelay() {
    const Duration delay =
        SampleDelay(profile_, request_.GetResource(), std::chrono::system_clock::now()) +
        faults_.extra_delay;
    // A gateway leaves half of the delay for the exchange with the shard.
    const double effect_window_ms = ToMilliseconds(delay) / (state_.shards ? 2 : 1);
    effect_time_ = schedule_time_ + FromMilliseconds(effect_window_ms * SampleUniform());
    schedule_time_ += delay;
    timing_.delay_end_time = schedule_time_;
    if (!request_.body.empty() || IsObjectUpload(request_)) {
      return RunOnWorker(&Exchange::PrepareRequest, &Exchange::ScheduleEffect);
    }
    PrepareRequest();
    ScheduleEffect();
  }

  void PrepareRequest() {
    if (!state_.credentials.access_key_id.empty()) {
      refusal_ = CheckSignature(request_, state_.credentials, time(nullptr));
    }
    if (refusal_ || !faults_.is_applied || !IsObjectUpload(request_) || state_.shards) return;
    Result<std::shared_ptr<Blob>> blob = state_.storage->WriteBlob(request_.body);
    std::string().swap(received_.request.body);
    if (blob.ok()) {
      uploaded_blob_ = *std::move(blob);
    } else {
      refusal_ = MakeErrorResponse(500, "InternalError", blob.status().message());
    }
  }

  void ScheduleEffect() {
    if (refusal_) {
      response_ = *refusal_;
      return ScheduleReply();
    }
    if (!faults_.is_applied) return ScheduleReply();
    if (faults_.write_lag == Duration::zero()) return RunAt(effect_time_, &Exchange::TakeEffect);

    auto timer = std::make_shared<asio::steady_timer>(timer_.get_executor(),
                                                      schedule_time_ + faults_.write_lag);
    timer->async_wait([self = shared_from_this(), timer](const auto&) {
      self->RunOnWorker(&Exchange::ExecuteLateWrite, &Exchange::ReleaseUpload);
    });
    ScheduleReply();
  }

  void TakeEffect() {
    if (!request_.IsWrite() && !connection_->IsOpen()) return;
    if (state_.shards && request_.method == "GET" && !request_.IsListing()) return StreamObject();
    if (request_.IsWrite() || request_.IsListing() || state_.shards) {
      return RunOnWorker(&Exchange::ExecuteRequest, &Exchange::ScheduleReply);
    }
    ExecuteRequest();
    ScheduleReply();
  }

  void StreamObject() {
    asio::post(workers_, [self = shared_from_this(), post_time = GetSteadyTime()]() mutable {
      const TimePoint start_time = GetSteadyTime();
      self->timing_.worker_wait += start_time - post_time;
      self->state_.shards->StreamObject(self->request_, [&](Response response) {
        self->timing_.storage_wait += GetSteadyTime() - start_time;
        self->response_ = std::move(response);
        PostStep(self, &Exchange::ScheduleReply);
      });
      // The connection must be destroyed on its own thread.
      PostStep(std::move(self), &Exchange::ReleaseUpload);
    });
  }

  Response ApplyRequest() {
    if (state_.shards) return state_.shards->ExecuteRequest(request_, faults_.behavior);
    return ExecuteS3Request(*state_.storage, request_, uploaded_blob_, faults_.behavior);
  }

  void ExecuteRequest() {
    response_ = ApplyRequest();
    ReleaseUpload();
  }

  void ExecuteLateWrite() { ApplyRequest(); }

  void ReleaseUpload() { uploaded_blob_.reset(); }

  void ScheduleReply() { RunAt(schedule_time_, &Exchange::SendReply); }

  void SendReply() {
    if (faults_.closes_connection || !connection_->IsOpen()) return connection_->Close();
    if (faults_.error_status != 0) response_ = MakeFaultResponse(faults_.error_status);
    remaining_bytes_ = request_.method == "HEAD" ? 0 : response_.GetContentLength();
    damaged_offset_ = faults_.damages_body ? remaining_bytes_ * SampleUniform() : remaining_bytes_;
    if (faults_.truncates_body && remaining_bytes_ > 0) {
      remaining_bytes_ /= 2;
      received_.keeps_alive = false;
    }
    buffer_ = response_.FormatHead(received_.keeps_alive);
    remaining_bytes_ <= kMaxCoalescedBytes ? ScheduleSlice() : WriteSlice();
  }

  void ScheduleSlice() {
    slice_bytes_ = std::min(remaining_bytes_,
                            profile_.IsRateLimited() ? kPacedSliceBytes : kUnpacedSliceBytes);
    const uint64_t written_bytes = connection_->GetWrittenBytes();
    ScheduleTransfer(slice_bytes_, ComputeSlowStartTime(profile_, written_bytes + slice_bytes_) -
                                       ComputeSlowStartTime(profile_, written_bytes));
    RunAt(schedule_time_, &Exchange::WriteSlice);
  }

  // Writes what `buffer_` holds, followed by the next `slice_bytes_` of the content.
  void WriteSlice() {
    if (!connection_->IsOpen()) return;
    const uint64_t offset = response_.blob_offset + sent_bytes_;
    if (response_.stream &&
        response_.stream->WaitForBytes(
            offset + slice_bytes_, [self = shared_from_this(), wait_start_time = GetSteadyTime()] {
              self->timing_.storage_wait += GetSteadyTime() - wait_start_time;
              PostStep(self, &Exchange::WriteSlice);
            })) {
      return;
    }
    buffer_.resize(buffer_.size() + slice_bytes_);
    const std::span<char> slice = std::span(buffer_).last(slice_bytes_);
    if (response_.stream) {
      if (!response_.stream->ReadBytes(offset, slice)) return connection_->Close();
    } else if (!response_.blob) {
      response_.body.copy(slice.data(), slice.size(), sent_bytes_);
    } else if (!response_.blob->ReadBytes(offset, slice).ok()) {
      return connection_->Close();
    }
    if (damaged_offset_ - sent_bytes_ < slice.size()) slice[damaged_offset_ - sent_bytes_] ^= 0x55;
    sent_bytes_ += slice_bytes_;
    remaining_bytes_ -= slice_bytes_;
    // Counted first, so that a client that has its reply sees it in the counters.
    received_.account.AddSentBytes(slice_bytes_);
    const TimePoint write_time = GetSteadyTime();
    if (!timing_.first_byte_time) timing_.first_byte_time = write_time;
    if (remaining_bytes_ == 0) FinishTransfer(write_time);
    connection_->WriteBytes(buffer_, [self = shared_from_this(), write_time] {
      self->timing_.write_wait += GetSteadyTime() - write_time;
      self->FinishSlice();
    });
  }

  void FinishTransfer(TimePoint end_time) {
    transfer_.reset();
    timing_.end_time = end_time;
    if (!profile_.IsRateLimited()) return;
    timing_.lag = end_time - schedule_time_ + skipped_time_;
    state_.counters.CountReplyLag(timing_.lag);
  }

  void FinishSlice() {
    buffer_.clear();
    if (remaining_bytes_ > 0) return ScheduleSlice();
    received_.keeps_alive ? connection_->FinishRequest() : connection_->Close();
  }

  RigState& state_;
  asio::thread_pool& workers_;
  const std::shared_ptr<HttpConnection> connection_;
  ReceivedRequest received_;
  const Request& request_ = received_.request;
  asio::steady_timer timer_{connection_->GetExecutor()};

  Profile profile_ = {.connection_mb_per_s = 0, .node_mb_per_s = 0, .shared_mb_per_s = 0};
  FaultPlan faults_;
  TimePoint schedule_time_;  // When the current step ends if no timer is late.
  Duration skipped_time_{};  // The lag that the transfer could not catch up.
  TimePoint effect_time_;
  RequestTiming timing_{.is_first_on_connection = connection_->GetWrittenBytes() == 0,
                        .accept_time = received_.accept_time,
                        .arrival_time = received_.arrival_time};
  std::optional<BandwidthAllocator::Transfer> transfer_;

  std::shared_ptr<Blob> uploaded_blob_;
  std::optional<Response> refusal_;
  Response response_;
  std::string buffer_;
  uint64_t remaining_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  uint64_t slice_bytes_ = 0;
  uint64_t damaged_offset_ = 0;
};

}  // namespace

void StartExchange(RigState& state, asio::thread_pool& workers,
                   std::shared_ptr<HttpConnection> connection, ReceivedRequest received) {
  std::make_shared<Exchange>(state, workers, std::move(connection), std::move(received))->Start();
}

}  // namespace coldpage::rig
