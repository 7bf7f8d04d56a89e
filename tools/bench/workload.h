#pragma once

// A workload directory. tools/README.md describes its files.

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "util/status.h"

namespace coldpage::bench {

struct BlobValue {
  std::string bytes;
};

using SqlValue = std::variant<std::monostate, int64_t, double, std::string, BlobValue>;

struct Argument {
  std::string name;  // Empty for a positional argument.
  SqlValue value;
};

struct Statement {
  std::string sql;
  std::vector<Argument> arguments;
};

// One transaction.
struct TraceRequest {
  double at_ms = 0;
  std::string tenant;
  std::string query_class;
  std::string label;  // Optional. It identifies the statements within their class.
  bool is_first = false;
  std::vector<Statement> statements;
};

struct Template {
  std::string path;
  uint64_t size = 0;
};

struct Workload {
  std::map<std::string, Template> templates;            // Those that a tenant uses.
  std::map<std::string, std::string> tenant_templates;  // Template names by tenant.
  std::vector<TraceRequest> history;
  std::vector<TraceRequest> trace;
};

// With `binds_floats`, integer arguments become floats, as the numbers of JavaScript clients do.
Result<Workload> LoadWorkload(const std::string& directory, bool binds_floats = false);

}  // namespace coldpage::bench
