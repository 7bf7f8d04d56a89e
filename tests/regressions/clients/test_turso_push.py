"""A push of @tursodatabase/sync changes exactly its rows, once."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.programs import Programs
from support.replicas import run_replica_script

pytestmark = needs_npm_packages

FOREIGN_KEY_SCHEMA = """
    CREATE TABLE users(id INTEGER PRIMARY KEY, name);
    CREATE TABLE posts(id INTEGER PRIMARY KEY, user_id REFERENCES users ON DELETE {action});
    INSERT INTO users VALUES (1, 'a'), (2, 'b'), (3, 'c');
    INSERT INTO posts VALUES (1, 1), (2, 2), (3, 3)"""
CASCADE_SCHEMA = FOREIGN_KEY_SCHEMA.format(action="CASCADE")
PAYMENTS_SCHEMA = "CREATE TABLE payments(amount)"
TAGS_SCHEMA = """CREATE TABLE tags(name TEXT PRIMARY KEY, color);
    INSERT INTO tags VALUES ('a', 1), (NULL, 2)"""
TRIGGER_SCHEMA = """
    CREATE TABLE notes(id INTEGER PRIMARY KEY, body);
    CREATE TABLE totals(id INTEGER PRIMARY KEY, total); INSERT INTO totals VALUES (1, 0);
    CREATE TABLE log(body);
    CREATE TRIGGER count_note AFTER INSERT ON notes
      BEGIN UPDATE totals SET total = total + 1; INSERT INTO log VALUES (new.body); END"""


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", "RESTRICT"])
def test_push_keeps_child_rows_of_replaced_parent(deployment: Deployment, action: str) -> None:
    run_replica_script(deployment, FOREIGN_KEY_SCHEMA.format(action=action), """
        // The pooled connection compiles the action before the push.
        await primary.execute("DELETE FROM users WHERE id = 9");
        const replica = await openTurso();
        await replica.exec(`REPLACE INTO users VALUES (1, 'A');
          INSERT INTO users VALUES (2, 'B') ON CONFLICT DO UPDATE SET id = 2, name = 'B';
          DELETE FROM users WHERE id = 3; UPDATE posts SET user_id = 4 WHERE id = 3;
          INSERT INTO posts VALUES (4, 4); INSERT INTO users VALUES (4, 'D')`);
        if (parameters.action !== "RESTRICT") {
          await assert.rejects(replica.push(), /row id=[123] of table .*users.*posts.*new replica/);
          await checkPrimary("SELECT name FROM posts JOIN users ON users.id = user_id",
                             [["a"], ["b"], ["c"]]);
          process.exit(0);
        }
        await replica.push();
        await checkPrimary("SELECT name FROM posts JOIN users ON users.id = user_id",
                           [["A"], ["B"], ["D"], ["D"]])""", action=action)


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", "SET DEFAULT"])
@pytest.mark.parametrize("sql", ["DELETE FROM users WHERE id < 3",
                                 "UPDATE users SET name = upper(name)"], ids=["delete", "update"])
def test_push_completes_foreign_key_actions(deployment: Deployment, action: str, sql: str) -> None:
    """The client sends only some of the rows that its actions have changed."""
    run_replica_script(deployment, f"""
        CREATE TABLE users(id INTEGER PRIMARY KEY, team, name, UNIQUE(team, name));
        CREATE TABLE posts(id INTEGER PRIMARY KEY, team DEFAULT 1, author DEFAULT '0',
          FOREIGN KEY(team, author) REFERENCES users(team, name)
            ON DELETE {action} ON UPDATE {action});
        CREATE TABLE replies(id INTEGER PRIMARY KEY, post_id REFERENCES posts ON DELETE CASCADE);
        INSERT INTO users VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 2, 'a'), (4, 1, '0');
        INSERT INTO posts VALUES (1, 1, 'a'), (2, 1, 'a'), (3, 1, 'b'), (4, 2, 'a');
        INSERT INTO replies SELECT id, id FROM posts""", """
        const replica = await openTurso();
        await replica.exec(`PRAGMA foreign_keys = ON; ${parameters.sql}`);
        await replica.push();
        for (const sql of ["SELECT * FROM posts", "SELECT * FROM replies"]) {
          await checkPrimary(sql, await queryTurso(replica, sql));
        }""", sql=sql)


@pytest.mark.parametrize("sql", [
    "INSERT INTO users VALUES (1, 'a') ON CONFLICT(id) DO UPDATE SET id = 1, name = 'c'",
    "DELETE FROM users WHERE id = 2", "DELETE FROM users"])
def test_pushed_actions_and_triggers_agree_with_replica(deployment: Deployment, sql: str) -> None:
    run_replica_script(deployment, """
        CREATE TABLE users(id INTEGER PRIMARY KEY, name UNIQUE);
        CREATE TABLE posts(id INTEGER PRIMARY KEY,
                           author REFERENCES users(name) ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE log(post_id);
        CREATE TRIGGER log_post AFTER DELETE ON posts BEGIN INSERT INTO log VALUES (old.id); END;
        INSERT INTO users VALUES (1, 'a'), (2, 'b');
        INSERT INTO posts VALUES (1, 'a'), (2, 'a'), (3, 'b')""", """
        const replica = await openTurso({ transform: ({ tableName }) =>
          tableName === "log" ? { operation: "skip" } : null });
        await replica.exec(`PRAGMA foreign_keys = ON; ${parameters.sql}`);
        await replica.push();
        for (const sql of ["SELECT * FROM posts", "SELECT * FROM log ORDER BY 1"]) {
          await checkPrimary(sql, await queryTurso(replica, sql));
        }""", sql=sql)


def test_push_keeps_no_setting_for_later_requests(deployment: Deployment) -> None:
    run_replica_script(deployment, CASCADE_SCHEMA, """
        const replica = await openTurso();
        await replica.exec("DELETE FROM users WHERE id = 1");
        await replica.push();
        await primary.execute("DELETE FROM users WHERE id = 2");
        await checkPrimary("SELECT id FROM posts", [[3]]);
        await checkPrimary("SELECT name FROM temp.sqlite_schema", [])""")


def test_push_with_orphan_succeeds_after_its_correction(deployment: Deployment) -> None:
    run_replica_script(deployment, CASCADE_SCHEMA, """
        const replica = await openTurso();
        await replica.exec("DELETE FROM users WHERE id = 1; INSERT INTO posts VALUES (4, 2)");
        await primary.execute("DELETE FROM users WHERE id = 2");
        await assert.rejects(replica.push(), /FOREIGN KEY constraint failed; call pull/);
        await replica.pull();
        await replica.exec("UPDATE posts SET user_id = 3 WHERE id = 4");
        await replica.push();
        await checkPrimary("SELECT id FROM posts", [[3], [4]])""")


@pytest.mark.parametrize("template", ["{}", "BEGIN; {}; COMMIT"], ids=["autocommit", "transaction"])
def test_push_writes_each_trigger_row_once(deployment: Deployment, template: str) -> None:
    """The client sends only some of the rows that its triggers have written."""
    run_replica_script(deployment, f"""{TRIGGER_SCHEMA};
        ALTER TABLE notes ADD COLUMN token;
        CREATE TRIGGER uncount_note AFTER DELETE ON notes BEGIN
          INSERT INTO log VALUES ('-' || old.body); UPDATE totals SET total = total - 1; END;
        CREATE TRIGGER mark_note AFTER UPDATE OF body ON notes WHEN new.token IS old.token
          BEGIN UPDATE notes SET token = random() WHERE id = new.id; END""", """
        const replica = await openTurso({ authToken: tokens.data, transform: ({ tableName }) =>
          tableName === "notes" ? null : { operation: "skip" } });
        for (const change of parameters.changes) {
          await replica.exec(change);
          await replica.push();
          for (const sql of ["SELECT id, body, token IS NULL FROM notes", "SELECT * FROM totals",
                             "SELECT * FROM log"]) {
            await checkPrimary(sql, await queryTurso(replica, sql));
          }
        }""", changes=[template.format(sql) for sql in (
            "INSERT INTO notes(body) VALUES ('a')",
            "INSERT INTO notes(body) VALUES ('b'), ('b'), ('c'), ('d')",
            "UPDATE notes SET body = upper(body)",
            "DELETE FROM notes WHERE id = 1", "DELETE FROM notes")])


def test_delete_trigger_keeps_child_rows_of_replaced_parent(deployment: Deployment) -> None:
    run_replica_script(deployment, f"""{CASCADE_SCHEMA};
        CREATE TRIGGER delete_posts AFTER DELETE ON users
          BEGIN DELETE FROM posts WHERE user_id = old.id; END""", """
        const replica = await openTurso();
        await replica.exec(`REPLACE INTO users VALUES (1, 'A');
          INSERT INTO users VALUES (2, 'B') ON CONFLICT DO UPDATE SET id = 2, name = 'B';
          DELETE FROM users WHERE id = 3; INSERT INTO users VALUES (4, 'D')`);
        await assert.rejects(replica.push(), /row id=1 of table .*users.*DELETE triggers.*copy/);
        await checkPrimary("SELECT name FROM posts LEFT JOIN users ON users.id = user_id",
                           [["a"], ["b"], ["c"]])""")


def test_refused_push_succeeds_with_transform(deployment: Deployment) -> None:
    run_replica_script(deployment, TRIGGER_SCHEMA, """
        let replica = await openTurso();
        await replica.exec("INSERT INTO notes VALUES (1, 'a')");
        await primary.execute("INSERT INTO notes VALUES (2, 'b')");
        await assert.rejects(replica.push(), /log.*count_note.*transform/);
        await replica.close();
        replica = await openTurso({ transform: ({ tableName }) =>
          tableName === "notes" ? null : { operation: "skip" } });
        await replica.pull();
        await replica.push();
        await checkPrimary("SELECT total, body FROM totals, log", [[2, "b"], [2, "a"]])""")


def test_push_runs_trigger_that_replica_lacks(deployment: Deployment) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const replica = await openTurso();
        await primary.executeMultiple(`CREATE VIRTUAL TABLE search USING fts5(body);
          CREATE TRIGGER index_payment AFTER INSERT ON payments
            BEGIN INSERT INTO search VALUES (new.amount); END`);
        await replica.exec("INSERT INTO payments VALUES ('x')");
        await replica.push();
        await checkPrimary("SELECT body FROM search('x')", [["x"]])""")


