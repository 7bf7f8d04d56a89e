#pragma once

// A baton is "<node id>:<database name>:<payload>", and there are two kinds.
//
// The payload of a stream that the node holds is 128 random bits and the fingerprint of its open
// transaction (request_fingerprint.h). Such a baton is valid once, and only if it equals the issued
// one entirely, so it can be neither guessed nor changed to name another database.
//
// The payload of a stateless baton is the stream's whole state, with a checksum. Any node continues
// it as a new stream. It needs no signature, since it grants nothing that SQL could not set.

#include "execution/change_counters.h"
#include "execution/foreign_key_policy.h"

namespace coldpage {

// The part of a stream that can move to another connection.
struct PortableStreamState {
  // Returns whether a new stream starts with this state.
  bool IsDefault() const {
    return counts.last_insert_rowid == 0 && counts.change_count == 0 &&
           counts.total_change_count == 0 && !has_empty_transaction && !HasSettings();
  }
  bool HasSettings() const {
    return foreign_keys_setting != ForeignKeySetting::kDefault || journal_mode_index != 0;
  }

  ChangeCounts counts;
  ForeignKeySetting foreign_keys_setting = ForeignKeySetting::kDefault;
  bool has_empty_transaction = false;  // The last statement was a deferred BEGIN.
  size_t journal_mode_index = 0;       // In kJournalModes.
};

// Returns whether `index` is of DELETE or of an emulated mode, which leave the pager as it is.
bool IsPortableJournalMode(size_t index);

std::string GenerateRandomBaton(std::string_view node_id, std::string_view database_name,
                                uint64_t transaction_fingerprint = 0,
                                bool holds_writer_lock = false);
// Returns a baton for a transaction that was rolled back without its client's knowledge.
std::string GenerateRolledBackBaton(std::string_view node_id, std::string_view database_name);
// Returns whether the client of a held stream's `baton` can assume that it is in a transaction.
bool IsTransactionBaton(std::string_view baton);
// Returns whether `baton` states that its stream holds the writer lock. A client can forge that.
bool IsWriterBaton(std::string_view baton);
// Returns zero unless `baton` is of a stream in a transaction.
uint64_t GetTransactionFingerprint(std::string_view baton);
std::string EncodeStatelessBaton(std::string_view node_id, std::string_view database_name,
                                 const PortableStreamState& state);

// Returns the id of the node that issued `baton`, or nullopt if it is no baton for the database.
std::optional<std::string_view> FindBatonNode(std::string_view baton,
                                              std::string_view database_name);
// Returns nullopt if `baton` is no stateless baton for the database.
std::optional<PortableStreamState> DecodeStatelessBaton(std::string_view baton,
                                                        std::string_view database_name);

}  // namespace coldpage
