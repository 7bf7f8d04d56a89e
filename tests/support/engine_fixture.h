#pragma once

// Engines that share a MemoryStore on virtual time. The test database holds a counter in its pages.

#include <gmock/gmock.h>

#include "db/lifecycle/lifecycle.h"
#include "format/keys.h"
#include "format/manifest.h"
#include "tests/support/assertions.h"
#include "tests/support/packed_database.h"
#include "tests/support/virtual_time_runtime.h"

namespace coldpage {

using std::chrono_literals::operator""ms;   // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""s;    // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""min;  // NOLINT(misc-unused-using-decls)
using std::chrono_literals::operator""h;    // NOLINT(misc-unused-using-decls)

inline const std::string kTenant = "tenant";
inline constexpr Duration kStoreDelay = 100ms;
inline constexpr uint32_t kTestPageSize = 512;
inline constexpr PageNumber kCounterPage = 2;

inline Result<uint64_t> ReadCounter(Snapshot& snapshot) {
  if (snapshot.GetPageCount() < kCounterPage) return 0;
  ASSIGN_OR_RETURN(const Bytes page, snapshot.ReadPage(kCounterPage, {}));
  return std::stoull(std::string(page.view()));
}

// `random_page_count` further pages get incompressible bytes.
inline MemoryPageChanges MakeCounterChanges(const Snapshot& base, uint64_t counter,
                                            uint32_t random_page_count = 0) {
  MemoryPageChanges changes;
  changes.page_size = kTestPageSize;
  changes.page_count = std::max(base.GetPageCount(), kCounterPage + random_page_count);
  changes.pages[kCounterPage] = Bytes(fmt::format("{:<{}}", counter, kTestPageSize));
  std::mt19937_64 generator(counter);
  for (uint32_t index = 1; index <= random_page_count; ++index) {
    std::string page(kTestPageSize, 0);
    for (char& byte : page) byte = static_cast<char>(generator());
    changes.pages[kCounterPage + index] = Bytes(std::move(page));
  }
  return changes;
}

inline Result<DatabaseVersion> CommitIncrement(WriteTransaction& transaction,
                                               uint32_t random_page_count = 0) {
  Snapshot& base = *transaction.GetBase().snapshot;
  ASSIGN_OR_RETURN(const uint64_t counter, ReadCounter(base));
  MemoryPageChanges changes = MakeCounterChanges(base, counter + 1, random_page_count);
  return transaction.Commit(changes);
}

inline bool IsManifestWrite(const StoreRequest& request) {
  return request.method == StoreMethod::kPut && request.key.ends_with("/manifest");
}

// One process, with one connection.
struct TestProcess {
  std::shared_ptr<Database> Open(const std::string& name = kTenant) const {
    return GetValueOrThrow(engine->OpenDatabase(name));
  }
  Result<uint64_t> Read(const std::string& name = kTenant) const {
    ASSIGN_OR_RETURN(const DatabaseVersion version, Open(name)->BeginRead({}));
    return ReadCounter(*version.snapshot);
  }
  Result<uint64_t> ReadAt(const std::string& selector) const {
    ASSIGN_OR_RETURN(const DatabaseVersion version, Open()->BeginReadAt(selector, {}));
    return ReadCounter(*version.snapshot);
  }
  Result<std::unique_ptr<WriteTransaction>> BeginWrite(const std::string& name = kTenant) {
    return (connections[name].database = Open(name))->BeginWrite({}, connections[name].session, 5s);
  }
  Result<DatabaseVersion> Increment(uint32_t random_page_count = 0,
                                    const std::string& name = kTenant) {
    ASSIGN_OR_RETURN(const auto transaction, BeginWrite(name));
    return CommitIncrement(*transaction, random_page_count);
  }

