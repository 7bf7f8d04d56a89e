"""A replica reads what the database has, or gets an error that names the cause."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import run_replica_script

pytestmark = needs_npm_packages

ITEMS_SCHEMA = """CREATE TABLE items(id INTEGER PRIMARY KEY, price REAL, name TEXT, data TEXT);
    INSERT INTO items VALUES (1, 0.1 + 0.2, 'A', '{"color": "red"}')"""


@pytest.mark.parametrize("index", [
    "(price || ' EUR')", "(round(price, 2))", "(name) WHERE CAST(price AS TEXT) > '0.3'",
    "(lower(data ->> 'color'))"])
def test_replicas_refuse_computed_index_until_it_is_dropped(deployment: Deployment,
                                                            index: str) -> None:
    run_replica_script(deployment, ITEMS_SCHEMA, """
        const libsql = openLibsql(), turso = await openTurso();
        await libsql.sync();
        await primary.execute(`CREATE INDEX labels ON items${parameters.index}`);
        await assert.rejects(libsql.sync(), /computed index.*labels/);
        await assert.rejects(turso.pull(), /computed index.*labels/);
        await assert.rejects(openTurso({}, "new"), /computed index.*labels/);
        await primary.executeMultiple("DROP INDEX labels; UPDATE items SET name = 'B'");
        await libsql.sync();
        await turso.pull();
        assert.equal((await libsql.execute("SELECT name FROM items")).rows[0].name, "B");
        assert.deepEqual(await queryTurso(turso, "SELECT name FROM items"), [["B"]])""",
                       index=index)


def test_replicas_accept_stable_schema(deployment: Deployment) -> None:
    run_replica_script(deployment, f"""{ITEMS_SCHEMA};
        CREATE INDEX names ON items(lower(name)) WHERE price IS NOT NULL;
        CREATE INDEX colors ON items(json_extract(data, '$.color'));
        CREATE TABLE events(id [integer] PRIMARY KEY, size INTEGER(10), version TEXT DEFAULT 1.0,
            total DECIMAL(9, 2) DEFAULT 0.00, label TEXT DEFAULT (1.50 * 2),
            price REAL DEFAULT 1.50, time DEFAULT (CAST(unixepoch() * 1000 AS INTEGER)),
            name TEXT COLLATE NOCASE UNIQUE, UNIQUE(name), UNIQUE(version COLLATE NOCASE));
        CREATE TABLE members(a, b, PRIMARY KEY(b, a)) WITHOUT ROWID""", """
        const libsql = openLibsql(), turso = await openTurso();
        const sql = "SELECT id FROM items WHERE json_extract(data, '$.color') = 'red'";
        assert.deepEqual(await queryTurso(turso, sql), [[1]]);
        await primary.executeMultiple(`CREATE VIRTUAL TABLE search USING fts5(body);
          CREATE TABLE totals(price REAL, rounded AS (round(price, 2)) STORED UNIQUE)`);
        await libsql.sync();
        assert.equal((await libsql.execute(sql)).rows.length, 1)""")


@pytest.mark.parametrize(("sql", "error"), [
    ("CREATE VIRTUAL TABLE other USING fts5(body)", "virtual table.*other"),
    ("CREATE VIRTUAL TABLE other USING rtree(id, a, b)", "virtual table.*other"),
    ("CREATE TABLE other(a PRIMARY KEY, b) WITHOUT ROWID; CREATE INDEX i ON OTHER(b)",
     "WITHOUT ROWID table.*other"),
    ("CREATE TABLE other(a PRIMARY KEY, b UNIQUE) WITHOUT ROWID", "WITHOUT ROWID table.*other"),
    ("CREATE TABLE other(a, b AS (a) STORED)", "STORED column.*b.*other"),
    ('CREATE TABLE other(id "INTEGER" PRIMARY KEY)', "type of key.*id.*other"),
    ("CREATE TABLE other(Id INTEGER(10), PRIMARY KEY([ID]))", "type of key.*Id.*other"),
    ("CREATE TABLE other(a, b, c, PRIMARY KEY(a, b, A COLLATE NOCASE)) WITHOUT ROWID",
     "repeated column.*other"),
    ("CREATE TABLE other(a UNIQUE, UNIQUE(a COLLATE NOCASE))", "COLLATE in table.*other")],
    ids=["fts5", "rtree", "index", "unique", "stored", "quoted_type", "sized_type", "repeated_key",
         "collations"])
def test_turso_replica_refuses_table_until_it_is_dropped(deployment: Deployment, sql: str,
                                                         error: str) -> None:
    run_replica_script(deployment, ITEMS_SCHEMA, """
        const replica = await openTurso();
        await primary.executeMultiple(parameters.sql);
        await assert.rejects(replica.pull(), new RegExp(parameters.error));
        await assert.rejects(openTurso({}, "new"), new RegExp(parameters.error));
        await primary.execute("DROP TABLE other");
        assert.equal(await replica.pull(), true);
        await openTurso({}, "new")""", sql=sql, error=error)


@pytest.mark.parametrize(("pragma", "error"), [("encoding = 'UTF-16le'", "has the encoding UTF-16"),
                                               ("auto_vacuum = FULL", "has auto_vacuum")])
def test_turso_replica_refuses_header(deployment: Deployment, pragma: str, error: str) -> None:
    deployment.create_file("other.db", f"PRAGMA {pragma}; {ITEMS_SCHEMA}")
    run_replica_script(deployment, ITEMS_SCHEMA, """
        const replica = await openTurso();
        await callAdmin("PUT", "/file?force=true", readFileSync(`${directory}/other.db`));
        await assert.rejects(replica.pull(), new RegExp(parameters.error))""", error=error)


@pytest.mark.parametrize("order", ["ASC", "DESC"])
def test_turso_replica_refuses_ignored_desc(deployment: Deployment, order: str) -> None:
    deployment.run_process(["sqlite3", deployment.work_directory / "other.db"], (
        ".dbconfig legacy_file_format on\n"
        f"{ITEMS_SCHEMA}; CREATE INDEX names ON items(name {order});"))
    run_replica_script(deployment, ITEMS_SCHEMA, """
        const replica = await openTurso();
        await callAdmin("PUT", "/file?force=true", readFileSync(`${directory}/other.db`));
        if (parameters.order === "ASC") await replica.pull();
        else await assert.rejects(replica.pull(), /DESC in.*names.*schema format 1/)""",
                       order=order)


def test_libsql_replica_refuses_change_of_encoding(deployment: Deployment) -> None:
    deployment.create_file("other.db", """PRAGMA encoding = 'UTF-16le';
        CREATE TABLE items(name); INSERT INTO items VALUES ('Bernadette')""")
    run_replica_script(deployment, ITEMS_SCHEMA, """
        const replica = openLibsql();
        await replica.sync();
        await callAdmin("PUT", "/file?force=true", readFileSync(`${directory}/other.db`));
        await assert.rejects(replica.sync(), /delete its file/);
        const created = openLibsql("new");
        await created.sync();
        assert.equal((await created.execute("SELECT name FROM items")).rows[0].name, "Bernadette")
        """)


@pytest.mark.parametrize("sql", [
    "ALTER TABLE contacts DROP COLUMN note",
    "CREATE TABLE copy(id INTEGER PRIMARY KEY, note, email, phone);"
    "INSERT INTO copy SELECT id, note, email, phone FROM contacts;"
    "DROP TABLE contacts; ALTER TABLE copy RENAME TO contacts"], ids=["drop", "rebuild"])
def test_pull_moves_no_unpushed_value_to_other_column(deployment: Deployment, sql: str) -> None:
    run_replica_script(deployment, """
        CREATE TABLE contacts(id INTEGER PRIMARY KEY, remark, phone, email);
        INSERT INTO contacts VALUES (1, '', '', '')""", """
        let token = tokens.rw;
        const replica = await openTurso({ authToken: async () => token });
        await replica.exec("UPDATE contacts SET phone = '555'");
        await primary.executeMultiple(`ALTER TABLE contacts RENAME remark TO note;
          ALTER TABLE contacts ADD COLUMN age`);
        await replica.pull();
        await primary.executeMultiple(parameters.sql);
        await assert.rejects(replica.pull(), /moved column.*contacts.*read-only token/);
        await replica.push();
        token = tokens.ro;
        await replica.pull();
        token = tokens.rw;
        await primary.execute("UPDATE contacts SET email = 'a@example.org'");
        await replica.pull();
        assert.deepEqual(await queryTurso(replica, "SELECT phone, email FROM contacts"),
                         [["555", "a@example.org"]])""", sql=sql)


@pytest.mark.parametrize("sql", [
    "ALTER TABLE users DROP COLUMN password; ALTER TABLE users ADD COLUMN biography",
    "CREATE TABLE copy(id TEXT PRIMARY KEY, biography, password); DROP TABLE users;"
    "ALTER TABLE copy RENAME TO users",
    "ALTER TABLE users DROP COLUMN name; ALTER TABLE users ADD COLUMN biography"],
    ids=["last", "rebuild", "middle"])
def test_pull_moves_no_value_of_dropped_column(deployment: Deployment, sql: str) -> None:
    run_replica_script(deployment, "CREATE TABLE users(id TEXT PRIMARY KEY, name, password)", """
        let replica = await openTurso();
        await replica.exec("INSERT INTO users VALUES ('1', 'ann', 'secret')");
        await primary.executeMultiple(`BEGIN; ${parameters.sql}; COMMIT`);
        await assert.rejects(replica.push());
        await assert.rejects(replica.pull(), /users.*transform/);
        await replica.close();
        let token = tokens.rw;
        replica = await openTurso({ authToken: async () => token, transform: ({ after }) => (
          { operation: "rewrite",
            stmt: { sql: "INSERT INTO users(id) VALUES (?)", values: [after.id] } }) });
        await replica.push();
        token = tokens.ro;
        await replica.pull();
        assert.deepEqual(await queryTurso(replica, "SELECT id, biography FROM users"),
                         [["1", null]])""", sql=sql)


def test_pull_follows_rename_of_last_column(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE users(id TEXT PRIMARY KEY, name)", """
        const replica = await openTurso();
        await replica.exec("INSERT INTO users VALUES ('1', 'ann')");
        await primary.executeMultiple(`ALTER TABLE users RENAME name TO title;
          ALTER TABLE users ADD COLUMN age; CREATE TABLE tags(name TEXT PRIMARY KEY)`);
        await replica.pull();
        await replica.push();
        await checkPrimary("SELECT title FROM users", [["ann"]])""")


def test_libsql_replica_cannot_write_its_file(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE notes(body)", """
        const replica = openLibsql();
        await replica.sync();
        for (const sql of ["PRAGMA busy_timeout = 5000; INSERT INTO notes VALUES ('local')",
                           "VACUUM", "ANALYZE"]) {
          await assert.rejects(replica.executeMultiple(sql), /readonly/);
        }
        await replica.execute("INSERT INTO notes VALUES ('remote')");
        assert.deepEqual((await replica.execute("SELECT body FROM notes")).rows.map(Object.values),
                         [["remote"]])""")


def test_sync_error_does_not_deny_saved_write(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE notes(body)", """
        const replica = createClient({ url: `file:${directory}/a.db`, syncUrl: url,
                                       authToken: tokens.admin });
        await replica.sync();
        await callAdmin("DELETE");
        await callAdmin("PUT");
        await primary.execute("CREATE TABLE notes(body)");
        await assert.rejects(replica.execute("INSERT INTO notes VALUES (1)"), (error) =>
          /REPLICA_SYNC_FAILED/.test(error.message) && !/SNAPSHOT_EXPIRED/.test(error.message));
        await checkPrimary("SELECT body FROM notes", [[1]])""")


def test_refused_token_of_sync_does_not_deny_saved_write(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE notes(body)", """
        const headers = { Authorization: "Bearer invalid" };
        for (const [path, code] of [["/sync/1/1/129", "REPLICA_SYNC_FAILED"],
                                    ["export/1", "REPLICA_SYNC_FAILED"],
                                    ["info", "UNAUTHORIZED"]]) {
          const response = await fetch(url + path, { headers });
          assert.deepEqual([response.status, (await response.json()).code], [401, code]);
        }""")


def test_failed_sync_leaves_transaction_open(deployment: Deployment) -> None:
    """The index makes the sync after BEGIN fail."""
    run_replica_script(deployment, ITEMS_SCHEMA, """
        const { default: Database } = await import("libsql");
        const replica = new Database(`${directory}/a.db`, { syncUrl: url, authToken: tokens.rw,
                                                            readYourWrites: true });
        replica.sync();
        await primary.execute("CREATE INDEX labels ON items(price || '')");
        assert.throws(replica.transaction(() => {}));
        await primary.execute("DROP INDEX labels");
        replica.prepare("INSERT INTO items(id) VALUES (2)").run();
        replica.close();
        await checkPrimary("SELECT id FROM items", [[1], [2]])""")


def test_replica_query_reads_its_transaction(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE accounts AS SELECT 100 AS balance", """
        const { default: Database } = await import("libsql");
        const replica = new Database(`${directory}/a.db`, { syncUrl: url, authToken: tokens.rw });
        replica.sync();
        const query = replica.prepare("SELECT balance FROM accounts");
        replica.transaction(() => [10, 20].forEach((amount) => replica.prepare(
          "UPDATE accounts SET balance = ?").run(query.get().balance + amount))).immediate();
        await checkPrimary("SELECT balance FROM accounts", [[130]])""")


def test_replica_reads_last_insert_rowid(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE notes(body)", """
        const replica = openLibsql();
        await replica.execute("INSERT INTO notes VALUES ('a')");
        assert.equal((await replica.execute("SELECT last_insert_rowid()")).rows[0][0], 1)""")


def test_replica_pragma_applies_to_writes(deployment: Deployment) -> None:
    run_replica_script(deployment, "CREATE TABLE notes AS SELECT 'a' AS body", """
        const replica = openLibsql();
        await replica.executeMultiple("PRAGMA case_sensitive_like = ON");
        await replica.execute("DELETE FROM notes WHERE body LIKE 'A'");
        await checkPrimary("SELECT body FROM notes", [["a"]])""")


@pytest.mark.parametrize("definition", [
    "TEXT DEFAULT 1.50", "TEXT DEFAULT -0.0", "TEXT DEFAULT 100000000000000000000",
    "DEFAULT (-'5')", "DEFAULT (CAST(2 AS TEXT))", "DECIMAL(9, 2) DEFAULT 5.00",
    "DECIMAL DEFAULT '0.00'", "INTEGER DEFAULT 1e3", "DEFAULT -9223372036854775808",
    'DEFAULT "true"', "ANY DEFAULT 1.0", "INTEGER DEFAULT 1_0.0"])
def test_turso_replica_refuses_default_until_rows_store_it(deployment: Deployment,
                                                           definition: str) -> None:
    run_replica_script(deployment, """CREATE TABLE t(id INTEGER PRIMARY KEY, padding);
        INSERT INTO t(padding) VALUES (zeroblob(3000)), (zeroblob(3000)), (zeroblob(3000))""", """
        const replica = await openTurso(), error = /default of column.*added.*UPDATE/;
        await primary.execute(`ALTER TABLE t ADD added ${parameters.definition}`);
        await primary.execute("UPDATE t SET added = added WHERE id < 3");
        await assert.rejects(replica.pull(), error);
        await assert.rejects(openTurso({}, "new"), error);
        await primary.execute('UPDATE "t" SET "added" = "added"');
        await replica.pull();
        const sql = "SELECT typeof(added), added || '' FROM t";
        for (const client of [replica, await openTurso({}, "new")]) {
          await checkPrimary(sql, await (await client.prepare(sql)).raw(true).all());
        }""", definition=definition)


@pytest.mark.parametrize("removal", [
    "DROP TABLE t; CREATE TABLE t(id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)",
    "ALTER TABLE t DROP COLUMN added"], ids=["table", "column"])
def test_turso_replica_refuses_default_that_is_added_again(deployment: Deployment,
                                                           removal: str) -> None:
    run_replica_script(deployment, """CREATE TABLE t(id INTEGER PRIMARY KEY);
        ALTER TABLE t ADD added DECIMAL DEFAULT 5.00; INSERT INTO t(id) VALUES (1)""", """
        const replica = await openTurso(), sql = "SELECT added / 2 FROM t";
        await primary.executeMultiple(parameters.removal);
        await primary.execute("ALTER TABLE t ADD added DECIMAL DEFAULT 5.00");
        await assert.rejects(replica.pull(), /default of column.*added.*UPDATE/);
        await primary.execute("UPDATE t SET added = added");
        await replica.pull();
        await checkPrimary(sql, await (await replica.prepare(sql)).raw(true).all())""",
                       removal=removal)


def test_turso_replica_reads_other_added_defaults(deployment: Deployment) -> None:
    run_replica_script(deployment, """
        CREATE TABLE t(id INTEGER PRIMARY KEY, price DECIMAL DEFAULT 0.00);
        INSERT INTO t(id) VALUES (1); ALTER TABLE t ADD a DOUBLE DEFAULT 5.00;
        ALTER TABLE t ADD b DECIMAL DEFAULT 1.50; ALTER TABLE t ADD c BOOLEAN DEFAULT true""", """
        const replica = await openTurso(), sql = "SELECT price || ',' || a || b || c FROM t";
        await checkPrimary(sql, await (await replica.prepare(sql)).raw(true).all())""")
