// The behavior that every ObjectStore shares. Set COLDPAGE_TEST_STORE to a store URL to include
// that store; tests/support/with_minio.sh and with_azurite.sh do so.

#include <gmock/gmock.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "store/s3_store.h"
#include "tests/support/memory_store.h"
#include "tests/support/store_requests.h"
#include "tests/support/test_files.h"
#include "tools/store/rig_server.h"

namespace coldpage {
namespace {

using testing::ElementsAre;

class StoreContractTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Rig") return OpenRigStore();
    std::string url = "file://" + directory_.GetPath("store");
    if (GetParam() == "External") {
      url = fmt::format("{}/contract-{:016x}", GetProcessVariable("COLDPAGE_TEST_STORE"),
                        GetSystemRuntime().GenerateRandom());
    }
    store_ = GetParam() == "Memory" ? std::make_shared<MemoryStore>()
                                    : GetValueOrThrow(OpenObjectStore(url));
  }

  void OpenRigStore() {
    rig_ = GetValueOrThrow(
        rig::RigServer::Start({.data_directory = directory_.GetPath("rig"),
                               .profile = GetValueOrThrow(rig::ParseProfile({{"name", "instant"}})),
                               .credentials = {"key", "secret", "token"}}));
    store_ = GetValueOrThrow(OpenS3Store("s3://bucket/a prefix/", {.transfer_thread_count = 2},
                                         MakeEnvironment({{"AWS_ENDPOINT_URL", rig_->GetUrl()},
                                                          {"AWS_ACCESS_KEY_ID", "key"},
                                                          {"AWS_SECRET_ACCESS_KEY", "secret"},
                                                          {"AWS_SESSION_TOKEN", "token"}})));
  }

  // A server may close its connection after a refusal, which makes the next outcome unknown.
  Result<StoreResponse> Execute(const StoreRequest& request) {
    Result<StoreResponse> result = ExecuteRequest(*store_, request);
    for (int count = 0; count < 5 && result.status().code() == StatusCode::kUnavailable; ++count) {
      result = ExecuteRequest(*store_, request);
    }
    return result;
  }
  std::string PutObject(const std::string& key, const std::string& body) {
    return GetValueOrThrow(Execute(MakePutRequest(key, body))).etag;
  }
  std::string GetBody(const std::string& key, std::optional<ByteRange> range = {}) {
    return std::string(GetValueOrThrow(Execute({.key = key, .range = range})).body.view());
  }
  // Returns the keys, then the common prefixes, of each page in turn.
  std::vector<std::string> ListEntries(StoreRequest request) {
    request.method = StoreMethod::kList;
    std::vector<std::string> entries;
    do {
      const StoreResponse page = GetValueOrThrow(Execute(request));
      EXPECT_LE(page.objects.size() + page.common_prefixes.size(), request.max_key_count);
      for (const ListedObject& object : page.objects) entries.push_back(object.key);
      entries.insert(entries.end(), page.common_prefixes.begin(), page.common_prefixes.end());
      request.continuation_token = page.continuation_token;
    } while (!request.continuation_token.empty());
    return entries;
  }

  TemporaryDirectory directory_;
  std::unique_ptr<rig::RigServer> rig_;
  std::shared_ptr<ObjectStore> store_;
};

TEST_P(StoreContractTest, ReadsWhatWasWritten) {
  std::string body(3 * kMiB + 1, '\0');
  for (size_t index = 0; index < body.size(); ++index) body[index] = static_cast<char>(index % 251);
  const std::string etag = PutObject("a/large", body);
  uint64_t announced_size = 0;
  const StoreResponse response = GetValueOrThrow(
      Execute({.key = "a/large", .on_headers = [&](uint64_t size) { announced_size = size; }}));
  EXPECT_TRUE(response.body.view() == body);
  EXPECT_EQ(response.etag, etag);
  EXPECT_EQ(response.object_size, body.size());
  EXPECT_EQ(announced_size, body.size());
  PutObject("a/empty", "");
  EXPECT_EQ(GetBody("a/empty"), "");
  EXPECT_STATUS(Execute({.key = "a/missing"}), kNotFound);
}

