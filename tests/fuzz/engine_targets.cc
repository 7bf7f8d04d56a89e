// Replaces one stored object, and runs an operation of an engine on the result. Decoded values
// therefore also reach the code that uses them.

#include "db/lifecycle/lifecycle.h"
#include "format/keys.h"
#include "format/manifest.h"
#include "tests/compatibility/sql_runner.h"
#include "tests/fuzz/sample_database.h"
#include "tests/support/assertions.h"
#include "tests/support/test_files.h"
#include "tests/support/virtual_time_runtime.h"

namespace coldpage::fuzz {
namespace {

constexpr const char* kName = "tenant";
constexpr const char* kLabel = "labelled";

struct Process {
  explicit Process(const std::map<std::string, std::string>& objects) {
    for (const auto& [key, bytes] : objects) store->PutObject(key, bytes);
  }

  VirtualTimeRuntime runtime;
  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>(runtime);
  std::unique_ptr<Engine> engine =
      GetValueOrThrow(Engine::Create({.runtime = &runtime,
                                      .store = store,
                                      .fetch = {.max_copy_count = 1},
                                      .pack_limits = {.flush_log_bytes = 1500},
                                      .transfer_concurrency = 1}));
};

const std::map<std::string, std::string>& GetSampleObjects() {
  static const auto objects = [] {
    const TemporaryDirectory directory;
    WriteTestFile(directory.GetPath("sample.db"), CreateSampleFile(500));
    Process process({});
    COLDPAGE_CHECK(ImportDatabase(*process.engine, directory.GetPath("sample.db"), kName).ok());
    for (int index = 0; index < 12; ++index) {
      const std::string sql = fmt::format("INSERT INTO a VALUES ({} * 90 + 1, 'new', 0)", index);
      GetValueOrThrow(RunRequest(*process.engine, kName, {sql}));
      if (index == 2) GetValueOrThrow(CreateSnapshotLabel(*process.engine, kName, kLabel));
      process.runtime.SleepFor(std::chrono::seconds(2));
    }
    std::map<std::string, std::string> stored;
    for (const std::string& key : process.store->ListKeys(GetDatabasePrefix(kName))) {
      stored[key] = process.store->GetObject(key).value_or(Bytes()).view();
    }
    // A fork refuses a database whose format is newer than that of its store.
    stored["format"] = process.store->GetObject("format").value_or(Bytes()).view();
    return stored;
  }();
  return objects;
}

bool HasTooManyPages(std::string_view manifest_bytes) {
  const Result<Manifest> manifest = DecodeManifest(manifest_bytes, kName);
  if (!manifest.ok()) return false;
  const auto is_large = [](const auto& entry) { return entry.page_count() > kMaxFuzzedPageCount; };
  return is_large(manifest->content()) || std::ranges::any_of(manifest->retained(), is_large) ||
         std::ranges::any_of(manifest->content().log(), is_large);
}

bool RunOperations(const std::string& key, std::string_view bytes) {
  if (HasTooManyPages(bytes)) return false;
  std::map<std::string, std::string> objects = GetSampleObjects();
  objects[key] = bytes;
  Process process(objects);
  Engine& engine = *process.engine;
  const BoundStatement query{"SELECT * FROM b JOIN a ON a.id = b.a_id LIMIT 3"};
  // All operations on each input would make the target slow.
  switch (std::hash<std::string_view>()(bytes) % 8) {
    case 0:
      return RunRequest(engine, kName, query).ok();
    case 1:
      return RunRequest(engine, kName, query, {.version_selector = kLabel}).ok();
    case 2:
      return RunRequest(engine, kName, {"DELETE FROM a WHERE id < 20"}).ok();
    case 3:
      return VerifyDatabase(engine, kName).ok() && InspectDatabase(engine, kName).ok();
    case 4:
      return ForkDatabase(engine, kName, "fork").ok();
    case 5:
      return CompactDatabase(engine, kName).ok();
    case 6:
      process.runtime.AdvanceWallTime(std::chrono::hours(24));
      return ListVersions(engine, kName, {}, [](const VersionInfo&) { return Status(); }).ok() &&
             CollectGarbage(engine, kName, false).ok();
    default:
      return RestoreDatabase(engine, kName, kLabel).ok();
  }
}

// The first byte of an input selects the object that the rest replaces.
Inputs CreateObjects() {
  Inputs inputs;
  for (const auto& [key, bytes] : GetSampleObjects()) {
    inputs.push_back(static_cast<char>(inputs.size()) + bytes);
  }
  return inputs;
}

bool FuzzObject(std::string_view input) {
  if (input.empty()) return false;
  const size_t index = static_cast<uint8_t>(input[0]) % GetSampleObjects().size();
  return RunOperations(std::next(GetSampleObjects().begin(), index)->first, input.substr(1));
}

}  // namespace

std::vector<FuzzTarget> ListEngineTargets() {
  return {{"manifest", [] { return Inputs{GetSampleObjects().at(GetManifestKey(kName))}; },
           [](std::string_view input) { return RunOperations(GetManifestKey(kName), input); }},
          {"stored_object", CreateObjects, FuzzObject}};
}

}  // namespace coldpage::fuzz