  // Applies `fault` to the next `write_count` manifest writes.
  void FailManifestWrites(const StoreFault& fault, int write_count = 1) const {
    store->SetFaultHook([=](const StoreRequest& request) mutable {
      return IsManifestWrite(request) && write_count-- > 0 ? fault : StoreFault();
    });
  }
  void Disconnect() {
    is_reachable = false;
    store->SetFaultHook([](const StoreRequest&) { return StoreFault::Fail(); });
  }
  void Reconnect() {
    is_reachable = true;
    store->SetFaultHook(nullptr);
  }
  size_t CountRequests(StoreMethod method, std::string_view key_part) const {
    return std::ranges::count_if(store->GetRequestLog(), [&](const LoggedRequest& request) {
      return request.method == method && request.key.find(key_part) != std::string::npos;
    });
  }

  struct TestConnection {
    std::shared_ptr<Database> database;
    WriterContext session;
  };

  std::shared_ptr<MemoryStore> store;
  std::unique_ptr<Engine> engine;
  std::map<std::string, TestConnection> connections;
  bool is_reachable = true;
};

class EngineFixture : public testing::Test {
 protected:
  EngineFixture() {
    options_.runtime = &runtime_;
    options_.fetch.max_copy_count = 1;
    options_.peer_client = std::make_shared<LocalPeerClient>(*this);
    tool_ = &StartProcess();
    EXPECT_OK(CreateDatabase(*tool_->engine, kTenant));
  }
  ~EngineFixture() override {
    for (TestProcess& process : processes_) {
      process.Reconnect();
      process.store->ReleaseHeldRequests();
      std::ignore = process.engine->Shutdown();
    }
  }

  // These use the current `options_`.
  TestProcess& StartProcess(std::optional<LeaseOptions> lease = {}) {
    EngineOptions options = options_;
    const std::shared_ptr<MemoryStore> store = store_.CreateClient(runtime_);
    store->SetDelay(kStoreDelay);
    options.store = store;
    options.is_short_lived = !lease && is_short_lived_;
    options.lease = std::move(lease);
    return processes_.emplace_back(
        TestProcess{store, GetValueOrThrow(Engine::Create(std::move(options)))});
  }
  TestProcess& StartNode(const std::string& node_id) {
    const std::string url = fmt::format("node://{}", processes_.size());
    return StartProcess(LeaseOptions{.node_id = node_id, .url = url});
  }

  template <typename Function>
  auto StartTask(Function function) {
    Future<decltype(function())> result(runtime_);
    runtime_.Spawn([=] { result.SetValue(function()); });
    return result;
  }

  Manifest GetManifest(const std::string& name = kTenant) {
    const Bytes bytes = store_.GetObject(GetManifestKey(name)).value_or(Bytes());
    return GetValueOrThrow(DecodeManifest(bytes.view(), name));
  }
  std::vector<VersionInfo> GetVersions(const VersionRange& range = {}) {
    std::vector<VersionInfo> versions;
    EXPECT_OK(ListVersions(*tool_->engine, kTenant, range, [&](const VersionInfo& info) {
      versions.push_back(info);
      return Status();
    }));
    return versions;
  }
  // Reads with empty caches.
  uint64_t ReadCold(const std::string& name = kTenant) {
    return GetValueOrThrow(StartProcess().Read(name));
  }

  VirtualTimeRuntime runtime_;
  MemoryStore store_{runtime_};
  EngineOptions options_;
  bool is_short_lived_ = true;
  std::list<TestProcess> processes_;
  TestProcess* tool_ = nullptr;  // An unleased process for lifecycle operations.

 private:
  class LocalPeerClient final : public PeerClient {
   public:
    explicit LocalPeerClient(EngineFixture& fixture) : fixture_(fixture) {}

    Status RequestRelease(const std::string& node_url, const std::string& database_name,
                          ReleaseCondition condition, Duration timeout) override {
      const int index = std::stoi(node_url.substr(node_url.rfind('/') + 1));
      const TestProcess& node = *std::next(fixture_.processes_.begin(), index);
      if (node.is_reachable) return node.engine->ReleaseDatabase(database_name, condition);
      fixture_.runtime_.SleepFor(timeout);
      return {StatusCode::kUnavailable, "timeout"};
    }

   private:
    EngineFixture& fixture_;
  };
};

}  // namespace coldpage

#define EXPECT_VALUE(expression, expected) \
  EXPECT_EQ(::coldpage::GetValueOrThrow(expression), (expected))