def test_data_token_pushes_only_rows(deployment: Deployment) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        let token = tokens.ro;
        const replica = await openTurso({ authToken: async () => token });
        await replica.exec("INSERT INTO payments VALUES (1)");
        await assert.rejects(replica.push(), /SQLITE_READONLY/);
        token = tokens.data;
        await replica.push();
        await checkPrimary("SELECT amount FROM payments", [[1]]);
        await replica.exec("CREATE TABLE other(a)");
        await assert.rejects(replica.push(), /SQLITE_AUTH/)""")


def test_resent_push_is_applied_once(deployment: Deployment) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const pushes = [];
        const replica = await openTurso({ fetch: async (target, options) => {
          if (!isPush(options)) return fetch(target, options);
          pushes.push(() => fetch(target, options));
          await (await pushes.at(-1)()).text();
          return pushes.at(-1)();
        } });
        for (const amount of [1, 2, 3]) {
          await replica.exec(`INSERT INTO payments VALUES (${amount})`);
          await replica.push();
          if (amount === 2) await replica.pull();
        }
        for (const push of pushes) await (await push()).text();
        await checkPrimary("SELECT amount FROM payments", [[1], [2], [3]])""")


@pytest.mark.parametrize("later_count", [1, 6])
def test_delayed_push_is_not_repeated_by_next_one(deployment: Deployment, later_count: int) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        let pushCount = 0, sendDelayedPush;
        const replica = await openTurso({ fetch: async (target, options) => {
          if (isPush(options) && ++pushCount === 1) {
            sendDelayedPush = () => fetch(target, options);
            throw new Error("timeout");
          }
          if (isPush(options) && pushCount === 2) await (await sendDelayedPush()).text();
          return fetch(target, options);
        } });
        await replica.exec("INSERT INTO payments VALUES (1), (1), (1)");
        await assert.rejects(replica.push());
        for (let index = 0; index < parameters.later_count; index++) {
          await replica.exec("INSERT INTO payments VALUES (1)");
        }
        await assert.rejects(replica.push(), /call push\\(\\) again/);
        await replica.push();
        await checkPrimary("SELECT count(*) FROM payments", [[3 + parameters.later_count]])""",
                       later_count=later_count)


def test_equal_changes_are_all_pushed(deployment: Deployment) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const replica = await openTurso({ pushOperationsThreshold: 1 });
        for (const values of ["(1)", "(1), (1)", "(1), (1), (1)"]) {
          for (let index = 0; index < 3; index++) {
            await replica.exec(`INSERT INTO payments VALUES ${values}`);
          }
          await replica.push();
        }
        await checkPrimary("SELECT count(*) FROM payments", [[18]])""")


