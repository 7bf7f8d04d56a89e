#include "server/admin/admin_endpoint.h"

#include <filesystem>
#include <nlohmann/json.hpp>

#include "db/engine/exclusive_write.h"
#include "db/lifecycle/lifecycle.h"
#include "db/transfer/temporary_transfer.h"
#include "format/keys.h"
#include "server/admin/deletion_routes.h"
#include "server/admin/history_routes.h"
#include "server/admin/settings_routes.h"
#include "server/admin/upload_file.h"
#include "server/admission/limits.h"
#include "server/api/api_error.h"
#include "server/api/json_writer.h"
#include "server/http/request_options.h"
#include "util/cancellation.h"
#include "util/checksum.h"
#include "util/database_scope.h"
#include "util/thread_cpu_time.h"
#include "vfs/fts5_export.h"

namespace coldpage {

namespace {

constexpr size_t kReadBufferBytes = 64 * kKiB;

Result<HttpResponse> MakeJsonResponse(const nlohmann::json& json) {
  return HttpResponse{.body = FormatJson(json)};
}

Result<HttpResponse> MakeResponse(const Status& status) {
  RETURN_IF_ERROR(status);
  return HttpResponse{.body = "{}"};
}

template <typename T>
Result<HttpResponse> MakeResponse(const Result<T>& result) {
  RETURN_IF_ERROR(result);
  return HttpResponse{.body = FormatJson(ConvertToJson(*result))};
}

// An import runs where its file arrives, and requests a release as a command does.
bool NeedsOwner(std::string_view route) {
  return route.starts_with("DELETE ") || route == "PUT NAME/snapshot" ||
         (route.starts_with("POST ") && route != "POST NAME/verify");
}

Status StreamDatabaseNames(Engine& engine, HttpExchange& exchange) {
  return exchange.StreamResponse("application/x-ndjson", [&](const BodyConsumer& send) {
    const auto send_name = [&](const std::string& name) {
      return send(nlohmann::json({{"name", name}}).dump() + "\n");
    };
    const std::string prefix(exchange.GetQueryParameter("prefix"));
    const auto has_prefix = [&](const std::string& name) { return name.starts_with(prefix); };
    return ListDatabases(engine, send_name,
                         {.is_selected = has_prefix, .visits_unreadable = false});
  });
}

// The sum over a file does not depend on the order of its parts, or on whether zeros were written.
uint64_t SumBlockChecksums(uint64_t offset, std::string_view bytes) {
  constexpr size_t kBlockBytes = 512;  // The smallest page size.
  uint64_t sum = 0;
  for (size_t position = 0; position < bytes.size(); position += kBlockBytes) {
    const std::string_view block = bytes.substr(position, kBlockBytes);
    if (block.find_first_not_of('\0') != std::string_view::npos)
      sum += ComputeChecksum(block, offset + position);
  }
  return sum;
}

// The copy of a file between a client and the disk. It shares the CPUs with queries, and all copies
// together count as one tenant.
class FileCopy {
 public:
  explicit FileCopy(AdmissionController& admission)
      : ticket_(admission, {.tenant_name = "file copies",
                            .can_be_refused = false,
                            .measure_cost = [start_time = ReadThreadCpuClock()] {
                              return ReadThreadCpuClock() - start_time;
                            }}) {
    COLDPAGE_CHECK(ticket_.Admit().ok());
    ticket_.Suspend();
  }

  // The copy holds a CPU slot only during `step`, and not while it waits for its client.
  auto RunStep(const auto& step) {
    ticket_.AcquireSlot();
    auto result = step();
    ticket_.Suspend();
    return result;
  }

