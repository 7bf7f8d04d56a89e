#include "fetch/cost_model.h"

#include <algorithm>
#include <cmath>

#include "util/bytes.h"

namespace coldpage {
namespace {

// The CPU time to receive a byte over TLS, and to sign, send and complete a request.
constexpr double kCpuSecondsPerByte = 2e-9;
constexpr double kCpuSecondsPerRequest = 125e-6;
// The store's fee for a request, which does not depend on the load, counts as much as its CPU time.
constexpr double kFeeSecondsPerRequest = kCpuSecondsPerRequest;
// A burst needs new connections, each of which serves only a few requests.
constexpr double kHandshakesPerSaturatedRequest = 1.0 / 8;
// Prices rise faster than the spare capacity falls, because queueing delays do.
constexpr double kLoadPriceExponent = 1.5;
// Even on a store without latency, a further round costs a planning pass and thread handoffs.
constexpr Duration kMinRoundTime = std::chrono::milliseconds(10);
constexpr double kMaxEstimateSeconds = 1e5;

Duration ToBoundedDuration(double seconds) {
  return Duration(std::llround(std::min(seconds, kMaxEstimateSeconds) * 1e9));
}

}  // namespace

Duration EstimateFetchCpuTime(FetchSize size) {
  return ToBoundedDuration(size.request_count * kCpuSecondsPerRequest +
                           size.byte_count * kCpuSecondsPerByte);
}

Duration CostModel::EstimateRoundTime(size_t request_count) const {
  return EstimateFetchTime({.request_count = request_count});
}

Duration CostModel::EstimateTransferTime(uint64_t byte_count) const {
  return ToBoundedDuration(byte_count / (inputs_.node_bytes_per_second * inputs_.spare_fraction));
}

Duration CostModel::EstimateFetchTime(FetchSize size) const {
  return EstimateHedgedRound(size).time;
}

Duration CostModel::EstimateCpuTime(Duration nominal_time) const {
  return ToBoundedDuration(ToSeconds(nominal_time) * inputs_.cpu_slowdown);
}

Duration CostModel::GetPrice(FetchSize size) const {
  const double request_spare_fraction =
      std::max(inputs_.spare_fraction, inputs_.min_request_spare_fraction);
  const double handshake_seconds = (1 - request_spare_fraction) * kHandshakesPerSaturatedRequest *
                                   ToSeconds(inputs_.connection_setup_time);
  const double request_seconds = (kCpuSecondsPerRequest + handshake_seconds) /
                                     std::pow(request_spare_fraction, kLoadPriceExponent) +
                                 kFeeSecondsPerRequest;
  const double byte_seconds =
      kCpuSecondsPerByte / std::pow(inputs_.spare_fraction, kLoadPriceExponent);
  return ToBoundedDuration(size.request_count * request_seconds + size.byte_count * byte_seconds);
}

Duration CostModel::EstimateFetchCost(FetchSize size) const {
  return EstimateHedgedRound(size).cost;
}

Duration CostModel::EstimateSpeculationCost(FetchSize extra, FetchSize base) const {
  FetchSize sum = base;
  sum += extra;
  return std::max(EstimateFetchCost(sum) - EstimateFetchCost(base), GetPrice(extra));
}

uint64_t CostModel::GetSpeculationBudget(Duration saved_time) const {
  const Duration cost_per_mebibyte = GetPrice({1, kMiB}) + EstimateTransferTime(kMiB);
  return static_cast<uint64_t>(std::clamp(ToSeconds(saved_time), 0.0, kMaxEstimateSeconds) /
                               ToSeconds(cost_per_mebibyte) * kMiB);
}

// A round ends when its slowest request has crossed its connection, or when all bytes have crossed
// the node's link, which starts to fill with the first reply.
CostModel::HedgedRound CostModel::EstimateHedgedRound(FetchSize size) const {
  if (size.request_count == 0) return {};
  const Duration connection_time =
      ToBoundedDuration(size.GetMaxRequestBytes() / inputs_.connection_bytes_per_second);
  const Duration price = GetPrice(size);
  HedgedRound best{.cost = Duration::max()};
  for (int copy_count = 1; copy_count <= inputs_.copy_count; ++copy_count) {
    const double new_connection_count = std::max(
        static_cast<double>(size.request_count) * copy_count - inputs_.ready_connection_count, 0.0);
    const Duration time =
        ToBoundedDuration(new_connection_count * ToSeconds(inputs_.connection_setup_time)) +
        std::max({kMinRoundTime, EstimateSlowestLatency(size.request_count, copy_count),
                  inputs_.low_latency + copy_count * EstimateTransferTime(size.byte_count)}) +
        connection_time;
    if (const Duration cost = time + copy_count * price; cost < best.cost)
      best = {time, cost, copy_count};
  }
  return best;
}

Duration CostModel::EstimateSlowestLatency(size_t request_count, int copy_count) const {
  const double quantile = 1 - std::pow(1 - std::pow(0.5, 1.0 / request_count), 1.0 / copy_count);
  // The distribution is taken to be linear on each side of its median. Late hedges cut off its
  // tail.
  const Duration spread = quantile < 0.5 ? inputs_.median_latency - inputs_.low_latency
                                         : inputs_.high_latency - inputs_.median_latency;
  return inputs_.median_latency + ToBoundedDuration(ToSeconds(spread) * (quantile - 0.5) / 0.45);
}

}  // namespace coldpage