@pytest.mark.parametrize("pulls_first", [True, False], ids=["pull", "push"])
@pytest.mark.parametrize("replacement", [
    'await callAdmin("POST", `/restore?version=${version}`)',
    'await callAdmin("PUT", "/file?force=true", readFileSync(`${directory}/other.db`))',
    """await callAdmin("DELETE"); await callAdmin("PUT");
       await primary.execute("CREATE TABLE payments(amount)")"""],
    ids=["restore", "import", "creation"])
def test_push_stays_undone_by_replacement(deployment: Deployment, replacement: str,
                                          pulls_first: bool) -> None:
    deployment.create_file("other.db", PAYMENTS_SCHEMA)
    run_replica_script(deployment, PAYMENTS_SCHEMA, f"""
        const {{ version }} = await callAdmin("GET");
        const options = {{ authToken: tokens.admin }};
        const replicas = [await openTurso(options, "a"), await openTurso(options, "b")];
        for (const replica of [...replicas, ...replicas]) {{
          await replica.exec("INSERT INTO payments VALUES (1)");
          await replica.push();
        }}
        {replacement};
        for (const replica of replicas) {{
          await replica.exec("INSERT INTO payments VALUES (2)");
          if (parameters.pulls_first) await replica.pull();
          await replica.push();
        }}
        await checkPrimary("SELECT amount FROM payments", [[2], [2]]);
        await replicas[0].pull();
        assert.deepEqual(await queryTurso(replicas[0], "SELECT amount FROM payments"), [[2], [2]])
        """, uses_other_node=True, pulls_first=pulls_first)


