#include "tests/simulator/schedule_config.h"

namespace coldpage::simulator {
namespace {

StoreFaultRates DrawStoreFaultRates(Random& random, bool has_damage) {
  const auto draw_rate = [&] { return random.DrawOneOf({0.0, 0.0, 0.0, 0.01, 0.04, 0.15}); };
  return {.rejection = draw_rate(),
          .denial = draw_rate() / 2,
          .lost_reply = draw_rate(),
          .late_write = draw_rate(),
          .duplicate_write = draw_rate(),
          .slow_request = draw_rate() / 2,
          .slow_reply = draw_rate() / 2,
          .damaged_reply = has_damage ? draw_rate() : 0,
          .process_fault = draw_rate() / 4};
}

void AdaptToSql(ScheduleConfig& config, Random& random) {
  std::ranges::fill(config.process_kinds, ProcessKind::kNode);
  config.database_names.resize(1);
  config.checks_recovery = config.has_bounded_drift && random.DrawChance(0.25);
  // A 403 refuses queued commits, as a takeover does, but does not take a lease duration.
  if (random.DrawChance(0.3)) config.store_faults.denial = 0.15;
}

}  // namespace

ScheduleConfig DrawScheduleConfig(Random& random, WorkloadKind workload) {
  using enum ProcessKind;
  ScheduleConfig config;
  config.process_kinds.resize(random.DrawInteger(2, 4));
  const bool has_leases = random.DrawChance(0.8);
  for (ProcessKind& kind : config.process_kinds) {
    kind = has_leases ? random.DrawOneOf({kNode, kNode, kEmbeddedLease, kUnleased}) : kUnleased;
  }
  config.database_names = {"a"};
  if (random.DrawChance(0.35)) config.database_names.emplace_back("b");

  config.store_latency = random.DrawOneOf<Duration>({1ms, 10ms, 40ms, 100ms});
  config.lease_duration = random.DrawOneOf<Duration>({1000ms, 2000ms, 3500ms});
  config.has_previous_format = random.DrawChance(0.3);
  config.max_fault_duration = random.DrawOneOf({1, 2, 4}) * config.lease_duration;
  config.workload_duration = random.DrawInteger(2, 6) * config.lease_duration;
  config.operation_count = random.DrawInteger(10, 50);
  config.process_fault_count = random.DrawInteger(0, 5);

  config.has_bounded_drift = random.DrawChance(0.85);
  if (config.has_bounded_drift && random.DrawChance(0.3)) {
    config.reader_grace_period = random.DrawOneOf<Duration>({1s, 2s});
  }
  config.retains_all_versions = random.DrawChance(0.4);
  config.has_damage = random.DrawChance(0.15);
  config.has_disk_caches = random.DrawChance(0.2);
  config.has_single_placement_node = random.DrawChance(0.6);
  config.store_faults = DrawStoreFaultRates(random, config.has_damage);
  config.scheduling_faults = {
      .preemption_probability = random.DrawOneOf({0.0, 0.003, 0.03}),
      .max_preemption_duration = random.DrawOneOf<Duration>({100us, config.store_latency}),
      .stall_probability = random.DrawOneOf({0.0, 0.003, 0.02}),
      .max_stall_duration = config.max_fault_duration};
  if (workload == WorkloadKind::kSql) AdaptToSql(config, random);
  return config;
}

ProcessClock DrawProcessClock(Random& random, bool has_bounded_drift) {
  // A lease tolerates clock rates with a ratio of 0.9, and 0.948 / 1.052 is just above that.
  return {.rate = has_bounded_drift ? random.DrawOneOf({0.948, 1.0, 1.052})
                                    : random.DrawOneOf({0.3, 0.7, 1.0, 1.5, 3.0}),
          .boot_offset = random.DrawUniform(1000h),
          .wall_offset = has_bounded_drift
                             ? random.DrawUniform(kMaxWallClockSkew) - kMaxWallClockSkew / 2
                             : random.DrawUniform(60s) - 30s};
}

EngineOptions DrawEngineOptions(Random& random, const ScheduleConfig& config) {
  EngineOptions options;
  if (config.has_previous_format) options.store_format = kOldestWritableStoreFormat;
  options.cache.memory_bytes = random.DrawOneOf({8 * kKiB, kMiB, kMiB});
  options.fetch.max_copy_count = random.DrawOneOf({1, 1, 3});
  options.pack_limits = {.max_inline_commit_bytes = random.DrawOneOf<uint64_t>({300, 1000, 8000}),
                         .flush_log_bytes = random.DrawOneOf<uint64_t>({300, 1500, 4000}),
                         .max_log_bytes = random.DrawOneOf<uint64_t>({1500, 100'000, 100'000}),
                         .compaction_overlay_bytes = random.DrawOneOf<uint64_t>({40, 150, 4000})};
  if (options.pack_limits.flush_log_bytes < 4000) options.pack_limits.min_saved_boot_bytes = 0;
  if (options.pack_limits.flush_log_bytes < 1500) options.pack_limits.min_kept_part_bytes = 1;
  options.limits = {.commit_timeout = random.DrawOneOf<Duration>({1s, 3s, 8s}),
                    .write_attempt_timeout = random.DrawOneOf<Duration>({300ms, 2s}),
                    .takeover_timeout = 3 * config.lease_duration,
                    .rewrite_publish_delay = random.DrawOneOf<Duration>({0ms, 200ms, 1s}),
                    .boot_hint_delay = random.DrawOneOf<Duration>({500ms, 3s}),
                    .idle_timeout = random.DrawOneOf<Duration>({0s, 1s, 5min}),
                    .feed_record_lifetime = random.DrawOneOf<Duration>({500ms, 2s, 40s}),
                    .max_open_database_count = random.DrawOneOf<size_t>({1, 100}),
                    .history_epoch_count = random.DrawOneOf({1, 2, 32}),
                    .index_node_entry_count = random.DrawOneOf({2, 2, 3})};
  options.retention = {
      .restore_window = config.retains_all_versions ? 1h : random.DrawOneOf<Duration>({0s, 2s, 1h}),
      .reader_grace_period =
          config.reader_grace_period.value_or(random.DrawOneOf<Duration>({0s, 0s, 0s, 500ms, 3s})),
      .cleanup_interval = random.DrawOneOf<Duration>({1s, 3s, 5min})};
  // Some imports and forks renew their takeover before each upload.
  options.limits.takeover_renewal_interval = (options.retention.cleanup_interval - 1s) / 50;
  options.is_short_lived = random.DrawChance(0.7);
  options.loads_fleet_state = random.DrawChance(0.05);
  options.transfer_concurrency = random.DrawOneOf<size_t>({1, 1, 3});
  if (config.checks_recovery) {
    options.cache.memory_bytes = kMiB;
    options.pack_limits = {};
    options.limits = {};
  }
  return options;
}

}  // namespace coldpage::simulator
