#include "db/lifecycle/lifecycle.h"
#include "db/manifest/version_selector.h"
#include "tests/simulator/client.h"

namespace coldpage::simulator {
namespace {

// A local clock that is wrong by less cannot be told from a correct one by a Date header.
constexpr Duration kMaxUndetectedSkew = 2200ms;

}  // namespace

void Client::CheckCommitTime(WallTime start_time, WallTime commit_time) const {
  const WallTime end_time = environment_.runtime.GetWallTime();
  // The monotonic clock measures the time in the queue.
  const double drift = std::abs(process_.GetRuntime().GetClockRate() - 1);
  const auto tolerance = kMaxUndetectedSkew + (end_time - start_time) * drift;
  if (commit_time < start_time - tolerance || commit_time > end_time + tolerance) {
    environment_.recorder.ReportViolation(
        "history", "a commit that took {:.0f} ms is dated {:.0f} ms after its start",
        ToMilliseconds(end_time - start_time), ToMilliseconds(commit_time - start_time));
  }
}

Status Client::CheckTimeSelection(const std::string& time) {
  std::string selector = time;
  const Result<VersionInfo> selected = ResolveSelector(GetEngine(), model_.GetName(), selector);
  if (selected.status().code() == StatusCode::kNotFound) return {};
  RETURN_IF_ERROR(selected);
  const uint64_t first_version =
      model_.GetTimeSelections().try_emplace(time, selected->version).first->second;
  if (selected->version != first_version) {
    environment_.recorder.ReportViolation("history", "{} selects version {}, and later version {}",
                                          time, first_version, selected->version);
  }
  return {};
}

Status Client::SelectByTime() {
  return CheckTimeSelection(FormatWallTime(environment_.runtime.GetWallTime()));
}

Status Client::CheckHistory() {
  for (const auto& selection : model_.GetTimeSelections()) {
    RETURN_IF_ERROR(CheckTimeSelection(selection.first));
  }
  std::vector<VersionInfo> versions;
  RETURN_IF_ERROR(ListVersions(GetEngine(), model_.GetName(), {}, [&](const VersionInfo& info) {
    versions.push_back(info);
    return Status();
  }));
  for (const uint64_t version : model_.ListChangedVersions()) {
    if (environment_.config.retains_all_versions &&
        std::ranges::count(versions, version, &VersionInfo::version) == 0) {
      environment_.recorder.ReportViolation("history", "version {} of {} is not retained", version,
                                            model_.GetName());
    }
  }
  const bool reads_all_versions = environment_.random.DrawChance(0.2);
  for (const VersionInfo& info : versions) {
    if (!reads_all_versions && !environment_.random.DrawChance(8.0 / versions.size())) continue;
    RETURN_IF_ERROR(
        ReadSelectedVersion(info.label.empty() ? std::to_string(info.version) : info.label));
    if (!environment_.config.retains_all_versions) continue;
    std::string selector = FormatWallTime(info.time);
    ASSIGN_OR_RETURN(const VersionInfo selected,
                     ResolveSelector(GetEngine(), model_.GetName(), selector));
    if (selected.time != info.time || selected.version < info.version) {
      environment_.recorder.ReportViolation("history", "the time of version {} selects version {}",
                                            info.version, selected.version);
    }
  }
  return {};
}

}  // namespace coldpage::simulator
