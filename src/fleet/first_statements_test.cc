#include "fleet/first_statements.h"

#include <gmock/gmock.h>

#include "tests/support/memory_store.h"

namespace coldpage {
namespace {

using std::chrono::seconds;

class FirstStatementsTest : public testing::Test {
 protected:
  static constexpr std::string_view kOrdersQuery = "SELECT * FROM orders WHERE customer_id = ?";
  static constexpr std::string_view kUsersQuery = "SELECT * FROM users WHERE email = ?";

  FirstStatementsTest() {
    AddDatabase("medium", 200 * kMiB, /*copy_stripe_count=*/22);
    AddDatabase("large", 700 * kMiB, /*copy_stripe_count=*/22);
    AddDatabase("huge", 2 * kGiB, /*copy_stripe_count=*/0);
  }

  void AddDatabase(const std::string& name, uint64_t database_bytes, size_t copy_stripe_count) {
    const SectionUse orders{{.name = "orders-1", .size = database_bytes / 128}, true};
    const SectionUse users{{.name = "users-1", .size = database_bytes / 1024}, true};
    fleet_state_->RecordSizeClass(
        name, {database_bytes, 0, {orders.section, users.section}, copy_stripe_count, 0});
    fleet_state_->RecordStatement(kOrdersQuery, database_bytes, {&orders, 1});
    fleet_state_->RecordStatement(kUsersQuery, database_bytes, {&users, 1});
  }

  FirstStatements::Preparation RecordWake(std::string_view sql_text, Duration time = {}) {
    return statements_.RecordStatement(sql_text, kGiB, TimePoint() + time)
        .value_or(FirstStatements::Preparation());
  }

  std::string PredictNames(const std::string& database_name, const CostInputs& inputs = {}) {
    std::string names;
    for (const SectionEstimate& section :
         statements_.PredictSections(*fleet_state_, database_name, CostModel(inputs))) {
      names += section.name + " ";
    }
    return names;
  }

  FetchScheduler scheduler_{GetSystemRuntime(), std::make_shared<MemoryStore>(), {}};
  const std::shared_ptr<FleetState> fleet_state_ = FleetState::Create(scheduler_);
  FirstStatements statements_;
};

TEST_F(FirstStatementsTest, PredictsOnlySectionsThatTheBundleLacks) {
  EXPECT_EQ(PredictNames("huge"), "");
  RecordWake(kUsersQuery);
  EXPECT_EQ(PredictNames("huge"), "users-1 ");
  EXPECT_EQ(PredictNames("large"), "");
  RecordWake(kOrdersQuery);
  EXPECT_EQ(PredictNames("large"), "orders-1 users-1 ");
  EXPECT_EQ(PredictNames("medium"), "");
  EXPECT_EQ(PredictNames("unlisted"), "");
}

TEST_F(FirstStatementsTest, LimitsSectionsByConnectionsAndPrice) {
  RecordWake(kOrdersQuery);
  RecordWake(kUsersQuery);
  RecordWake(kUsersQuery);
  EXPECT_EQ(PredictNames("huge", {.ready_connection_count = 16}), "");
  EXPECT_EQ(PredictNames("huge", {.ready_connection_count = 33}), "users-1 ");
  EXPECT_EQ(PredictNames("huge", {.spare_fraction = 0.25}), "users-1 ");
}

TEST_F(FirstStatementsTest, ForgetsStatementsThatWakeNoDatabase) {
  RecordWake(kOrdersQuery);
  for (int count = 0; count < 64; ++count) RecordWake(kUsersQuery);
  EXPECT_EQ(PredictNames("huge"), "users-1 ");
}

TEST_F(FirstStatementsTest, PreparesOnlyForRepeatedWakesOfLargeDatabases) {
  EXPECT_FALSE(statements_.RecordStatement("PRAGMA user_version", kGiB, {}).has_value());
  EXPECT_TRUE(statements_.RecordStatement(kUsersQuery, 200 * kMiB, {}).has_value());
  const auto record_wake = [&](Duration time) {
    const auto [refreshes_fleet_state, opens_connections] = RecordWake(kUsersQuery, time);
    return std::pair(refreshes_fleet_state, opens_connections);
  };
  EXPECT_EQ(record_wake(seconds(0)), std::pair(false, false));
  EXPECT_EQ(record_wake(seconds(10)), std::pair(true, false));
  for (int count = 3; count < 8; ++count) {
    EXPECT_EQ(record_wake(seconds(11)), std::pair(false, false));
  }
  EXPECT_EQ(record_wake(seconds(11)), std::pair(false, true));
  EXPECT_EQ(record_wake(seconds(70)), std::pair(true, false));
}

}  // namespace
}  // namespace coldpage