def test_push_stays_undone_by_release_0_4_0(deployment: Deployment,
                                            release_0_4_0: Programs) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const { execFileSync } = await import("node:child_process");
        const { version } = await callAdmin("GET");
        const replica = await openTurso();
        await replica.exec("INSERT INTO payments VALUES (1)");
        await replica.push();
        execFileSync(parameters.program, ["restore", "acme", String(version)]);
        await replica.pull();
        await replica.push();
        await checkPrimary("SELECT amount FROM payments", [])""",
                       program=str(release_0_4_0.executable))


@pytest.mark.parametrize("settings",
                         ["blocks_writes=false", "blocks_writes=true", "max_bytes=8192"])
@pytest.mark.parametrize("pull_token", ["rw", "ro"])
def test_pull_after_restore_commits_nothing(deployment: Deployment, settings: str,
                                            pull_token: str) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const getVersion = async () => (await callAdmin("GET")).version;
        const version = await getVersion();
        let token = tokens.rw;
        const replica = await openTurso({ authToken: async () => token });
        await replica.exec("INSERT INTO payments VALUES (1)");
        await replica.push();
        await callAdmin("POST", `/restore?version=${version}`);
        await callAdmin("POST", `/settings?${parameters.settings}`);
        const restoredVersion = await getVersion();
        token = tokens[parameters.pull_token];
        assert.equal(await replica.pull(), true);
        assert.equal(await replica.pull(), false);
        assert.equal(await getVersion(), restoredVersion);
        token = tokens.rw;
        await callAdmin("POST", "/settings?blocks_writes=false&max_bytes=1000000");
        await replica.push();
        await checkPrimary("SELECT amount FROM payments", [])""",
                       settings=settings, pull_token=pull_token)


