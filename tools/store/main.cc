#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "tools/store/rig_server.h"
#include "util/process_limits.h"

namespace coldpage::rig {
namespace {

constexpr unsigned kMaxDefaultThreadCount = 16;

void AddOptions(CLI::App& app, RigOptions& options, nlohmann::json& profile) {
  app.add_option("--listen", options.listen_address, "HOST:PORT; port 0 selects a free port")
      ->capture_default_str();
  app.add_option("--addresses", options.address_count,
                 "Listen on this many consecutive IPv4 addresses, from that of --listen")
      ->check(CLI::Range(1, 64));
  CLI::App& location = *app.add_option_group("Location of the objects")->require_option(1);
  location.add_option("--data", options.data_directory, "Directory of the stored objects");
  location.add_option("--shards", options.shard_urls, "Be a gateway to the rigs at these URLs")
      ->delimiter(',');
  app.add_option_function<std::string>(
      "--profile", [&](const std::string& name) { profile["name"] = name; },
      "reference (default), realistic, correlated, heavy-tail or instant");
  app.add_option_function<double>(
      "--shared-mb-per-s", [&](double rate) { profile["shared_mb_per_s"] = rate; },
      "Bandwidth of the whole store; 0 is unlimited");
  app.add_option_function<double>(
      "--connection-mb-per-s", [&](double rate) { profile["connection_mb_per_s"] = rate; },
      "Bandwidth of one connection; 0 is unlimited");
  app.add_option("--bandwidth-coordinator", options.bandwidth_coordinator_url,
                 "URL of a rig. All gateways that name it have one shared bandwidth");
  app.add_option_function<std::pair<double, double>>(
      "--delay-ms",
      [&](const std::pair<double, double>& range) {
        profile.update({{"min_delay_ms", range.first}, {"max_delay_ms", range.second}});
      },
      "MIN MAX: replaces the delay range of the profile");
  app.add_option("--request-log", options.request_log_path,
                 "Append the times of each S3 request to this file");
  app.add_option("--threads", options.thread_count, "Network threads")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();

  CLI::Option* certificate =
      app.add_option("--tls-cert", options.tls_certificate_path, "PEM certificate chain")
          ->check(CLI::ExistingFile);
  certificate->needs(app.add_option("--tls-key", options.tls_key_path, "PEM private key")
                         ->check(CLI::ExistingFile)
                         ->needs(certificate));
  CLI::Option* access_key = app.add_option("--access-key", options.credentials.access_key_id,
                                           "Require SigV4 signatures with this access key id");
  access_key->needs(
      app.add_option("--secret-key", options.credentials.secret_access_key, "Its secret access key")
          ->needs(access_key));
  app.add_option("--session-token", options.credentials.session_token, "Its session token")
      ->needs(access_key);
}

Status ServeUntilSignal(RigOptions options, const nlohmann::json& profile) {
  ASSIGN_OR_RETURN(options.profile, ParseProfile(profile));
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ReserveDescriptors();

  ASSIGN_OR_RETURN(const auto server, RigServer::Start(options));
  std::cout << "listening on " << server->GetUrl() << std::endl;
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  return {};
}

int RunMain(int argc, char** argv) {
  CLI::App app("An S3-compatible test service with simulated latency, bandwidth and faults");
  RigOptions options{.thread_count = std::clamp(std::thread::hardware_concurrency() / 2, 2U,
                                                kMaxDefaultThreadCount)};
  nlohmann::json profile = {{"name", "reference"}};
  AddOptions(app, options, profile);
  CLI11_PARSE(app, argc, argv);
  const Status status = ServeUntilSignal(options, profile);
  if (!status.ok()) std::cerr << "coldpage-store: " << status.message() << "\n";
  return status.ok() ? 0 : 1;
}

}  // namespace
}  // namespace coldpage::rig

// NOLINTNEXTLINE(bugprone-exception-escape): only a failed allocation can throw.
int main(int argc, char** argv) { return coldpage::rig::RunMain(argc, argv); }
