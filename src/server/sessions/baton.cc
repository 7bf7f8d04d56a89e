#include "server/sessions/baton.h"

#include <algorithm>

#include "util/checksum.h"
#include "util/runtime.h"
#include "util/text.h"
#include "vfs/checks/pragma_filter.h"

namespace coldpage {
namespace {

// No stream changes this many rows, and later changes cannot overflow a count below it.
constexpr int64_t kMaxTotalChangeCount = INT64_MAX / 2;

constexpr std::string_view kWriterPayloadPrefix = "w";
constexpr std::string_view kRolledBackPayloadPrefix = "r";

// Removes a number and its terminating period from `payload`. Returns zero for a malformed one.
int64_t ConsumeBatonField(std::string_view& payload) {
  const std::string_view field = payload.substr(0, payload.find('.'));
  payload.remove_prefix(std::min(field.size() + 1, payload.size()));
  return ParseNumber<int64_t>(field).value_or(0);
}

}  // namespace

bool IsPortableJournalMode(size_t index) {
  return index == 0 || (index < std::size(kJournalModes) && kJournalModes[index].is_emulated);
}

std::string GenerateRandomBaton(std::string_view node_id, std::string_view database_name,
                                uint64_t transaction_fingerprint, bool holds_writer_lock) {
  Runtime& runtime = GetSystemRuntime();
  return fmt::format("{}:{}:{}{:016x}{:016x}_{}", node_id, database_name,
                     holds_writer_lock ? kWriterPayloadPrefix : "", runtime.GenerateRandom(),
                     runtime.GenerateRandom(), transaction_fingerprint);
}

std::string GenerateRolledBackBaton(std::string_view node_id, std::string_view database_name) {
  std::string baton = GenerateRandomBaton(node_id, database_name);
  return baton.insert(baton.rfind(':') + 1, kRolledBackPayloadPrefix);
}

bool IsTransactionBaton(std::string_view baton) {
  return GetTransactionFingerprint(baton) != 0 ||
         baton.substr(baton.rfind(':') + 1).starts_with(kRolledBackPayloadPrefix);
}

bool IsWriterBaton(std::string_view baton) {
  return baton.substr(baton.rfind(':') + 1).starts_with(kWriterPayloadPrefix);
}

uint64_t GetTransactionFingerprint(std::string_view baton) {
  return ParseUnsigned(baton.substr(baton.rfind('_') + 1)).value_or(0);
}

std::string EncodeStatelessBaton(std::string_view node_id, std::string_view database_name,
                                 const PortableStreamState& state) {
  std::string prefix =
      fmt::format("{}:{}:{}.{}.{}.{}.{:d}.", node_id, database_name, state.counts.last_insert_rowid,
                  state.counts.change_count, state.counts.total_change_count,
                  static_cast<int>(state.foreign_keys_setting), state.has_empty_transaction);
  // Version 0.3.0 decodes no baton with this field, and forwards it to the node that issued it.
  if (state.journal_mode_index != 0) prefix += fmt::format("{}.", state.journal_mode_index);
  return fmt::format("{}{:016x}", prefix, ComputeChecksum(prefix));
}

std::optional<std::string_view> FindBatonNode(std::string_view baton,
                                              std::string_view database_name) {
  const size_t first_colon = baton.find(':');
  const size_t last_colon = baton.rfind(':');
  if (first_colon == last_colon ||
      baton.substr(first_colon + 1, last_colon - first_colon - 1) != database_name) {
    return std::nullopt;
  }
  return baton.substr(0, first_colon);
}

std::optional<PortableStreamState> DecodeStatelessBaton(std::string_view baton,
                                                        std::string_view database_name) {
  const std::optional<std::string_view> node_id = FindBatonNode(baton, database_name);
  if (!node_id) return std::nullopt;
  std::string_view payload = baton.substr(baton.rfind(':') + 1);
  PortableStreamState state;
  state.counts.last_insert_rowid = ConsumeBatonField(payload);
  state.counts.change_count = ConsumeBatonField(payload);
  state.counts.total_change_count = std::min(ConsumeBatonField(payload), kMaxTotalChangeCount);
  state.foreign_keys_setting = static_cast<ForeignKeySetting>(
      std::clamp(ConsumeBatonField(payload), static_cast<int64_t>(ForeignKeySetting::kDefault),
                 static_cast<int64_t>(ForeignKeySetting::kOnAfterOff)));
  state.has_empty_transaction = ConsumeBatonField(payload) != 0;
  if (payload.find('.') != std::string_view::npos) {
    state.journal_mode_index = ConsumeBatonField(payload);
    if (!IsPortableJournalMode(state.journal_mode_index)) return std::nullopt;
  }
  // This verifies the syntax, the ranges and the checksum at once.
  if (baton != EncodeStatelessBaton(*node_id, database_name, state)) return std::nullopt;
  return state;
}

}  // namespace coldpage
