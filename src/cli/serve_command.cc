#include "cli/serve_command.h"

#include <csignal>

#include "cli/command_engine.h"
#include "cli/duration_option.h"
#include "cli/retention_options.h"
#include "cli/size_option.h"
#include "cli/terminal.h"
#include "db/lifecycle/node_records.h"
#include "format/keys.h"
#include "server/monitoring/structured_log.h"
#include "server/node_exit.h"
#include "server/sessions/sqlite_account.h"
#include "util/log.h"
#include "util/process_limits.h"

namespace coldpage {
namespace {

struct ServeArguments {
  NodeOptions node;
  std::string zone;
  bool keeps_cache_on_exit = false;
  std::string prefetch_mode = "plan";
  std::string log_level = "warning";
};

Status RunNode(const ServeArguments& arguments) {
  // Threads inherit the mask, so only sigwait receives these signals.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  signal(SIGPIPE, SIG_IGN);
  ReserveDescriptors();
  InstallSqliteMemoryAccounting(GetSessionMemoryBytes(arguments.node));
  EnableStructuredLog(arguments.node.node_id, spdlog::level::from_str(arguments.log_level));

  NodeOptions options = arguments.node;
  options.credentials = GetCredentialsFromEnvironment();
  options.tracing.headers = GetProcessVariable("OTEL_EXPORTER_OTLP_HEADERS");
  if (arguments.prefetch_mode == "off") {
    options.query.session.connection.prefetch.mode = PrefetchMode::kOff;
  }
  ASSIGN_OR_RETURN(std::unique_ptr<Node> node, Node::Start(std::move(options)));
  if (const Status status = WriteNodeRecord(node->GetEngine().GetScheduler(),
                                            arguments.node.node_id, {.zone = arguments.zone});
      !status.ok()) {
    GetLogger().warn("cannot store the node's zone: {}", status.ToString());
  }
  PrintLine("listening on {}", node->GetListenUrl());
  if (!node->GetMetricsUrl().empty()) PrintLine("metrics on {}", node->GetMetricsUrl());
  std::fflush(stdout);
  int received_signal = 0;
  while (sigwait(&signals, &received_signal) == 0 && received_signal == SIGHUP) {
    if (const Status status = node->ReloadCertificates(); !status.ok()) {
      GetLogger().error("the previous certificate stays in use: {}", status.ToString());
    }
  }
  // No purge reaches the disk of a node that has left. SIGINT announces a restart.
  const bool keeps_cache = arguments.keeps_cache_on_exit || received_signal == SIGINT;
  return StopAndRecordNode(std::move(node), arguments.zone, /*erases_cache=*/!keeps_cache);
}

void AddNetworkOptions(CLI::App& command, NodeOptions& options) {
  command.add_option("--listen", options.listen_address, "HOST:PORT; port 0 selects a free port")
      ->required();
  command
      .add_option("--metrics-listen", options.metrics_address,
                  "Also serve /metrics and /health on this address, without a token or TLS")
      ->type_name("HOST:PORT")
      ->check(RefuseEmptyValue);
  command.add_option("--node-id", options.node_id, "Unique in the cluster, and kept on restart")
      ->required();
  command.add_option("--advertise", options.advertised_url,
                     "The URL at which other nodes reach this one. Default: from --listen");
  CLI::Option* certificate =
      command.add_option("--tls-cert", options.tls_certificate_file, "PEM certificate chain");
  certificate->needs(
      command.add_option("--tls-key", options.tls_key_file, "PEM private key")->needs(certificate));
  command.add_option("--tls-ca", options.tls_ca_file, "PEM authorities that verify other nodes")
      ->envname("COLDPAGE_CA_FILE");
  command
      .add_option("--jwt-public-key", options.public_keys.file_paths,
                  "Repeatable. A PEM or JSON Web Key file whose keys verify tokens")
      ->type_name("FILE");
  command
      .add_option("--jwks-url", options.public_keys.key_set_url,
                  "A JSON Web Key Set whose keys verify tokens")
      ->type_name("URL");
  command
      .add_option("--jwt-issuer", options.public_keys.issuers,
                  "The \"iss\" that a token of a public key needs (repeatable)")
      ->type_name("ISSUER");
  command
      .add_option("--audit-log", options.audit_log_path,
                  "Append the audit records to this file. Default: the log")
      ->type_name("FILE");
  command
      .add_option("--allow-origin", options.allowed_origins,
                  "Web pages of this origin, or * for any, may query databases. Default: none")
      ->type_name("ORIGIN")
      ->delimiter(',');
  AddDurationOption(command, "--drain-time", options.drain_time,
                    "On SIGTERM, how long /health fails before the port closes. Default: 2s");
  AddDurationOption(command, "--drain-timeout", options.drain_timeout,
                    "On SIGTERM, how long to wait for open transactions. Default: 15s");
}

void AddTracingOptions(CLI::App& command, TracingOptions& options) {
  CLI::Option* const endpoint =
      command
          .add_option("--otlp-endpoint", options.endpoint_url,
                      "Send traces to this OTLP/HTTP receiver, such as http://localhost:4318")
          ->type_name("URL")
          ->check(RefuseEmptyValue);
  command
      .add_option("--otlp-trace-rate", options.max_trace_rate,
                  "Most traces a second of requests without a traceparent. Default: 100")
      ->check(CLI::Range(0, 1'000'000))
      ->needs(endpoint);
}

void AddResourceOptions(CLI::App& command, NodeOptions& options) {
  command.add_option("--cache-dir", options.cache_directory, "For the disk cache of this node")
      ->required();
  AddSizeOption(command, "--cache-size", options.cache_bytes, "Of the disk cache. Default: 1GiB");
  AddSizeOption(command, "--memory-limit", options.memory_limit_bytes, "Default: 2GiB");
  AddSizeOption(command, "--temporary-limit", options.query.session.connection.max_temporary_bytes,
                "The temporary files of one stream. Default: 32GiB");
  command.add_option("--threads", options.thread_count, "CPUs for queries. Default: all")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--store-connections", options.store_connection_count,
                  "Connections to the store that an idle node keeps open, at most 64 without TLS. "
                  "Default: 256")
      ->check(CLI::Range(kMinStoreConnectionCount, size_t{4096}));
  AddDurationOption(command, "--query-timeout", options.query.query_timeout, "Default: 10m");
  AddDurationOption(command, "--transaction-idle-timeout", options.query.transaction_idle_timeout,
                    "After it, an abandoned transaction is rolled back. Default: 10s");
  AddDurationOption(command, "--transaction-lease-time", options.query.transaction_lease_time,
                    "How long writes wait for a deferred transaction that has read. Default: 1s");
}

void AddPrefetchOptions(CLI::App& command, ServeArguments& arguments) {
  NodeOptions& options = arguments.node;
  command
      .add_option("--max-copies", options.engine.fetch.max_copy_count,
                  "Most copies of a store request; 1 turns hedging off. Default: 6")
      ->check(CLI::Range(1, kMaxCopyCount));
  command
      .add_option("--request-budget", options.engine.fetch.query_request_budget,
                  "Mean store reads of a cold query above which hedging is reduced. Default: 32")
      ->check(CLI::PositiveNumber);
  command.add_flag_callback(
      "--no-learning", [&options] { options.engine.cache.learns_hot_frames = false; },
      "Do not store the pages of a wake's first queries. Saves up to one PUT a wake, and a "
      "repeated first query takes two rounds instead of one");
  command.add_flag_callback(
      "--no-index-preload", [&options] { options.engine.preloads_indexes = false; },
      "Fetch nothing of a database before its first request, which then takes two rounds instead "
      "of one");
  command.add_flag_callback(
      "--no-hydration", [&options] { options.engine.cache.hydrates = false; },
      "Fetch only the pages that plans and misses request, instead of whole active databases");
  command.add_option("--prefetch", arguments.prefetch_mode, "Default: plan")
      ->check(CLI::IsMember({"plan", "off"}));
  command.add_flag_callback(
      "--no-join-index",
      [&options] { options.query.session.connection.prefetch.uses_join_index = false; },
      "Plan without the join index");
  command.add_flag_callback(
      "--no-fleet-state", [&options] { options.engine.loads_fleet_state = false; },
      "Do not load the size classes and statements that other nodes recorded");
}

}  // namespace

void AddServeCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<ServeArguments>();
  CLI::App& command = command_line.AddCommand("serve", "Run one query node", [&, arguments] {
    arguments->node.store_url = command_line.GetStoreUrl();
    return RunNode(*arguments);
  });
  AddNetworkOptions(command, arguments->node);
  command.add_option("--zone", arguments->zone, "The node's availability zone")
      ->envname("COLDPAGE_ZONE")
      ->type_name("NAME")
      ->check([](const std::string& zone) {
        return ValidateDatabaseName(zone).ok() ? "" : "expected [A-Za-z0-9][A-Za-z0-9._-]{0,127}";
      });
  AddTracingOptions(command, arguments->node.tracing);
  AddResourceOptions(command, arguments->node);
  // Saves the preload after a restart. Off, because the purge of a cached database then fails until
  // the node returns. See journal/zones.md.
  command
      .add_flag("--keep-cache-on-exit", arguments->keeps_cache_on_exit,
                "SIGTERM keeps the disk cache, as SIGINT does. For a node that will restart")
      ->envname("COLDPAGE_KEEP_CACHE_ON_EXIT");
  AddPrefetchOptions(command, *arguments);
  AddRetentionOptions(command, arguments->node.engine.retention);
  AddDurationOption(command, "--cleanup-interval",
                    arguments->node.engine.retention.cleanup_interval,
                    "How often the node looks for due cleanups. Default: 5m");
  AddDurationOption(command, "--slow-query-time", arguments->node.query.slow_query_threshold,
                    "Requests that take this long are logged. Default: 500ms");
  command
      .add_option("--foreign-keys", arguments->node.query.session.enforces_foreign_keys,
                  "The value of PRAGMA foreign_keys with which each stream starts. Default: on")
      ->type_name("TEXT")
      ->check(CLI::IsMember({"on", "off"}));
  command.add_option("--log-level", arguments->log_level, "Default: warning")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));
}

}  // namespace coldpage
