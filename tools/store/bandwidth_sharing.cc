#include "tools/store/bandwidth_sharing.h"

#include "tools/store/http_client.h"

namespace coldpage::rig {
namespace {

constexpr std::chrono::milliseconds kTransferReportInterval(10);
// A gateway that has failed stops counting after this time.
constexpr std::chrono::milliseconds kTransferReportLifetime(500);

}  // namespace

double GatewayTransferTable::ExchangeTransferCount(const std::string& gateway_id,
                                                   double transfer_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  entries_.erase(gateway_id);
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  double remote_count = 0;
  for (const auto& [id, entry] : entries_) remote_count += entry.transfer_count;
  if (transfer_count > 0) entries_[gateway_id] = {transfer_count, now + kTransferReportLifetime};
  return remote_count;
}

void ShareBandwidth(const std::stop_token& stop_token, const std::string& coordinator_url,
                    BandwidthAllocator& allocator, const std::function<Profile()>& get_profile) {
  const uint64_t gateway_id = GetSystemRuntime().GenerateRandom();
  HttpClient client;
  bool was_reachable = true;
  allocator.SetRemoteTransferCount(0, std::chrono::steady_clock::now());
  while (!stop_token.stop_requested()) {
    const TimePoint request_time = std::chrono::steady_clock::now();
    const Result<ClientResponse> reply = client.SendRequest(
        {.method = "POST",
         .url = fmt::format("{}/_rig/transfers?gateway={}&count={:.2f}", coordinator_url,
                            gateway_id, allocator.GetWeightedTransferCount(get_profile())),
         .timeout_ms = kTransferReportLifetime.count()});
    const std::optional<double> remote_count =
        reply.ok() ? ParseNumber<double>(reply->body.substr(0, reply->body.find('\n')))
                   : std::nullopt;
    if (remote_count) {
      allocator.SetRemoteTransferCount(*remote_count, request_time);
    } else if (was_reachable) {
      fmt::print(stderr, "coldpage-store: no transfer count from the bandwidth coordinator {}\n",
                 coordinator_url);
    }
    was_reachable = remote_count.has_value();
    std::this_thread::sleep_until(request_time + kTransferReportInterval);
  }
}

}  // namespace coldpage::rig