TEST_P(StoreContractTest, ReadsRanges) {
  PutObject("object", "0123456789");
  EXPECT_EQ(GetBody("object", ByteRange{2, 3}), "234");
  EXPECT_EQ(GetBody("object", ByteRange{7, 100}), "789");
  EXPECT_EQ(GetBody("object", ByteRange{9}), "9");
  EXPECT_EQ(GetValueOrThrow(Execute({.key = "object", .range = ByteRange{0, 1}})).object_size, 10);
  EXPECT_STATUS(Execute({.key = "object", .range = ByteRange{10, 1}}), kOutOfRange);
  EXPECT_STATUS(Execute({.key = "missing", .range = ByteRange{0, 1}}), kNotFound);
}

TEST_P(StoreContractTest, EnforcesConditions) {
  const std::string first_etag = GetValueOrThrow(Execute(MakePutRequest("key", "1", "", "*"))).etag;
  EXPECT_STATUS(Execute(MakePutRequest("key", "2", "", "*")), kPreconditionFailed);
  EXPECT_TRUE(
      GetValueOrThrow(Execute({.key = "key", .if_none_match = first_etag})).is_not_modified);
  EXPECT_OK(Execute(MakePutRequest("key", "3", first_etag)));
  EXPECT_STATUS(Execute(MakePutRequest("key", "4", first_etag)), kPreconditionFailed);
  EXPECT_EQ(GetValueOrThrow(Execute({.key = "key", .if_none_match = first_etag})).body.view(), "3");
}

TEST_P(StoreContractTest, RefusesIfMatchOnMissingKey) {
  if (GetParam() == "External" && GetProcessVariable("COLDPAGE_TEST_STORE").starts_with("s3://")) {
    GTEST_SKIP() << "MinIO creates the object; see docs/reference/stores.md";
  }
  EXPECT_STATUS(Execute(MakePutRequest("missing", "1", PutObject("other", "1"))),
                kPreconditionFailed);
}

TEST_P(StoreContractTest, AcceptsOneOfConcurrentConditionalWrites) {
  const std::string etag = PutObject("key", "initial");
  std::atomic<int> success_count = 0;
  ASSERT_OK(RunInParallel(GetSystemRuntime(), 3, 3, [&](size_t index) {
    success_count += Execute(MakePutRequest("key", std::to_string(index), etag)).ok();
    return Status();
  }));
  EXPECT_EQ(success_count, 1);
}

TEST_P(StoreContractTest, CopiesAndDeletes) {
  PutObject("a/source", "old");
  StoreRequest copy{.method = StoreMethod::kCopy, .key = "b/copy", .source_key = "a/source"};
  EXPECT_OK(Execute(copy));
  PutObject("a/source", "new");
  EXPECT_EQ(GetBody("b/copy"), "old");
  EXPECT_OK(Execute({.method = StoreMethod::kDelete, .key = "a/source"}));
  EXPECT_OK(Execute({.method = StoreMethod::kDelete, .key = "a/source"}));
  EXPECT_STATUS(Execute({.key = "a/source"}), kNotFound);
  // SeaweedFS reports a missing source as an invalid argument.
  const StatusCode code = Execute(copy).status().code();
  EXPECT_TRUE(code == StatusCode::kNotFound ||
              (GetParam() == "External" && code == StatusCode::kInvalidArgument));
  EXPECT_THAT(ListEntries({}), ElementsAre("b/copy"));
}

