#pragma once

#include <boost/intrusive/list.hpp>
#include <utility>

#include "sqlite_guard/abandonable_call.h"
#include "util/sqlite_api.h"

namespace coldpage {

struct ConnectionResources;

// An element leaves its list when it is destroyed.
using ResourceLink =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Resource>
using ResourceList = boost::intrusive::list<Resource, boost::intrusive::constant_time_size<false>>;

// Precedes each memory block of SQLite.
struct BlockHeader : ResourceLink {
  ConnectionResources* owner;  // Null for a block that can outlive any connection.
  int64_t block_size;
};

inline BlockHeader* GetBlockHeader(void* block) { return static_cast<BlockHeader*>(block) - 1; }

// The methods of one open file, which replace those that its VFS set.
struct TrackedFile : sqlite3_io_methods, ResourceLink {
  const sqlite3_io_methods* original_methods;
  sqlite3_file* file;
};

// The memory blocks and open files of one SQLite connection, from which an abandoned connection is
// released without reading SQLite's own data structures. Not thread-safe.
struct ConnectionResources {
  using Authorizer = int (*)(void*, int, const char*, const char*, const char*, const char*);

  // Closes the files and frees the blocks if the connection is abandoned.
  ~ConnectionResources();

  // The connection that owns what SQLite allocates and opens on this thread, or null.
  static inline constinit thread_local ConnectionResources* current_owner = nullptr;

  bool IsAbandoned() const { return abandon_reason != AbandonReason::kNone; }

  ResourceList<BlockHeader> blocks;
  int64_t memory_bytes = 0;  // Of `blocks`, with their headers.
  int64_t max_memory_bytes = INT64_MAX;
  ResourceList<TrackedFile> files;
  AbandonReason abandon_reason = AbandonReason::kNone;
  bool is_in_abandonable_call = false;
  size_t handle_count = 1;  // The connection until it is closed, and its prepared statements.
  Authorizer authorizer = nullptr;
  void* authorizer_context = nullptr;
};

// Sets ConnectionResources::current_owner while it exists.
class ScopedResourceOwner {
 public:
  explicit ScopedResourceOwner(ConnectionResources* owner)
      : previous_owner_(std::exchange(ConnectionResources::current_owner, owner)) {}
  ScopedResourceOwner(const ScopedResourceOwner&) = delete;
  ScopedResourceOwner& operator=(const ScopedResourceOwner&) = delete;
  ~ScopedResourceOwner() { ConnectionResources::current_owner = previous_owner_; }

 private:
  ConnectionResources* const previous_owner_;
};

// Calls the MemoryChargeFunction for stack pages.
bool TryChargeSqliteMemory(int64_t byte_count);
// Returns whether that call is running. It can be in a signal handler, and so must not allocate.
bool IsChargingStack();

// Replaces SQLite's allocator. SQLite must be shut down.
void TrackMemoryBlocks();
// Replaces `vfs.xOpen`.
void TrackOpenFiles(sqlite3_vfs& vfs);

}  // namespace coldpage
