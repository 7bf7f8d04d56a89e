#include "server/query/request_fingerprint.h"

#include <algorithm>
#include <bit>

#include "server/sessions/baton.h"
#include "sql/tokenizer.h"
#include "util/checksum.h"

namespace coldpage {
namespace {

struct ValueHasher {
  uint64_t seed = 0;

  uint64_t operator()(std::monostate) const { return seed; }
  uint64_t operator()(int64_t integer) const {
    return ComputeChecksum({reinterpret_cast<const char*>(&integer), sizeof(integer)}, seed);
  }
  uint64_t operator()(double real) const { return (*this)(std::bit_cast<int64_t>(real)); }
  uint64_t operator()(const std::string& text) const { return ComputeChecksum(text, seed); }
  uint64_t operator()(const Blob& blob) const { return (*this)(blob.bytes); }
};

uint64_t HashSqlValue(const SqlValue& value, uint64_t seed) {
  return std::visit(ValueHasher{seed + value.index() + 1}, value);
}

bool EndsTransaction(const BoundStatement& statement) {
  return SqlTokenizer(statement.sql)
      .ReadToken()
      .MatchesAny({"COMMIT", "END", "RELEASE", "ROLLBACK"});
}

}  // namespace

uint64_t ComputeRequestFingerprint(std::string_view database_name, const Pipeline& pipeline) {
  uint64_t hash = ComputeChecksum(database_name);
  if (pipeline.baton && std::ranges::all_of(pipeline.statements, EndsTransaction)) {
    hash += GetTransactionFingerprint(*pipeline.baton);
  }
  for (const BoundStatement& statement : pipeline.statements) {
    hash = ComputeChecksum(statement.sql, hash);
    for (const SqlValue& argument : statement.arguments) hash = HashSqlValue(argument, hash);
    // Clients send named arguments in any order, and a sum does not depend on it.
    for (const NamedArgument& argument : statement.named_arguments) {
      hash += HashSqlValue(argument.value, ComputeChecksum(argument.name));
    }
  }
  return hash;
}

}  // namespace coldpage
