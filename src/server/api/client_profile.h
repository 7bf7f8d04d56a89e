#pragma once

// The client libraries differ in how they track their transactions and batons. This type holds what
// a node knows of a request's client, and each answer that depends on it.

#include <string_view>

namespace coldpage {

inline constexpr std::string_view kClientVersionField = "X-Libsql-Client-Version";
inline constexpr std::string_view kNativeClientPrefix = "libsql-remote-";
inline constexpr std::string_view kGoClientPrefix = "libsql-remote-go-";
// A node gives this version to the requests of the Go driver's WebSocket.
inline constexpr std::string_view kGoWebSocketVersion = "go-websocket";

struct ClientProfile {
  enum class Library {
    kOther,
    kNative,      // libSQL's Go and Rust clients, and the packages that wrap the latter.
    kServerless,  // @tursodatabase/serverless. See serverless_client.h.
    kTursoSync,   // A push of @tursodatabase/sync.
  };
  enum class Protocol { kVersion2Pipeline, kVersion3Pipeline, kCursor };

  bool IsNative() const { return library == Library::kNative; }
  bool IsServerless() const { return library == Library::kServerless; }
  bool IsGoWebSocket() const { return is_go_driver && !IsNative(); }
  // The native client does not ask for the autocommit state after a cursor. The executing node
  // must know that, so only this case is forwarded with kClientVersionField.
  bool IsNativeCursor() const { return IsNative() && protocol == Protocol::kCursor; }

  // Returns whether the client learns that an error has rolled its transaction back.
  bool DetectsRollback() const {
    return protocol != Protocol::kVersion2Pipeline && !IsNativeCursor() && !IsServerless();
  }
  // Returns whether it considers its transaction ended after a failed COMMIT. The serverless
  // client's ROLLBACK follows in a continued stream, and an error of that would hide the commit's.
  bool DetectsCommitRollback(bool has_baton) const {
    return IsServerless() ? !has_baton : !IsNativeCursor();
  }
  // Its queued statements follow any error. So a transaction that was rolled back must appear open,
  // and refuse writes, until its ROLLBACK.
  bool SendsStatementsAfterError() const { return IsServerless(); }
  // Its batch commits whether or not the steps have succeeded, and it then discards its own copy of
  // the rows that failed. So a failed step must fail the transaction.
  bool CommitsAfterError() const { return library == Library::kTursoSync; }
  // Its compatibility layer does not end the transaction that a failed script has left open, and
  // sends later calls on the same stream.
  bool IgnoresTransactionOfScript() const { return IsServerless(); }
  // Returns whether an HTTP error leaves the client with its baton. See expired_baton.h.
  bool KeepsBatonAfterHttpError(bool is_in_transaction) const {
    return IsNative() || (IsServerless() && is_in_transaction);
  }
  // See implicit_close.h.
  bool AppendsCloseRequests() const { return IsNative(); }

  Library library = Library::kOther;
  Protocol protocol = Protocol::kVersion3Pipeline;
  bool is_go_driver = false;  // See go_driver.h. Only the entry node knows it.
  // The application's last write can have run on a stream that the client has closed since.
  bool may_have_lost_counters = false;
};

}  // namespace coldpage