TEST_P(StoreContractTest, ListsInPages) {
  EXPECT_THAT(ListEntries({}), ElementsAre());
  for (const char* key : {"a/1", "a/2", "a/x/1", "a/x/2", "ab/1", "b/1", "c"}) PutObject(key, "xy");
  EXPECT_THAT(ListEntries({.max_key_count = 2}),
              ElementsAre("a/1", "a/2", "a/x/1", "a/x/2", "ab/1", "b/1", "c"));
  EXPECT_THAT(ListEntries({.delimiter = "/", .max_key_count = 1}),
              ElementsAre("a/", "ab/", "b/", "c"));
  EXPECT_THAT(ListEntries({.key = "a", .delimiter = "/"}), ElementsAre("a/", "ab/"));
  EXPECT_THAT(ListEntries({.key = "a/", .delimiter = "/"}), ElementsAre("a/1", "a/2", "a/x/"));
  EXPECT_THAT(ListEntries({.key = "a/", .start_after = "a/2", .max_key_count = 1}),
              ElementsAre("a/x/1", "a/x/2"));
  const StoreResponse page = GetValueOrThrow(Execute({.method = StoreMethod::kList, .key = "c"}));
  ASSERT_EQ(page.objects.size(), 1);
  EXPECT_EQ(page.objects[0].size, 2);
  EXPECT_EQ(page.objects[0].etag, GetValueOrThrow(Execute({.key = "c"})).etag);
  EXPECT_LT(std::chrono::abs(GetSystemRuntime().GetWallTime() - page.objects[0].last_modified),
            std::chrono::hours(1));
}

TEST_P(StoreContractTest, KeepsSpecialCharactersInKeys) {
  const std::string key = "a b/+=&?#%41<é>'";
  PutObject(key, "body");
  EXPECT_OK(Execute({.method = StoreMethod::kCopy, .key = key + "2", .source_key = key}));
  EXPECT_EQ(GetBody(key + "2"), "body");
  EXPECT_THAT(ListEntries({.key = "a b/+=&"}), ElementsAre(key, key + "2"));
}

TEST_P(StoreContractTest, KeepsFinalDotsInKeys) {
  for (const char* key : {"a/b", "a./b", "a./b.", "a./b.!"}) PutObject(key, key);
  EXPECT_EQ(GetBody("a/b"), "a/b");
  EXPECT_EQ(GetBody("a./b."), "a./b.");
  EXPECT_THAT(ListEntries({.delimiter = "/"}), ElementsAre("a./", "a/"));
  EXPECT_THAT(ListEntries({.key = "a./"}), ElementsAre("a./b", "a./b.", "a./b.!"));
  EXPECT_THAT(ListEntries({.key = "a./b.!"}), ElementsAre("a./b.!"));
}

TEST_P(StoreContractTest, RefusesInvalidRequests) {
  for (const char* key : {"", "/a", "a/", "a//b", "../a", "a/./b", "a\r\nb"}) {
    EXPECT_STATUS(Execute(MakePutRequest(key, "body")), kInvalidArgument) << key;
  }
  EXPECT_STATUS(Execute({.method = StoreMethod::kList, .key = "../"}), kInvalidArgument);
  EXPECT_STATUS(Execute({.key = "a", .range = ByteRange{0, 0}}), kInvalidArgument);
  EXPECT_STATUS(Execute(MakePutRequest("a", "", "etag\r\nx: y")), kInvalidArgument);
}

TEST_P(StoreContractTest, CompletesEachRequestDespiteCancellationAndDestruction) {
  PutObject("key", "body");
  std::vector<Future<Result<StoreResponse>>> results;
  for (int index = 0; index < 100; ++index) {
    const auto& result = results.emplace_back(GetSystemRuntime());
    const StoreRequestId request_id = store_->Submit(
        {.key = "key"},
        [result](Result<StoreResponse> value) { result.SetValue(std::move(value)); });
    if (index % 2 == 0) store_->Cancel(request_id);
  }
  store_.reset();
  for (const auto& result : results) {
    EXPECT_THAT(result.WaitForValue().status().code(),
                testing::AnyOf(StatusCode::kOk, StatusCode::kCancelled));
  }
}

std::vector<std::string> GetStoreNames() {
  if (GetProcessVariable("COLDPAGE_TEST_STORE").empty()) return {"Memory", "File", "Rig"};
  return {"Memory", "File", "Rig", "External"};
}

INSTANTIATE_TEST_SUITE_P(Stores, StoreContractTest, testing::ValuesIn(GetStoreNames()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace coldpage
