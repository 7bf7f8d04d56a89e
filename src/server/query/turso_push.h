#pragma once

#include "server/query/change_runner.h"
#include "server/query/push_tracker.h"
#include "server/sessions/sql_session.h"

namespace coldpage {

// Runs the two requests of a push of @tursodatabase/sync: the query of the replica's position, and
// the batch of its changed rows. Not thread-safe. See journal/turso-push.md.
//
// Invariants:
//  1. Every change runs, in order, or the batch is refused. Foreign keys are checked at the commit.
//  2. A batch is applied only if all its changes follow the client's saved position.
//  3. A batch is refused if one of its statements cannot identify its row.
class TursoPush {
 public:
  // Returns whether `pipeline` is one of those requests.
  static bool HandlesPipeline(const Pipeline& pipeline, const SqlSession& session,
                              const RequestContext& context);

  TursoPush(const Pipeline& pipeline, SqlSession& session, const RequestContext& context)
      : statements_(pipeline.statements), session_(session), context_(context) {}

  // Replaces SqlSession::Execute. The caller must fail the transaction after an error.
  StatementResult Execute(StatementCall call, StatementSummary& summary);
  // For the WriterContext of the request.
  const ManifestEdit& GetManifestEdit() const { return edit_manifest_; }
  // Returns whether the session has settings that no later statement may use.
  bool HasChangedSession() const { return has_changed_session_; }

 private:
  struct ClientPosition {
    std::string client_id;
    PushPosition position;
  };

  StatementResult QueryPosition(StatementCall call, StatementSummary& summary);
  Status BeginChanges(sqlite3* connection);
  Status ReadPosition(sqlite3* connection);
  Status CheckPosition(const PushPosition& saved);
  // CheckKeyColumns for the change at `index` of GetChanges(), unless DROP TABLE discards it.
  Status CheckRowKey(sqlite3* connection, const PushedChange& change, size_t index);
  StatementResult ApplyChange(PushedChangeRunner& runner, const StatementCall& call,
                              StatementSummary& summary);
  StatementResult CommitChanges(const StatementCall& call, StatementSummary& summary);
  uint64_t GetClientKey(std::string_view client_id) const;
  // Omits BEGIN, CREATE TABLE, the position and COMMIT.
  std::span<const BoundStatement> GetChanges() const;

  const std::span<const BoundStatement> statements_;
  SqlSession& session_;
  const RequestContext& context_;
  PushTracker& tracker_ = GetPushTracker();
  std::shared_ptr<void> running_push_;
  std::optional<ClientPosition> pushed_;                       // Empty for a batch without changes.
  std::map<std::string, std::optional<size_t>> drop_indexes_;  // FindDiscardingDrop's, by table.
  bool has_changed_session_ = false;
  bool is_already_saved_ = false;
  std::optional<PushedChangeRunner> runner_;  // Empty if the batch is already saved.
  ManifestEdit edit_manifest_;
};

}  // namespace coldpage
