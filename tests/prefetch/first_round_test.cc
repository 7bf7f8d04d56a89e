// Wakes with real fleet-wide state: which objects round 1 requests, and whether they suffice.

#include <gmock/gmock.h>

#include "prefetch/analysis/statement_keys.h"
#include "prefetch/prefetcher.h"
#include "snapshot/section_store.h"
#include "tests/prefetch/page_trace.h"
#include "tests/prefetch/replay.h"
#include "tests/support/assertions.h"
#include "tests/support/packed_database.h"
#include "tests/support/test_files.h"

namespace coldpage {
namespace {

// The account ids have so much entropy that their sections are stored in parts.
constexpr const char* kAuditLogSql = R"(
  CREATE TABLE accounts(id INTEGER PRIMARY KEY, profile);
  CREATE TABLE events(id INTEGER PRIMARY KEY, time, account_id REFERENCES accounts, body,
                      actor_id REFERENCES accounts);
  CREATE TEMP TABLE numbers AS
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 220000)
    SELECT i, (i * 2654435761 % 2147483647) * (i * 40503 % 2147483629) AS hash FROM n;
  INSERT OR IGNORE INTO accounts SELECT hash, zeroblob(40) FROM numbers ORDER BY hash;
  INSERT INTO events SELECT i, 1000000 + 50 * i, hash, zeroblob(40),
      lag(hash, 999, hash) OVER (ORDER BY i)
    FROM numbers;
  CREATE INDEX events_time ON events(time);
  CREATE INDEX events_account ON events(account_id);)";

constexpr const char* kEventJoinSql =
    "SELECT body, profile FROM events e JOIN accounts a ON a.id = e.account_id ";

struct WakeResult {
  std::vector<std::string> object_names;          // Of round 1.
  std::vector<std::string> late_section_reasons;  // Of the requests for sections after round 1.
  bool has_all_pages = false;
  bool has_two_rounds = false;

  ptrdiff_t CountObjects(std::string_view section_name) const {
    return std::ranges::count_if(object_names,
                                 [&](auto& name) { return name.starts_with(section_name); });
  }
};

class FirstRoundTest : public testing::Test {
 protected:
  FirstRoundTest() {
    RunSqlOnFile(path_, kAuditLogSql);
    database_.ImportFile(path_);
    fleet_state_->RecordSizeClass(database_.GetName(), GetSizeClass(*database_.GetSnapshot()));
  }

  WakeResult RunWake(const BoundStatement& statement) {
    const StatementKeys keys{statement.sql, ListStatementKeys(statement)};
    return RunWakeWithHint(statement,
                           fleet_state_->PredictColdStart(database_.GetName(), {&keys, 1}),
                           database_.GetScheduler());
  }