 private:
  AdmissionController::Ticket ticket_;
};

}  // namespace

HttpResponse AdminEndpoint::HandleRequest(HttpExchange& exchange) {
  const NodeLease& lease = *engine_.GetContext().lease;
  const CancellationCheck is_cancelled = [&, loss_count = lease.GetLossCount()] {
    return exchange.IsClientDisconnected() || lease.GetLossCount() != loss_count;
  };
  const CancellationScope cancellation_scope(&is_cancelled);
  Result<HttpResponse> response = RouteRequest(exchange);
  return response.ok() ? *std::move(response) : MakeErrorResponse(response.status());
}

Result<HttpResponse> AdminEndpoint::RouteRequest(HttpExchange& exchange) {
  const std::string& method = exchange.GetHead().method;
  std::string_view path = exchange.GetPath().substr(kPathPrefix.size());
  if (method == "GET" && path.empty()) return MakeResponse(StreamDatabaseNames(engine_, exchange));
  if (!path.starts_with('/')) return Status(StatusCode::kNotFound, "no such endpoint");
  path.remove_prefix(1);
  const std::string name(path.substr(0, path.find('/')));
  RETURN_IF_ERROR(ValidateDatabaseName(name));
  const std::string route = GetRouteName(exchange);
  if (route == "POST NAME/fork" && !exchange.GetQueryParameter("max_bytes").empty()) {
    RETURN_IF_ERROR(RequireFencedStore(engine_, "a fork with max_bytes"));
  }
  RoutingHistory history = ParseRoutingHistory(exchange.GetHead());
  if (route != "PUT NAME/file") {
    // A file that is sent to PUT NAME by mistake would otherwise create an empty database.
    RETURN_IF_ERROR(exchange.ReadBody(kMaxRequestBodyBytes, [&](std::string_view) {
      if (history.is_forwarded) return Status();
      return MakeError(StatusCode::kInvalidArgument, "{:.200} takes no request body", route);
    }));
  }
  ASSIGN_OR_RETURN(const bool should_purge, exchange.GetQueryFlag("purge"));
  // A purge requests a release as a command does, since it has to close the database on all nodes.
  if (should_purge) {
    ASSIGN_OR_RETURN(const bool is_forced, exchange.GetQueryFlag("force"));
    return HandlePurge(engine_, name, is_forced);
  }
  // A draining node ends its lease before its port closes.
  if (NeedsOwner(route) ||
      (route == "PUT NAME" && (history.is_forwarded || engine_.GetContext().is_draining))) {
    return RunOnOwner(exchange, name, route, std::move(history));
  }
  return RunOperation(exchange, name, route);
}

Result<HttpResponse> AdminEndpoint::RunOnOwner(HttpExchange& exchange, const std::string& name,
                                               const std::string& route, RoutingHistory history) {
  std::optional<HeartbeatSender::Registration> heartbeat;
  if (history.is_forwarded) {
    heartbeat.emplace(heartbeats_, exchange.GetConnection(), /*acknowledges_at_once=*/false);
  }
  const auto prepare_copy = [&exchange](PeerRequest& copy) {
    copy.body = "{}";  // A paused peer never receives it, and so cannot run the request later.
    copy.check_progress = [&exchange](uint64_t) {
      return exchange.IsClientDisconnected()
                 ? Status(StatusCode::kCancelled, "the client disconnected")
                 : Status();
    };
  };
  RoutedRequest request{
      .database_name = name,
      .method = exchange.GetHead().method,
      .target = exchange.GetHead().target,
      .prepare_copy = prepare_copy,
      .is_client_disconnected = [&exchange] { return exchange.IsClientDisconnected(); },
      .history = std::move(history)};
  return router_.RouteRequest(request, [&]() -> Result<HttpResponse> {
    RETURN_IF_ERROR(CheckNoRoutableOwner(engine_, name));
    Result<HttpResponse> response = RunOperation(exchange, name, route);
    // The router repeats a fenced request.
    if (response.status().code() == StatusCode::kFenced) {
      RETURN_IF_ERROR(CheckRequestIsCurrent(engine_.GetContext()));
    }
    return response;
  });
}

Result<HttpResponse> AdminEndpoint::RunOperation(HttpExchange& exchange, const std::string& name,
                                                 const std::string& route) {
  const DatabaseScope database_scope(&name);
  const std::string label = exchange.GetQueryParameter("label");
  ASSIGN_OR_RETURN(const bool is_dry_run, exchange.GetQueryFlag("dry_run"));
  TransferOptions transfer{.version_selector = exchange.GetQueryParameter("version")};
  ASSIGN_OR_RETURN(transfer.should_overwrite, exchange.GetQueryFlag("force"));

  if (route == "PUT NAME") return MakeResponse(CreateDatabase(engine_, name));
  if (route == "DELETE NAME") return HandleDelete(engine_, name, transfer.should_overwrite);
  if (route == "GET NAME/deletions") return MakeResponse(ListDeletions(engine_, name));
  if (route == "POST NAME/undelete") {
    return HandleUndelete(engine_, name, transfer.version_selector, transfer.should_overwrite);
  }
  if (route == "GET NAME") return MakeResponse(InspectDatabase(engine_, name));
  if (route == "PUT NAME/file") return ImportFile(exchange, name, transfer);
  if (route == "GET NAME/file") return MakeResponse(ExportFile(exchange, name, transfer));
  if (route == "GET NAME/versions") return MakeResponse(StreamVersions(engine_, name, exchange));
  if (route == "PUT NAME/snapshot") return MakeResponse(CreateSnapshotLabel(engine_, name, label));
  if (route == "DELETE NAME/snapshot") {
    return MakeResponse(DeleteSnapshotLabel(engine_, name, label));
  }
  if (route == "POST NAME/fork") {
    ASSIGN_OR_RETURN(const SettingsChange settings, ParseSettingsChange(exchange));
    transfer.max_bytes = settings.max_bytes;
    ASSIGN_OR_RETURN(const nlohmann::json reply,
                     ForkVersion(engine_, exchange.GetQueryParameter("source"), name, transfer));
    return MakeJsonResponse(reply);
  }
  if (route == "POST NAME/restore") {
    return MakeResponse(RestoreDatabase(engine_, name, transfer.version_selector));
  }
  if (route == "POST NAME/compact") {
    return MakeResponse(CompactDatabase(engine_, name, /*erases_garbage=*/true));
  }
  if (route == "POST NAME/gc") return MakeResponse(CollectGarbage(engine_, name, is_dry_run));
  if (route == "POST NAME/verify") return MakeResponse(VerifyDatabase(engine_, name));
  if (route == "GET NAME/settings" || route == "POST NAME/settings" ||
      route == "POST NAME/revoke") {
    ASSIGN_OR_RETURN(SettingsChange change, ParseSettingsChange(exchange));
    change.revokes_tokens = route == "POST NAME/revoke";
    return MakeResponse(ChangeSettings(engine_, name, change));
  }
  if (route == "GET NAME/placement") {
    const Member member =
        membership_.FindRemotePlacement(name).value_or(membership_.GetLocalMember());
    return MakeJsonResponse({{"node_id", member.node_id}, {"url", member.url}});
  }
  return MakeError(StatusCode::kNotFound, "no such endpoint: {:.200}", route);
}

Result<Engine*> AdminEndpoint::GetImportEngine() {
  if (uses_lease_) return &engine_;
  const MutexLock lock(mutex_);
  if (!unleased_engine_) {
    EngineOptions options = engine_.GetContext().options;
    options.lease.reset();
    options.is_short_lived = true;
    options.loads_fleet_state = false;
    options.cache.disk_directory.clear();
    options.cache.hydrates = false;
    ASSIGN_OR_RETURN(unleased_engine_, Engine::Create(options));
    leased_engine_ = std::make_unique<LeasedEngine>(*unleased_engine_, std::move(options));
  }
  return unleased_engine_.get();
}

Result<Engine*> AdminEndpoint::GetLeasedEngine() {
  const MutexLock lock(mutex_);
  return leased_engine_->GetEngine();
}

Result<HttpResponse> AdminEndpoint::ImportFile(HttpExchange& exchange,
                                               const std::string& database_name,
                                               const TransferOptions& options) {
  ASSIGN_OR_RETURN(Engine* const engine, GetImportEngine());
  // Import reads pages in B-tree order, so the body is written to a file first.
  TransferDirectory directory(temporary_directory_);
  ASSIGN_OR_RETURN(const auto body, CreateTemporaryFile(directory.GetFilePath()));
  UploadFile file(body);
  {
    FileCopy copy(admission_);
    RETURN_IF_ERROR(exchange.ReadBody(UINT64_MAX, [&](std::string_view bytes) {
      RETURN_IF_ERROR(directory.ReserveBytes(bytes.size()));
      return copy.RunStep([&] { return file.Append(bytes); });
    }));
  }
  RETURN_IF_ERROR(file.Finish());
  TransferOptions import_options = options;
  import_options.full_text = {exchange.GetQueryValues("rebuild_full_text"),
                              exchange.GetQueryValues("keep_full_text")};
  ASSIGN_OR_RETURN(import_options.accepts_differences, exchange.GetQueryFlag("accept_differences"));
  import_options.verify_file = [&file] { return file.Verify(); };
  nlohmann::json reply = nlohmann::json::object();
  import_options.report_warning = [&](const std::string& text) {
    reply["warnings"].push_back(text);
  };
  Status status =
      ImportDatabase(*engine, body, directory.GetFilePath(), database_name, import_options);
  // Any write replaces an owner without a lease.
  if (engine != &engine_ && options.should_overwrite && status.code() == StatusCode::kFenced) {
    ASSIGN_OR_RETURN(const auto stored,
                     ReadManifest(engine->GetScheduler(), database_name, Priority::kLarge));
    // An operator's delete or import leaves no owner, and is not undone.
    if (stored->manifest.owner().node_id().empty()) return status;
    reply.clear();
    ASSIGN_OR_RETURN(Engine* const retry_engine, GetLeasedEngine());
    status =
        ImportDatabase(*retry_engine, body, directory.GetFilePath(), database_name, import_options);
  }
  RETURN_IF_ERROR(status);
  return MakeJsonResponse(reply);
}

Status AdminEndpoint::ExportFile(HttpExchange& exchange, const std::string& database_name,
                                 const TransferOptions& options) {
  // While the database is open, this node confirms no purge.
  ASSIGN_OR_RETURN(const auto database, engine_.OpenDatabase(database_name));
  TransferDirectory directory(temporary_directory_);
  std::atomic<uint64_t> written_checksum = 0;
  TransferOptions export_options = options;
  ASSIGN_OR_RETURN(const HttpFields fields,
                   ResolveVersionFields(engine_, database_name, export_options.version_selector));
  export_options.observe_write = [&](uint64_t offset, std::string_view page) {
    written_checksum += SumBlockChecksums(offset, page);
    return directory.ReserveBytes(page.size());
  };
  const auto observe_change = [&](uint64_t offset, std::string_view old_page,
                                  std::string_view page) {
    written_checksum += SumBlockChecksums(offset, page) - SumBlockChecksums(offset, old_page);
    return directory.ReserveBytes(old_page.empty() ? page.size() : 0);
  };
  export_options.modify_file = Fts5ExportOptimizer{
      std::filesystem::path(directory.GetFilePath()).parent_path(), observe_change};
  ASSIGN_OR_RETURN(const auto file, CreateTemporaryFile(directory.GetFilePath()));
  RETURN_IF_ERROR(ExportDatabase(engine_, database_name, *file, export_options));
  return exchange.StreamResponse(
      "application/vnd.sqlite3",
      [&](const BodyConsumer& send) -> Status {
        uint64_t read_checksum = 0;
        for (uint64_t offset = 0; offset < file->GetSize(); offset += kReadBufferBytes) {
          ASSIGN_OR_RETURN(const std::string bytes, file->ReadRange(offset, kReadBufferBytes));
          read_checksum += SumBlockChecksums(offset, bytes);
          RETURN_IF_ERROR(send(bytes));
        }
        // An error leaves the reply without its last chunk, so the client's transfer fails.
        if (read_checksum == written_checksum) return Status();
        return Status(StatusCode::kIoError, "the exported file was damaged on this node's disk");
      },
      fields);
}

}  // namespace coldpage
