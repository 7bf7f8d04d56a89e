#include "db/engine/request_tracking.h"
#include "tests/support/engine_fixture.h"
#include "util/coding.h"

namespace coldpage {
namespace {

using LookupKind = RequestLookup::Kind;

class RequestRecordsTest : public EngineFixture {
 protected:
  TrackedRequest CreateRequest(std::optional<IdempotencyKey> key = {}) {
    const auto time = runtime_.GetWallTime().time_since_epoch() / 1ms;
    return {{{static_cast<uint64_t>(time), runtime_.GenerateRandom()}, key}, {2, 3, 4}};
  }
  static Status Commit(const TestProcess& process, TrackedRequest& request) {
    CommitState commits;
    WriterContext session{&request, &commits};
    return Commit(process, session);
  }
  static Status Commit(const TestProcess& process, WriterContext& session) {
    ASSIGN_OR_RETURN(const auto transaction, process.Open()->BeginWrite({}, session, 5s));
    return CommitIncrement(*transaction).status();
  }
  // Runs a copy of `request` in a new process.
  LookupKind CommitCopy(TrackedRequest request) {
    const Status status = Commit(StartProcess(), request);
    EXPECT_EQ(status.ok(), request.lookup.kind == LookupKind::kAbsent);
    return request.lookup.kind;
  }
  RequestLookup FenceCopies(TrackedRequest request) {
    EXPECT_OK(FenceRequest(*StartProcess().engine, kTenant, request, false, 5s));
    return request.lookup;
  }
};

TEST_F(RequestRecordsTest, CopyDoesNotCommitAtAnyAge) {
  const TrackedRequest request = CreateRequest();
  EXPECT_EQ(CommitCopy(request), LookupKind::kAbsent);
  EXPECT_EQ(CommitCopy(request), LookupKind::kCommitted);
  EXPECT_THAT(FenceCopies(request).position, testing::FieldsAre(2, 3, 4));
  runtime_.SleepFor(31s);
  ASSERT_OK(tool_->Increment());
  EXPECT_EQ(GetManifest().request_log().id_records(), "");
  EXPECT_EQ(CommitCopy(request), LookupKind::kExpired);
  EXPECT_EQ(ReadCold(), 2);
}

TEST_F(RequestRecordsTest, EmptyRecordRefusesADelayedCopy) {
  const TrackedRequest request = CreateRequest();
  EXPECT_EQ(FenceCopies(request).kind, LookupKind::kAbsent);
  EXPECT_EQ(CommitCopy(request), LookupKind::kAborted);
}

TEST_F(RequestRecordsTest, EmptyRecordIsSavedBesideAnOpenTransaction) {
  TestProcess& node = StartNode("node");
  const auto transaction = GetValueOrThrow(node.BeginWrite());
  TrackedRequest request = CreateRequest();
  TrackedRequest delayed_copy = request;
  EXPECT_OK(FenceRequest(*node.engine, kTenant, request, false, 0s));
  EXPECT_OK(CommitIncrement(*transaction));
  EXPECT_STATUS(Commit(node, delayed_copy), kOverloaded);
  EXPECT_EQ(delayed_copy.lookup.kind, LookupKind::kAborted);
  EXPECT_EQ(ReadCold(), 1);
}

TEST_F(RequestRecordsTest, EmptyRecordRefusesTheCopyThatHoldsTheWriterLock) {
  const TestProcess& node = StartNode("node");
  TrackedRequest request = CreateRequest();
  TrackedRequest running_copy = request;
  CommitState commits;
  WriterContext session{&running_copy, &commits};
  const auto transaction = GetValueOrThrow(node.Open()->BeginWrite({}, session, 5s));
  EXPECT_OK(FenceRequest(*node.engine, kTenant, request, false, 0s));
  EXPECT_STATUS(CommitIncrement(*transaction), kOverloaded);
  EXPECT_EQ(ReadCold(), 0);
}

TEST_F(RequestRecordsTest, FailureRefusesOnlyTheSameKeyAndBody) {
  TrackedRequest repetition = CreateRequest(IdempotencyKey{7, 8});
  repetition.has_final_reply = true;
  EXPECT_EQ(FenceCopies(repetition).kind, LookupKind::kAbsent);
  runtime_.SleepFor(24h - 10s);
  ASSERT_OK(tool_->Increment());
  EXPECT_EQ(CommitCopy(CreateRequest(IdempotencyKey{7, 8})), LookupKind::kKeyFailed);
  EXPECT_EQ(CommitCopy(CreateRequest(IdempotencyKey{7, 9})), LookupKind::kAbsent);
}

TEST_F(RequestRecordsTest, FailureIsRecordedOnceAFullKeyListExpires) {
  TrackedRequest request = CreateRequest(IdempotencyKey{7, 8});
  // The encoding is direct, because each insertion searches the whole list.
  std::string key_records;
  for (uint64_t index = 0; index < RequestRecords::kMaxKeyCount; ++index) {
    AppendVarint(key_records, index == 0 ? request.identity.id.time : 0);
    AppendFixed(key_records, index + 100);
    key_records.append(3, '\0');
  }
  Manifest manifest = GetManifest();
  manifest.mutable_request_log()->set_key_records(key_records);
  store_.PutObject(GetManifestKey(kTenant), GetValueOrThrow(EncodeManifest(manifest)));
  const TestProcess& node = StartNode("node");
  request.has_final_reply = true;
  EXPECT_STATUS(FenceRequest(*node.engine, kTenant, request, false, 5s), kOverloaded);
  runtime_.SleepFor(151s);
  request.identity.id = CreateRequest().identity.id;
  EXPECT_OK(FenceRequest(*node.engine, kTenant, request, false, 5s));
  EXPECT_EQ(CommitCopy(CreateRequest(IdempotencyKey{7, 8})), LookupKind::kKeyFailed);
}

TEST_F(RequestRecordsTest, UnresolvedCommitRefusesACopy) {
  TrackedRequest first = CreateRequest();
  TrackedRequest second = first;
  tool_->FailManifestWrites({.reply_delay = 1500ms});
  const auto result = StartTask([&] { return Commit(*tool_, first); });
  runtime_.SleepFor(500ms);
  EXPECT_STATUS(Commit(*tool_, second), kOverloaded);
  EXPECT_OK(result.WaitForValue());
  EXPECT_EQ(ReadCold(), 1);
}

TEST_F(RequestRecordsTest, RequestStopsAfterATakeover) {
  TrackedRequest request = CreateRequest();
  CommitState commits;
  WriterContext session{&request, &commits};
  ASSERT_OK(Commit(*tool_, session));
  ASSERT_OK(Commit(*tool_, session));
  ASSERT_OK(StartProcess().Increment());
  EXPECT_STATUS(Commit(*tool_, session), kFenced);
  EXPECT_TRUE(commits.HasSavedCommit());
  EXPECT_FALSE(commits.IsLastCommitSaved());
}

TEST_F(RequestRecordsTest, AdmittedRequestDoesNotExpire) {
  TrackedRequest slow = CreateRequest();
  TrackedRequest other = CreateRequest();
  ASSERT_OK(Commit(*tool_, other));
  ASSERT_OK(AdmitRequest(*tool_->engine, kTenant, slow));
  runtime_.SleepFor(1min);
  ASSERT_OK(tool_->Increment());
  EXPECT_OK(Commit(*tool_, slow));
}

TEST_F(RequestRecordsTest, NextQueueAdmitsOnlyRunningRequestsWithoutRecord) {
  TestProcess& process = StartProcess();
  TrackedRequest slow = CreateRequest();
  TrackedRequest later_copy = slow;
  TrackedRequest repeated = CreateRequest();
  TrackedRequest saved_copy = repeated;
  ASSERT_OK(AdmitRequest(*process.engine, kTenant, slow));
  ASSERT_OK(AdmitRequest(*process.engine, kTenant, repeated));
  ASSERT_OK(Commit(*tool_, saved_copy));
  TrackedRequest other = CreateRequest();
  ASSERT_OK(Commit(process, other));
  runtime_.SleepFor(1min);
  ASSERT_OK(process.Increment());
  EXPECT_STATUS(Commit(process, later_copy), kOverloaded);
  EXPECT_STATUS(Commit(process, repeated), kOverloaded);
  EXPECT_OK(Commit(process, slow));
}

TEST_F(RequestRecordsTest, KeyLastsADayAndSurvivesADeletion) {
  const IdempotencyKey key{1, 2};
  EXPECT_EQ(CommitCopy(CreateRequest(key)), LookupKind::kAbsent);
  ASSERT_OK(DeleteDatabase(*tool_->engine, kTenant));
  ASSERT_OK(CreateDatabase(*tool_->engine, kTenant));
  runtime_.SleepFor(24h - 10s);
  ASSERT_OK(StartProcess().Increment());
  const TrackedRequest delayed = CreateRequest(key);
  EXPECT_EQ(CommitCopy(CreateRequest(key)), LookupKind::kCommitted);
  EXPECT_EQ(CommitCopy(CreateRequest(IdempotencyKey{1, 3})), LookupKind::kKeyReused);
  runtime_.SleepFor(1min);
  ASSERT_OK(StartProcess().Increment());
  EXPECT_EQ(CommitCopy(delayed), LookupKind::kExpired);
  EXPECT_EQ(CommitCopy(CreateRequest(key)), LookupKind::kAbsent);
}

TEST(RequestRecordLimitTest, LaterKeysDisplaceAKeyOnlyAfterTwoMinutes) {
  RequestRecords records{Manifest()};
  for (uint64_t index = 0; index <= RequestRecords::kRetainedKeyCount; ++index) {
    ASSERT_OK(records.RecordCommit({{index, index}, IdempotencyKey{index}}, {0, 1}, 0));
  }
  const auto look_up_key = [&](uint64_t key_hash, uint64_t now) {
    records.RemoveExpiredRecords(now);
    return records.LookUpRequest({{now, UINT64_MAX}, IdempotencyKey{key_hash}}, false).kind;
  };
  EXPECT_EQ(look_up_key(0, 5000), LookupKind::kCommitted);
  EXPECT_EQ(records.LookUpRequest({{2048, 2048}}, false).kind, LookupKind::kExpired);
  EXPECT_EQ(records.LookUpRequest({{2049, 2049}}, false).kind, LookupKind::kCommitted);
  EXPECT_EQ(look_up_key(0, 120'000), LookupKind::kCommitted);
  EXPECT_EQ(look_up_key(0, 151'000), LookupKind::kAbsent);
  EXPECT_EQ(look_up_key(1, 151'000), LookupKind::kCommitted);
}

TEST(RequestRecordLimitTest, FailuresDisplaceOnlyFailures) {
  RequestRecords records{Manifest()};
  ASSERT_OK(records.RecordCommit({{}, IdempotencyKey{0}}, {0, 1}, 0));
  for (uint64_t index = 1; index <= RequestRecords::kRetainedKeyCount + 1; ++index) {
    ASSERT_OK(records.RecordFailure({index}, 1));
  }
  const auto look_up_key = [&](uint64_t key_hash, uint64_t now) {
    records.RemoveExpiredRecords(now);
    return records.LookUpRequest({{now, UINT64_MAX}, IdempotencyKey{key_hash}}, false).kind;
  };
  EXPECT_EQ(look_up_key(1, 120'000), LookupKind::kKeyFailed);
  EXPECT_EQ(look_up_key(1, 151'000), LookupKind::kAbsent);
  EXPECT_EQ(records.LookUpRequest({{120'000, 1}, IdempotencyKey{1}}, false).kind,
            LookupKind::kExpired);
  EXPECT_EQ(look_up_key(0, 151'000), LookupKind::kCommitted);
  EXPECT_EQ(look_up_key(2, 151'000), LookupKind::kKeyFailed);
}

}  // namespace
}  // namespace coldpage
