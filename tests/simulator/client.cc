#include "tests/simulator/client.h"

namespace coldpage::simulator {
namespace {

bool IsExplainedByFaults(StatusCode code, const ScheduleConfig& config) {
  switch (code) {
    case StatusCode::kCorrupt:
    case StatusCode::kUnsupported:  // A damaged format version.
      return config.store_faults.damaged_reply > 0;
    case StatusCode::kPermissionDenied:
      return config.store_faults.denial > 0;
    case StatusCode::kInvalidArgument:
    case StatusCode::kPreconditionFailed:
    case StatusCode::kOutOfRange:
    case StatusCode::kLimitExceeded:
    case StatusCode::kIoError:
    case StatusCode::kInternal:
      return false;
    default:
      return true;
  }
}

}  // namespace

Status Client::RunOperation(std::string_view name, Operation operation) {
  Recorder& recorder = environment_.recorder;
  recorder.LogEvent("p{} {} {} begins", process_.GetId(), name, model_.GetName());
  Status status = (this->*operation)();
  if (process_.IsCrashed()) return status;
  recorder.LogEvent("p{} {} {} ends: {} {}", process_.GetId(), name, model_.GetName(),
                    GetStatusCodeName(status.code()), status.message());
  recorder.CountEvent(fmt::format("result: {}: {}", name, GetStatusCodeName(status.code())));
  recorder.AddToHash(static_cast<uint64_t>(status.code()));
  if (!IsExplainedByFaults(status.code(), environment_.config)) {
    recorder.ReportViolation("error codes", "{} fails with {}", name, status.ToString());
  }
  return status;
}

ChangeCount Client::GetRequiredChangeCount() const {
  const bool depends_on_clocks = process_.GetOptions().lease.has_value();
  return depends_on_clocks && !environment_.config.has_bounded_drift
             ? 0
             : model_.GetAcknowledgedCount();
}

std::string Client::DrawSelector(const DatabaseModel& model) {
  Random& random = environment_.random;
  const Manifest& manifest = environment_.checker.GetManifest(model.GetName());
  if (manifest.retained().empty() || random.DrawChance(manifest.archive().empty() ? 0.2 : 0.6)) {
    return std::to_string(random.DrawInteger(0, model.GetVersion()));
  }
  const RetainedVersion& retained = manifest.retained(random.DrawIndex(manifest.retained_size()));
  return retained.label().empty() ? std::to_string(retained.version()) : retained.label();
}

void Client::DelayByChance() {
  if (environment_.has_faults && environment_.random.DrawChance(0.15)) {
    process_.GetRuntime().SleepFor(
        environment_.random.DrawLogUniform(1ms, environment_.config.max_fault_duration));
  }
}

void Client::FinishChange(Change& change, const Status& status) {
  if (process_.IsCrashed()) return;
  model_.FinishChange(change, status);
  if (status.ok()) StartLeaseReads();
}

void Client::StartLeaseReads() {
  for (Process& process : cluster_.GetProcesses()) {
    if (!process.GetOptions().lease) continue;
    process.StartOperation([client = Client(environment_, cluster_, process, model_)]() mutable {
      if ((*client.GetEngine().OpenDatabase(client.model_.GetName()))->CanReadUnderLease()) {
        std::ignore = client.RunOperation("read", &Client::ReadCurrentVersion);
      }
    });
  }
}

}  // namespace coldpage::simulator
