#include "fetch/conditional_object.h"

#include <gmock/gmock.h>

#include "tests/support/assertions.h"
#include "tests/support/memory_store.h"

namespace coldpage {
namespace {

TEST(ConditionalObjectTest, EditReceivesItsOwnResultAfterALostReply) {
  const auto store = std::make_shared<MemoryStore>();
  store->SetFaultHook([is_lost = false](const StoreRequest& request) mutable {
    const bool is_first_write =
        request.method == StoreMethod::kPut && !std::exchange(is_lost, true);
    return is_first_write ? StoreFault::LoseReply() : StoreFault();
  });
  FetchScheduler scheduler(GetSystemRuntime(), store);
  std::vector<std::string> bodies;
  const auto append_byte = [&](const StoreResponse& stored) {
    return std::optional(Bytes(bodies.emplace_back(stored.body.view()) + "x"));
  };
  EXPECT_OK(ConditionalObject(scheduler, "key", {}).UpdateObject(append_byte, {2}));
  EXPECT_THAT(bodies, testing::ElementsAre("", "x"));
}

TEST(ConditionalObjectTest, UpdateOverwritesNoConcurrentWrite) {
  FetchScheduler scheduler(GetSystemRuntime(), std::make_shared<MemoryStore>());
  const ConditionalObject object(scheduler, "key", {});
  int edit_count = 0;
  const auto cause_conflict = [&](const StoreResponse& stored) {
    EXPECT_OK(object.WriteObject(stored.etag, Bytes(std::to_string(++edit_count))));
    return std::optional(Bytes(std::string("stale")));
  };
  EXPECT_STATUS(object.UpdateObject(cause_conflict, {3}), kBusy);
  EXPECT_EQ(GetValueOrThrow(object.ReadObject()).body.view(), "3");
}

}  // namespace
}  // namespace coldpage
