#include "sqlite_guard/connection_resources.h"

#include <cstdlib>
#include <map>

#include "sqlite_guard/sqlite_guard.h"
#include "util/bytes.h"
#include "util/mutex.h"

namespace coldpage {
namespace {

constinit thread_local bool is_charging_stack = false;
constexpr int64_t kHeaderBytes = sizeof(BlockHeader);

MemoryChargeFunction charge_memory = [](int64_t) { return true; };

Mutex open_functions_mutex;
std::map<sqlite3_vfs*, decltype(sqlite3_vfs::xOpen)>& GetOriginalOpenFunctions()
    REQUIRES(open_functions_mutex) {
  static auto* const functions = new std::map<sqlite3_vfs*, decltype(sqlite3_vfs::xOpen)>;
  return *functions;
}

// A connection is charged in steps, so that most small blocks need no call of `charge_memory`.
int64_t GetChargedBytes(int64_t memory_bytes) {
  constexpr int64_t kStepBytes = 4 * kKiB;
  return (memory_bytes + kStepBytes - 1) & -kStepBytes;
}

[[gnu::always_inline]] inline bool TryChargeMemory(ConnectionResources* owner, int64_t byte_count) {
  if (owner == nullptr) return charge_memory(byte_count);
  const int64_t new_bytes = owner->memory_bytes + byte_count;
  const int64_t charge = GetChargedBytes(new_bytes) - GetChargedBytes(owner->memory_bytes);
  if (charge != 0 && (new_bytes > owner->max_memory_bytes || !charge_memory(charge))) return false;
  owner->memory_bytes = new_bytes;
  return true;
}

void* InitializeBlock(void* memory, ConnectionResources* owner, int64_t block_size) {
  auto* const header = new (memory) BlockHeader{{}, owner, block_size};
  if (owner != nullptr) owner->blocks.push_back(*header);
  return header + 1;
}

int RoundUpBlockSize(int size) { return (size + 7) & ~7; }

void* AllocateBlock(int size) {
  PollSafePoint();
  size = RoundUpBlockSize(size);  // fts3InitVtab reads the last, partial word of a block whole.
  // What SQLite allocates under a mutex is process-wide state.
  ConnectionResources* const owner =
      HoldsSqliteMutex() ? nullptr : ConnectionResources::current_owner;
  if (!TryChargeMemory(owner, kHeaderBytes + size)) return nullptr;
  if (void* memory = malloc(kHeaderBytes + size)) return InitializeBlock(memory, owner, size);
  TryChargeMemory(owner, -kHeaderBytes - size);
  return nullptr;
}

void FreeBlock(void* block) {
  BlockHeader* const header = GetBlockHeader(block);
  TryChargeMemory(header->owner, -kHeaderBytes - header->block_size);
  header->~BlockHeader();
  free(header);
}

void* ReallocateBlock(void* block, int size) {
  PollSafePoint();
  BlockHeader* const header = GetBlockHeader(block);
  ConnectionResources* const owner = header->owner;
  const int64_t old_size = header->block_size;
  if (!TryChargeMemory(owner, size - old_size)) return nullptr;
  header->~BlockHeader();
  if (void* memory = realloc(static_cast<void*>(header), kHeaderBytes + size)) {
    return InitializeBlock(memory, owner, size);
  }
  TryChargeMemory(owner, old_size - size);
  InitializeBlock(header, owner, old_size);
  return nullptr;
}

const TrackedFile& GetTrackedFile(sqlite3_file* file) {
  return *static_cast<const TrackedFile*>(file->pMethods);
}

int CloseFile(sqlite3_file* file) {
  const std::unique_ptr<const TrackedFile> tracked_file(&GetTrackedFile(file));
  file->pMethods = tracked_file->original_methods;
  return file->pMethods->xClose(file);
}

// One instruction can read or write a whole table, and then a signal rarely arrives in SQLite. A
// read or a lock can also block, for the store or for another transaction.
template <auto Method, typename... Arguments>
int CallFileMethod(sqlite3_file* file, Arguments... arguments) {
  const int result_code = (GetTrackedFile(file).original_methods->*Method)(file, arguments...);
  PollStopFlag();
  return result_code;
}

int OpenFile(sqlite3_vfs* vfs, const char* name, sqlite3_file* file, int flags, int* output_flags) {
  const auto open_original_file = [&] {
    const MutexLock lock(open_functions_mutex);
    return GetOriginalOpenFunctions()[vfs];
  }();
  ConnectionResources* const owner = ConnectionResources::current_owner;
  const ScopedResourceOwner owner_scope(nullptr);  // xClose frees what xOpen allocates.
  const int result_code = open_original_file(vfs, name, file, flags, output_flags);
  if (owner == nullptr || file->pMethods == nullptr) return result_code;
  auto* const tracked_file = new TrackedFile{*file->pMethods, {}, file->pMethods, file};
  tracked_file->xClose = CloseFile;
  tracked_file->xRead = CallFileMethod<&sqlite3_io_methods::xRead>;
  tracked_file->xWrite = CallFileMethod<&sqlite3_io_methods::xWrite>;
  tracked_file->xLock = CallFileMethod<&sqlite3_io_methods::xLock>;
  owner->files.push_back(*tracked_file);
  file->pMethods = tracked_file;
  return result_code;
}

}  // namespace

ConnectionResources::~ConnectionResources() {
  if (!IsAbandoned()) {
    for (BlockHeader& header : blocks) header.owner = nullptr;
    charge_memory(memory_bytes - GetChargedBytes(memory_bytes));
    return;
  }
  // A journal refers to its database file, so the files are closed in reverse order.
  files.reverse();
  files.clear_and_dispose([](TrackedFile* tracked_file) {
    if (tracked_file->xShmUnmap != nullptr) tracked_file->xShmUnmap(tracked_file->file, 0);
    CloseFile(tracked_file->file);
  });
  blocks.clear_and_dispose([](BlockHeader* header) { FreeBlock(header + 1); });
}

void SetSqliteMemoryChargeFunction(MemoryChargeFunction function) { charge_memory = function; }

bool TryChargeSqliteMemory(int64_t byte_count) {
  is_charging_stack = true;
  const bool is_charged = charge_memory(byte_count);
  is_charging_stack = false;
  return is_charged;
}

bool IsChargingStack() { return is_charging_stack; }

void TrackMemoryBlocks() {
  const sqlite3_mem_methods methods{
      .xMalloc = AllocateBlock,
      .xFree = FreeBlock,
      .xRealloc = ReallocateBlock,
      .xSize = [](void* block) { return static_cast<int>(GetBlockHeader(block)->block_size); },
      .xRoundup = RoundUpBlockSize,
      .xInit = [](void*) { return SQLITE_OK; },
      .xShutdown = [](void*) {}};
  // SQLite's own statistics take a process-wide mutex for each allocation.
  COLDPAGE_CHECK(sqlite3_config(SQLITE_CONFIG_MALLOC, &methods) == SQLITE_OK &&
                 sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0) == SQLITE_OK);
  // By default, a connection's first read allocates and touches a block of 20 pages.
  COLDPAGE_CHECK(sqlite3_config(SQLITE_CONFIG_PAGECACHE, nullptr, 0, 0) == SQLITE_OK);
}

void TrackOpenFiles(sqlite3_vfs& vfs) {
  const MutexLock lock(open_functions_mutex);
  GetOriginalOpenFunctions().try_emplace(&vfs, std::exchange(vfs.xOpen, OpenFile));
}

}  // namespace coldpage
