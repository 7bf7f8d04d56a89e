#include "tools/bench/health_checker.h"

#include "tools/store/http_client.h"

namespace coldpage::bench {
namespace {

// Shorter than the time for which a draining node fails /health before it closes its port.
constexpr std::chrono::seconds kHealthCheckInterval(1);
constexpr long kPollTimeoutMs = 1000;

}  // namespace

HealthChecker::HealthChecker(const std::vector<std::string>& node_urls)
    : node_count_(node_urls.size()) {
  for (size_t index = 0; index < node_count_; ++index) {
    threads_.emplace_back([this, index, url = node_urls[index]](const std::stop_token& token) {
      PollNode(token, index, url);
    });
  }
}

// Each thread sleeps, so all are asked to stop before the first is joined.
HealthChecker::~HealthChecker() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

size_t HealthChecker::SelectNode(uint64_t random_number) const {
  const std::lock_guard lock(mutex_);
  if (healthy_indexes_.empty()) return random_number % node_count_;
  return healthy_indexes_[random_number % healthy_indexes_.size()];
}

void HealthChecker::PollNode(const std::stop_token& stop_token, size_t node_index,
                             const std::string& url) {
  rig::HttpClient client;
  const rig::ClientRequest request{.url = url.substr(0, url.find_last_not_of('/') + 1) + "/health",
                                   .timeout_ms = kPollTimeoutMs};
  while (!stop_token.stop_requested()) {
    const Result<rig::ClientResponse> reply = client.SendRequest(request);
    std::unique_lock lock(mutex_);
    std::erase(healthy_indexes_, node_index);
    if (reply.ok() && reply->status == 200) healthy_indexes_.push_back(node_index);
    lock.unlock();
    std::this_thread::sleep_for(kHealthCheckInterval);
  }
}

}  // namespace coldpage::bench