@pytest.mark.parametrize("sql", [
    "INSERT INTO payments VALUES (2)", "INSERT INTO payments VALUES (zeroblob(50000))",
    "CREATE TABLE other(a); INSERT INTO other VALUES (1)"], ids=["row", "growth", "table"])
@pytest.mark.parametrize("has_table", [False, True])
def test_next_pull_replaces_merged_pages(deployment: Deployment, sql: str, has_table: bool) -> None:
    run_replica_script(deployment, f"""{PAYMENTS_SCHEMA};
        INSERT INTO payments VALUES (zeroblob(20000)); DELETE FROM payments""", """
        const replica = await openTurso();
        if (parameters.has_table) {
          await replica.exec("INSERT INTO payments VALUES (0)");
          await replica.push();
        }
        const { version } = await callAdmin("GET");
        await replica.exec("INSERT INTO payments VALUES (1)");
        await replica.push();
        await callAdmin("POST", `/restore?version=${version}`);
        await replica.pull();
        await primary.executeMultiple(parameters.sql);
        await replica.exec("INSERT INTO payments VALUES (3)");
        await replica.pull();
        await replica.push();
        await checkPrimary("SELECT amount FROM payments WHERE amount IN (1, 3)", [[3]]);
        const query = "SELECT length(amount) FROM payments";
        await checkPrimary(query, await queryTurso(replica, query));
        assert.deepEqual(await queryTurso(replica, "PRAGMA integrity_check"), [["ok"]])""",
                       sql=sql, has_table=has_table)


@pytest.mark.parametrize("pulls_first", [True, False], ids=["pull", "push"])
def test_restore_keeps_position_without_record(deployment: Deployment, pulls_first: bool) -> None:
    """The first push runs as ordinary statements, as it does on release 0.4.0."""
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const { version } = await callAdmin("GET");
        let pushCount = 0;
        const replica = await openTurso({ fetch: async (target, options) => {
          if (!isPush(options) || ++pushCount > 1) return fetch(target, options);
          const pipeline = JSON.parse(Buffer.from(options.body));
          const { steps } = pipeline.requests[0].batch;
          pipeline.requests = [...steps.map(({ stmt }) => ({ type: "execute", stmt })),
                               { type: "close" }];
          await (await fetch(target, { ...options, body: JSON.stringify(pipeline) })).text();
          throw new Error("timeout");
        } });
        await replica.exec("INSERT INTO payments VALUES (1)");
        await assert.rejects(replica.push());
        await checkPrimary("SELECT amount FROM payments", [[1]]);
        await callAdmin("POST", `/restore?version=${version}`);
        if (parameters.pulls_first) await replica.pull();
        await replica.push();
        await checkPrimary("SELECT amount FROM payments", [])""", pulls_first=pulls_first)


@pytest.mark.parametrize("query", ["", "?purge=true"], ids=["delete", "purge"])
def test_next_database_gets_no_client_name(deployment: Deployment, query: str) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const first = await openTurso({ clientName: "ann" }, "first");
        await first.exec("INSERT INTO payments VALUES (1)");
        await first.push();
        await callAdmin("DELETE", parameters.query);
        await callAdmin("PUT");
        await primary.execute("CREATE TABLE payments(amount)");
        const { version } = await callAdmin("GET");
        const replica = await openTurso({ authToken: tokens.admin, longPollTimeoutMs: 1 });
        assert.equal(await replica.pull(), false);
        await replica.exec("INSERT INTO payments VALUES (2)");
        await replica.push();
        const sql = "SELECT * FROM turso_sync_last_change_id WHERE client_id LIKE 'ann%'";
        await checkPrimary(sql, []);
        await callAdmin("POST", `/restore?version=${version}`);
        await replica.pull();
        assert.deepEqual(await queryTurso(replica, sql), []);
        await replica.push();
        await checkPrimary("SELECT amount FROM payments", [])""", query=query)


