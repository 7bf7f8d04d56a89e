#pragma once

#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace coldpage::bench {

// Polls each node's /health, as a load balancer does. Thread-safe.
class HealthChecker {
 public:
  explicit HealthChecker(const std::vector<std::string>& node_urls);
  ~HealthChecker();

  // Returns the index of a node that passed its last check, or of any node if none did.
  size_t SelectNode(uint64_t random_number) const;

 private:
  void PollNode(const std::stop_token& stop_token, size_t node_index, const std::string& url);

  const size_t node_count_;
  mutable std::mutex mutex_;
  std::vector<size_t> healthy_indexes_;
  std::vector<std::jthread> threads_;
};

}  // namespace coldpage::bench