  // `scheduler` supplies the planner's cost model.
  WakeResult RunWakeWithHint(const BoundStatement& statement, const ColdStartHint& hint,
                             FetchScheduler& scheduler) {
    const auto loader = database_.CreateColdLoader();
    loader->StartColdLoad(hint, {}, [](const std::optional<Content>&) {});
    const auto snapshot = GetValueOrThrow(loader->LoadSnapshot(database_.GetContent(), {}));
    const auto trace = std::make_shared<QueryTrace>(GetSystemRuntime().GetTime());
    Prefetcher::Create(scheduler, *fleet_state_, {})
        ->PrefetchStatements(snapshot, {&statement, 1}, {.trace = trace});
    WakeResult result;
    for (const SectionEstimate& object : hint.sections) result.object_names.push_back(object.name);
    for (const FetchEvent& event : trace->GetEvents()) {
      if (event.reason.starts_with("section ")) result.late_section_reasons.push_back(event.reason);
    }
    result.has_all_pages = std::ranges::all_of(
        TracePageReads(path_, snapshot->GetPageSize(), {&statement, 1}),
        [&](auto& read) { return snapshot->IsPageRequested(read.page_number); });
    result.has_two_rounds =
        result.has_all_pages && std::ranges::all_of(trace->GetEvents(), [](auto& event) {
          return event.reason.ends_with("exact leaves");
        });
    return result;
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.GetPath("audit.db");
  PackedDatabase database_;
  std::shared_ptr<FleetState> fleet_state_ = FleetState::Create(database_.GetScheduler());
};

TEST_F(FirstRoundTest, RequestsOnlyThePartOfTheSeekKey) {
  const std::string feed_sql =
      kEventJoinSql + std::string("WHERE time <= :time ORDER BY time DESC LIMIT 20");
  const WakeResult unknown = RunWake({feed_sql, {int64_t{5'000'000}}});
  EXPECT_TRUE(unknown.has_two_rounds);
  EXPECT_EQ(unknown.CountObjects("events-2"), 1);
  // Multiples of 2^20 are the first keys of their buckets, and some are outside the tree.
  for (int64_t time = 0; time < 14'000'000; time += 1 << 20) {
    const WakeResult result = RunWake({feed_sql, {}, {{"time", static_cast<double>(time)}}});
    EXPECT_TRUE(result.has_two_rounds) << "time=" << time;
    EXPECT_EQ(result.CountObjects("events-2"), 1) << "time=" << time;
  }

  for (const char* suffix : {"ORDER BY time DESC LIMIT 9", "WHERE time = 7000000"}) {
    RunWake({kEventJoinSql + std::string(suffix)});
    const WakeResult result = RunWake({kEventJoinSql + std::string(suffix)});
    EXPECT_TRUE(result.has_two_rounds) << suffix;
    EXPECT_EQ(result.CountObjects("events-2"), 1) << suffix;
  }

  for (int64_t row = 1; row < 9; ++row) {
    const int64_t account_id = (row * 2654435761 % 2147483647) * (row * 40503 % 2147483629);
    const WakeResult result =
        RunWake({fmt::format("SELECT body FROM events WHERE account_id = {}", account_id)});
    EXPECT_TRUE(result.has_two_rounds) << "row=" << row;
    EXPECT_THAT(result.object_names,
                testing::ElementsAre(testing::StartsWith("events_account-0-p")))
        << "row=" << row;
  }
}

TEST_F(FirstRoundTest, RequestsAllPartsIfOneDoesNotSuffice) {
  const ptrdiff_t part_count = std::ranges::count_if(
      database_.GetSnapshot()->OpenJoinIndex()->ListSections(),
      [](const SectionInfo& object) { return object.name.starts_with("events-2-p"); });
  ASSERT_GE(part_count, 4);
  for (const char* suffix :
       {"WHERE time > 2000000 ORDER BY time LIMIT 2000", "WHERE time BETWEEN 2000000 AND 2000500",
        "WHERE time IN (2000000, 9000000)", "WHERE e.id = 77777"}) {
    RunWake({kEventJoinSql + std::string(suffix)});
    EXPECT_EQ(RunWake({kEventJoinSql + std::string(suffix)}).CountObjects("events-2"), part_count)
        << suffix;
  }
  // The key is taken for the last value of the CASE, until a wake finds its rows absent.
  const BoundStatement statement{
      kEventJoinSql + std::string("WHERE time = CASE WHEN ? THEN ? ELSE ? END"),
      {int64_t{1}, int64_t{5'500'000}, int64_t{6'500'000}}};
  RunWake(statement);
  EXPECT_FALSE(RunWake(statement).has_two_rounds);
  EXPECT_TRUE(RunWake(statement).has_two_rounds);
}

// An awake tenant has the parts that its earlier statements and its hydration have loaded.
TEST_F(FirstRoundTest, PlanWithThePartOfAnotherKeyDoesNotWidenLaterWakes) {
  const std::string sql =
      "SELECT a.profile, b.profile FROM events e JOIN accounts a ON a.id = e.account_id "
      "JOIN accounts b ON b.id = e.actor_id WHERE time <= ? ORDER BY time DESC LIMIT 20";
  const BoundStatement statement{sql, {int64_t{5'500'000}}};
  const auto predict_hint = [&](const BoundStatement& bound) {
    const StatementKeys keys{bound.sql, ListStatementKeys(bound)};
    return fleet_state_->PredictColdStart(database_.GetName(), {&keys, 1});
  };
  RunWake(statement);
  const ColdStartHint keyed_hint = predict_hint(statement);
  const ColdStartHint other_hint = predict_hint({sql, {int64_t{6'500'000}}});
  ASSERT_EQ(other_hint.sections.size(), keyed_hint.sections.size());
  int replaced_count = 0;
  for (size_t index = 0; index < keyed_hint.sections.size(); ++index) {
    const std::string& name = keyed_hint.sections[index].name;
    if (other_hint.sections[index].name == name) continue;
    ++replaced_count;
    ColdStartHint hint = keyed_hint;
    hint.sections[index] = other_hint.sections[index];
    EXPECT_FALSE(RunWakeWithHint(statement, hint, database_.GetScheduler()).has_two_rounds) << name;
    const WakeResult result = RunWake(statement);
    EXPECT_TRUE(result.has_two_rounds) << name;
    ASSERT_EQ(result.object_names.size(), keyed_hint.sections.size()) << name;
  }
  EXPECT_EQ(replaced_count, 3);
}

TEST_F(FirstRoundTest, PlanWithoutPredictedSectionsRequestsOnlyThePartOfTheSeekKey) {
  const std::string join_sql = kEventJoinSql + std::string("WHERE time = ");
  FetchScheduler scheduler(GetSystemRuntime(), std::make_shared<MemoryStore>(),
                           {.fixed_cost_inputs = kSaturatedNodeCosts});
  const auto is_event_part = testing::StartsWith("section events-2-p");
  const WakeResult result = RunWakeWithHint({join_sql + "7000000"}, {}, scheduler);
  EXPECT_THAT(result.late_section_reasons, testing::Contains(is_event_part).Times(1));
  EXPECT_TRUE(result.has_all_pages);
}

TEST_F(FirstRoundTest, PlanDoesNotWaitForThePartsOfOtherKeys) {
  const BoundStatement statement{kEventJoinSql + std::string("WHERE time = 7000000")};
  RunWake(statement);
  const std::vector<std::string> keyed_names = RunWake(statement).object_names;
  const StatementKeys text_only{statement.sql};
  const ColdStartHint hint = fleet_state_->PredictColdStart(database_.GetName(), {&text_only, 1});
  ASSERT_GT(hint.sections.size(), keyed_names.size());
  database_.GetStore().SetFaultHook([&](const StoreRequest& request) {
    const std::string name = request.key.substr(request.key.rfind('/') + 1);
    const bool is_spare = name.starts_with("events") && std::ranges::count(keyed_names, name) == 0;
    return is_spare ? StoreFault::HoldReply() : StoreFault();
  });
  const TimePoint timeout_time = GetSystemRuntime().GetTime() + kHintTimeout;
  EXPECT_TRUE(RunWakeWithHint(statement, hint, database_.GetScheduler()).has_two_rounds);
  EXPECT_LT(GetSystemRuntime().GetTime(), timeout_time);
  EXPECT_TRUE(database_.GetStore().WaitForHeldRequests(1));
  database_.GetStore().ReleaseHeldRequests();
}

TEST(StatementKeysTest, NumbersParametersAsSqliteDoes) {
  const BoundStatement statement{
      "SELECT 'It''s' FROM t WHERE a IN (?, ?) AND b = :name AND c = ?1 AND d = ? AND e = ?9",
      {int64_t{1}, int64_t{2}, {}, 4.5},
      {{"name", Blob{"X"}}}};
  EXPECT_THAT(ListStatementKeys(statement),
              testing::ElementsAre("it's", ConvertToPartKey(int64_t{1}), "X", ConvertToPartKey(1.0),
                                   ConvertToPartKey(int64_t{4}), ""));
}

}  // namespace
}  // namespace coldpage