@pytest.mark.parametrize("has_arrived", [True, False], ids=["running", "delayed"])
def test_pull_after_timed_out_push_repeats_nothing(deployment: Deployment,
                                                   has_arrived: bool) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const { setTimeout: sleep } = await import("node:timers/promises");
        let sendPush, pushCount = 0;
        const replica = await openTurso({ fetch: async (target, options) => {
          if (!isPush(options) || ++pushCount > 1) return fetch(target, options);
          sendPush = async () => (await fetch(target, options)).text();
          throw new Error("timeout");
        } });
        await replica.exec("INSERT INTO payments VALUES (2)");
        await primary.execute("INSERT INTO payments VALUES (1)");
        await assert.rejects(replica.push());
        if (parameters.has_arrived) {
          const transaction = await primary.transaction("write");
          await transaction.execute("SELECT 1");
          const push = sendPush();
          await sleep(700);
          const pull = replica.pull();
          await sleep(300);
          await transaction.rollback();
          await Promise.all([push, pull]);
        } else {
          await replica.pull();
          await sendPush();
        }
        await replica.push();
        await checkPrimary("SELECT amount FROM payments", [[1], [2]])""", has_arrived=has_arrived)


def test_pull_runs_no_expression_of_tenant(deployment: Deployment) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const replica = await openTurso();
        await replica.exec("INSERT INTO payments VALUES (1)");
        await replica.push();
        await primary.execute("CREATE INDEX ids ON turso_sync_last_change_id(lower(client_id))");
        await callAdmin("POST", `/restore?version=${(await callAdmin("GET")).version}`);
        await assert.rejects(replica.pull(), /has not created.*ids/);
        await primary.execute("DROP INDEX ids");
        await replica.pull()""")


@pytest.mark.parametrize(("sql", "error"), [
    ("UPDATE tags SET name = 'b', color = 3 WHERE name = 'a'", "assigns its primary key"),
    ("DELETE FROM tags WHERE color = 2", "is NULL"),
    ("UPDATE tags SET color = 3 WHERE color = 2", "is NULL")])
def test_pull_discards_change_without_key(deployment: Deployment, sql: str, error: str) -> None:
    run_replica_script(deployment, TAGS_SCHEMA, """
        const replica = await openTurso();
        await replica.exec(`UPDATE tags SET name = 'a', color = 5 WHERE name = 'a';
                            ${parameters.sql}`);
        await assert.rejects(replica.push(), new RegExp(`tags.*${parameters.error}`));
        await checkPrimary("SELECT * FROM tags", [["a", 1], [null, 2]]);
        await primary.execute("INSERT INTO tags VALUES ('c', 4)");
        await replica.pull();
        await replica.push();
        await checkPrimary("SELECT * FROM tags", [["a", 5], [null, 2], ["c", 4]])""",
                       sql=sql, error=error)


@pytest.mark.parametrize(("definition", "error"), [("TEXT PRIMARY KEY", "assigns its primary key"),
                                                   ("TEXT", "has no primary key")])
def test_transform_identifies_refused_row(deployment: Deployment, definition: str,
                                          error: str) -> None:
    run_replica_script(deployment, f"CREATE TABLE tags(name {definition})", """
        let replica = await openTurso();
        await replica.exec("INSERT INTO tags VALUES ('a'); UPDATE tags SET name = 'b'");
        await primary.execute("INSERT INTO tags VALUES ('other')");
        await assert.rejects(replica.push(), new RegExp(`tags.*${parameters.error}.*transform`));
        await replica.close();
        replica = await openTurso({ transform: ({ changeType, before, after }) =>
          changeType !== "update" ? null : { operation: "rewrite", stmt: {
            sql: "UPDATE tags SET name = ? WHERE name = ?",
            values: [after.name, before.name] } } });
        await replica.push();
        await checkPrimary("SELECT name FROM tags ORDER BY name", [["b"], ["other"]])""",
                       error=error)


