#include "fetch/racing_write_probe.h"

namespace coldpage {
namespace {

constexpr size_t kRacingWriteCount = 3;

// A retry would race with nothing, and an error proves nothing.
FetchOptions GetRaceOptions() {
  return {.context = {.priority = Priority::kControl, .reason = "probe racing writes"},
          .should_retry = false,
          .timeout = std::chrono::seconds(2)};
}

// Returns the ETag of the write that succeeded, or an empty one if none did.
Result<std::string> RaceWrites(FetchScheduler& scheduler, const StoreRequest& request,
                               std::string_view condition) {
  std::vector<std::string> etags(kRacingWriteCount);
  RETURN_IF_ERROR(
      RunInParallel(scheduler.GetRuntime(), etags.size(), etags.size(), [&](size_t index) {
        StoreRequest write = request;
        write.method = StoreMethod::kPut;
        write.body = Bytes(fmt::format("{} {}", condition, index));
        const Result<StoreResponse> response = scheduler.Execute(write, GetRaceOptions());
        if (response.ok()) etags[index] = response->etag;
        return Status();
      }));
  std::erase(etags, "");
  if (etags.size() <= 1) return etags.empty() ? std::string() : etags.front();
  return MakeError(
      StatusCode::kUnsupported,
      "the store ignores {} when writes race, so concurrent writers would lose commits", condition);
}

}  // namespace

Status ProbeRacingWrites(FetchScheduler& scheduler) {
  const std::string key = fmt::format("probes/{:016x}", scheduler.GetRuntime().GenerateRandom());
  Result<std::string> etag =
      RaceWrites(scheduler, {.key = key, .if_none_match = "*"}, "If-None-Match");
  if (etag.ok() && !etag->empty()) {
    etag = RaceWrites(scheduler, {.key = key, .if_match = *etag}, "If-Match");
  }
  // An object that is left behind is a few bytes and affects nothing.
  std::ignore = scheduler.Execute({.method = StoreMethod::kDelete, .key = key}, GetRaceOptions());
  return etag.status();
}

}  // namespace coldpage
