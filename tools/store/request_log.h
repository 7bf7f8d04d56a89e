#pragma once

// One line for each S3 request that a rig has ended. tools/README.md describes the columns.

#include <fstream>
#include <mutex>
#include <thread>

#include "tools/store/http_message.h"

namespace coldpage::rig {

struct RequestTiming {
  bool is_first_on_connection = false;
  TimePoint accept_time;
  TimePoint arrival_time;
  std::optional<TimePoint> delay_end_time;  // As the profile requires.
  std::optional<TimePoint> first_byte_time;
  std::optional<TimePoint> end_time;  // Nullopt if the reply was cancelled or aborted.
  Duration lag{};                     // Of `end_time`, behind the profile.

  // The causes of `lag`. A wait that ends within the delay causes none.
  Duration event_loop_wait{};
  Duration worker_wait{};
  Duration storage_wait{};  // For the shard of a gateway, or for the disk.
  Duration write_wait{};    // For TLS, the socket and its reader.

  Duration max_transfer_count_age{};  // Of the coordinator's counts that paced the transfer.
};

// Appends to a file on a thread of its own, so that a slow disk delays no reply. Thread-safe.
class RequestLog {
 public:
  static Result<std::unique_ptr<RequestLog>> Open(const std::string& path);
  explicit RequestLog(std::ofstream file);

  void AddRequest(const Request& request, int status, uint64_t sent_bytes,
                  const RequestTiming& timing);

 private:
  void WriteLines(const std::stop_token& stop_token);

  std::ofstream file_;
  std::mutex mutex_;
  std::string pending_lines_;
  std::jthread writer_;  // Last, because it uses the other members until it is destroyed.
};

}  // namespace coldpage::rig