def test_long_poll_is_refused_if_replica_can_push(deployment: Deployment) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        const options = { longPollTimeoutMs: 20000 };
        const replica = await openTurso(options);
        const reader = await openTurso({ ...options, authToken: tokens.ro }, "reader");
        await replica.exec("INSERT INTO payments VALUES (1)");
        await replica.push();
        assert.equal(await replica.pull(), true);
        await assert.rejects(replica.pull(), /longPollTimeoutMs/);
        await reader.pull();
        const pull = reader.pull();
        await replica.exec("INSERT INTO payments VALUES (2)");
        await replica.push();
        assert.equal(await pull, true)""")


def test_pull_that_overlaps_push_repeats_it(deployment: Deployment) -> None:
    run_replica_script(deployment, PAYMENTS_SCHEMA, """
        let pushesDuringPull = false;
        const replica = await openTurso({ fetch: async (target, options) => {
          const response = await fetch(target, options);
          if (!pushesDuringPull || !String(target).endsWith("pull-updates")) return response;
          const body = await response.arrayBuffer();
          await replica.push();
          return new Response(body);
        } });
        await primary.execute("INSERT INTO payments VALUES (1)");
        await replica.exec("INSERT INTO payments VALUES (2)");
        pushesDuringPull = true;
        await replica.pull();
        await replica.push();
        await checkPrimary("SELECT amount FROM payments", [[1], [2]])""")


def test_divided_push_repeats_trigger(deployment: Deployment) -> None:
    run_replica_script(deployment, TRIGGER_SCHEMA, """
        const replica = await openTurso({ pushOperationsThreshold: 1 });
        await replica.exec("INSERT INTO notes VALUES (1, 'a')");
        await replica.push();
        await checkPrimary("SELECT body FROM log", [["a"]])""")


def test_pushed_upsert_fires_insert_trigger(deployment: Deployment) -> None:
    run_replica_script(deployment, f"{TRIGGER_SCHEMA}; INSERT INTO notes VALUES (1, 'a')", """
        const replica = await openTurso();
        await replica.exec("INSERT INTO notes VALUES (1, 'b') ON CONFLICT DO UPDATE SET id = 1");
        await replica.push().catch(() => {});
        await checkPrimary("SELECT total FROM totals", [[1]])""")


def test_push_overwrites_row_with_same_automatic_id(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE notes(id INTEGER PRIMARY KEY, body)", """
        const replica = await openTurso();
        await replica.exec("INSERT INTO notes(body) VALUES ('a')");
        await primary.execute("INSERT INTO notes(body) VALUES ('b')");
        await replica.push().catch(() => {});
        await checkPrimary("SELECT count(*) FROM notes WHERE body = 'b'", [[1]])""")


def test_push_keeps_old_row_of_key_changed_by_upsert(deployment: Deployment) -> None:
    run_replica_script(deployment, TAGS_SCHEMA, """
        const replica = await openTurso();
        await replica.exec("INSERT INTO tags VALUES ('a', 1) ON CONFLICT DO UPDATE SET name = 'b'");
        await replica.push().catch(() => {});
        await checkPrimary("SELECT count(*) FROM tags", [[2]])""")


@pytest.mark.parametrize("sql", [
    "UPDATE notes SET id = 2", "UPDATE notes SET body = 9e999",
    "CREATE TABLE copy(id INTEGER PRIMARY KEY, body); INSERT INTO copy SELECT * FROM notes;"
    "DROP TABLE notes; ALTER TABLE copy RENAME TO notes"], ids=["key", "infinity", "rebuild"])
def test_client_cannot_encode_change(deployment: Deployment, sql: str) -> None:
    run_replica_script(deployment, """
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body); INSERT INTO notes VALUES (1, 'a')""", """
        const replica = await openTurso();
        await replica.exec(parameters.sql);
        await replica.push()""", sql=sql)
