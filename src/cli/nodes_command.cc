#include "cli/command_engine.h"
#include "cli/commands.h"
#include "cli/terminal.h"
#include "cluster/peer_protocol.h"
#include "cluster/peer_transport.h"
#include "db/lifecycle/node_records.h"
#include "server/admin/report_json.h"
#include "server/api/json_writer.h"
#include "vfs/application/http_peer_client.h"

namespace coldpage {
namespace {

struct NodesArguments {
  bool prints_json = false;
  std::string retired_node_id;
};

struct NodeRow {
  NodeStatus node;
  std::string_view state = "stopped";
  std::optional<NodeLoad> load;
  std::string error;
};

void ProbeNode(PeerTransport& transport, NodeRow& row) {
  const PeerReply reply = transport.Send({row.node.node_id, row.node.lease.record->url},
                                         MakeProbeRequest(kLongInactivityTimeout));
  row.load = reply.load;
  if (reply.outcome == PeerOutcome::kReplied && reply.response.status_code == 200) {
    row.state = "serving";
  } else if (reply.uptime) {
    row.state = "not_serving";
  } else {
    row.state = "unreachable";
    row.error = reply.outcome == PeerOutcome::kReplied
                    ? fmt::format("HTTP status {}", reply.response.status_code)
                    : reply.error.message();
  }
}

// Omits the nodes that no purge waits for.
Result<std::vector<NodeRow>> CollectNodeRows(Engine& engine) {
  ASSIGN_OR_RETURN(NodeList list, ListNodes(engine.GetScheduler()));
  std::vector<NodeRow> rows;
  for (NodeStatus& node : list.nodes) {
    const std::vector<uint64_t>* database_ids = node.FindCachedDatabaseIds();
    if (database_ids == nullptr || !database_ids->empty()) rows.push_back({std::move(node)});
  }
  const PeerCredentials credentials = GetPeerCredentialsFromEnvironment();
  ASSIGN_OR_RETURN(TlsContext tls_context, CreateClientTlsContext(credentials.ca_file));
  PeerTransport transport(credentials.token, std::move(tls_context));
  RETURN_IF_ERROR(
      RunInParallel(engine.GetRuntime(), rows.size(), kBroadcastConcurrency, [&](size_t index) {
        if (rows[index].node.HasLiveLease()) ProbeNode(transport, rows[index]);
        return Status();
      }));
  return rows;
}

nlohmann::ordered_json ConvertTextToJson(const std::string& text) {
  return text.empty() ? nlohmann::ordered_json() : nlohmann::ordered_json(text);
}

void PrintNodesAsJson(const std::vector<NodeRow>& rows) {
  auto nodes = nlohmann::ordered_json::array();
  for (const NodeRow& row : rows) {
    const std::optional<LeaseRecord>& lease = row.node.lease.record;
    nodes.push_back({{"node_id", row.node.node_id},
                     {"zone", ConvertTextToJson(row.node.record.zone)},
                     {"state", row.state},
                     {"load", ConvertToJson(row.load)},
                     {"version", ConvertTextToJson(lease ? lease->build.version : "")},
                     {"url", ConvertTextToJson(lease ? lease->url : "")}});
  }
  PrintLine("{}", FormatJson(nodes));
}

void PrintNodesAsText(const std::vector<NodeRow>& rows) {
  std::vector<std::array<std::string, 6>> table{{"node", "zone", "state", "cpu", "version", "url"}};
  for (const NodeRow& row : rows) {
    const std::optional<LeaseRecord>& lease = row.node.lease.record;
    const bool is_slow = row.load && row.load->IsSlow();
    table.push_back({row.node.node_id, row.node.record.zone,
                     fmt::format("{}{}", row.state, is_slow ? ",slow" : ""),
                     row.load ? fmt::format("{:.0f}%", 100 * row.load->cpu_utilization) : "",
                     lease ? lease->build.version : "", lease ? lease->url : ""});
  }
  std::array<size_t, 6> widths{};
  for (const auto& cells : table) {
    for (size_t column = 0; column + 1 < cells.size(); ++column) {
      widths[column] = std::max(widths[column], cells[column].size() + 2);
    }
  }
  for (const auto& cells : table) {
    std::string line;
    for (size_t column = 0; column < cells.size(); ++column) {
      line += fmt::format("{:<{}}", cells[column].empty() ? "-" : cells[column], widths[column]);
    }
    PrintLine("{}", line);
  }
}

Status RunNodesCommand(Engine& engine, const NodesArguments& arguments) {
  if (!arguments.retired_node_id.empty()) return RetireNode(engine, arguments.retired_node_id);
  ASSIGN_OR_RETURN(const auto rows, CallIgnoringSigpipe([&] { return CollectNodeRows(engine); }));
  if (arguments.prints_json) {
    PrintNodesAsJson(rows);
  } else {
    PrintNodesAsText(rows);
  }
  for (const NodeRow& row : rows) {
    if (!row.error.empty()) PrintWarning("node " + row.node.node_id, row.error);
  }
  return {};
}

}  // namespace

void AddNodesCommand(CommandLine& command_line) {
  const auto arguments = std::make_shared<NodesArguments>();
  CLI::App& command =
      AddEngineCommand(command_line, "nodes", "List the nodes with their zone and load",
                       [arguments](Engine& engine) { return RunNodesCommand(engine, *arguments); });
  command.add_flag("--json", arguments->prints_json, "Print an array");
  CLI::App& retire = *command.add_subcommand(
      "retire", "Declare that a node and its disk are gone, so that no purge waits for it");
  retire.fallthrough();
  retire.add_option("ID", arguments->retired_node_id, "The node's --node-id")
      ->required()
      ->check(RefuseEmptyValue);
  command_line.LogAsAdminAction(retire);
}

}  // namespace coldpage
