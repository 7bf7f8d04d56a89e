#pragma once

#include <list>
#include <map>

#include "cluster/crash_table.h"
#include "cluster/membership.h"
#include "db/fifo_semaphore.h"
#include "db/task_group.h"

namespace coldpage {

// No forwarding node observes a request that a node runs for its own client, and a node cannot
// report its own SIGKILL. So a node announces its slow direct requests to the next nodes of their
// databases, which receive the retries. Thread-safe.
class DirectRequests {
  struct RunningRequest {
    std::string_view database_name;
    CrashRecord record;
    TimePoint announcement_time;
  };

 public:
  // Marks a direct request as running.
  class Registration {
   public:
    Registration(DirectRequests& requests, std::string_view database_name, uint64_t fingerprint);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

    // Announces the request at once. Blocks until the peers have replied, unless the count is zero.
    void AnnounceCrashCount(uint8_t crash_count);

   private:
    DirectRequests& requests_;
    std::list<RunningRequest>::iterator request_;
  };

  struct Announcement {
    std::string node_id;
    CrashRecord record;
  };

  static constexpr Duration kAnnouncementInterval = std::chrono::milliseconds(100);

  DirectRequests(Runtime& runtime, PeerTransport& transport, Membership& membership)
      : runtime_(runtime), transport_(transport), membership_(membership) {}
  ~DirectRequests() { tasks_.WaitForTasks(); }

  // Sends each peer its list of this node's requests, unless the peer has confirmed it. Blocks.
  void AnnounceRequests();
  // Handles the body of a request from `node_id` to kRunningRequestsPath.
  Status HandleAnnouncement(const std::string& node_id, std::string_view body);

  std::optional<Announcement> FindAnnouncement(uint64_t fingerprint) const;
  void RemoveAnnouncement(uint64_t fingerprint);

 private:
  // Returns the encoded records of the requests that are due, by the id of the receiving node.
  std::map<std::string, std::string> EncodeAnnouncements() const;

  Runtime& runtime_;
  PeerTransport& transport_;
  Membership& membership_;
  TaskGroup tasks_{runtime_};
  FifoSemaphore sender_semaphore_{runtime_, 1};
  // By node id; nullopt if the last send failed. Protected by `sender_semaphore_`.
  std::map<std::string, std::optional<std::string>> sent_bodies_;
  mutable Mutex mutex_;
  std::list<RunningRequest> running_requests_ GUARDED_BY(mutex_);
  std::unordered_map<uint64_t, Announcement> announcements_ GUARDED_BY(mutex_);  // By fingerprint.
};

}  // namespace coldpage
