"""Import rebuilds or keeps a differing full-text index only as its operator chooses."""

import random
import sqlite3
from contextlib import closing
from urllib.parse import quote

import pytest

from support.deployment import Deployment
from support.hrana import send_request
from support.tokens import TOKEN_ENVIRONMENT

# The index omits the second row, and a function computes its content.
PARTIAL_INDEX_SQL = """
    CREATE TABLE IF NOT EXISTS notes(body, text AS (trim(body)));
    REPLACE INTO notes(rowid, body) VALUES (1, 'public offer'), (2, 'private offer');
    CREATE VIRTUAL TABLE {0} USING fts5(text, content=notes);
    INSERT INTO {0}(rowid, text) VALUES (1, 'public offer');"""
ODD_NAME = "a,b &'é"
TWO_INDEXES_SQL = PARTIAL_INDEX_SQL.format("f") + PARTIAL_INDEX_SQL.format(f"[{ODD_NAME}]")
COUNT_SQL = "SELECT count(*) FROM f('offer')"
COUNT_BOTH_SQL = f"SELECT ({COUNT_SQL}) || (SELECT count(*) FROM [{ODD_NAME}]('offer'))"


def test_import_needs_choice_for_each_table(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", TWO_INDEXES_SQL)
    for options, expected_error in [
            ([], f'table "f" and "{ODD_NAME}" differs'),
            (["--keep-full-text", "F"], f'table "{ODD_NAME}" differs'),
            (["--keep-full-text", "notes"], 'no full-text table "notes"'),
            (["--keep-full-text", "f", "--rebuild-full-text", "F"], "both rebuilt and kept")]:
        result = deployment.run_command("import", *options, path, "acme", exit_code=1)
        assert expected_error in result.stderr
        assert deployment.run_command("list").stdout == ""
    deployment.run_command("import", "--keep-full-text", "f", "--rebuild-full-text", ODD_NAME,
                           path, "acme")
    assert deployment.run_sql("acme", COUNT_BOTH_SQL) == "12"


def test_directory_can_have_files_without_chosen_table(deployment: Deployment) -> None:
    deployment.create_file("tenants/other.db", "CREATE TABLE t(a)")
    path = deployment.create_file("tenants/acme.db", PARTIAL_INDEX_SQL.format("f"))
    deployment.run_command("import", "--rebuild-full-text", "f", path.parent)
    assert deployment.run_sql("acme", COUNT_SQL) == "2"


def test_impossible_rebuild_is_refused(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", """CREATE VIRTUAL TABLE f USING fts5(a, content='');
        INSERT INTO f(rowid, a) VALUES (1, 'offer')""")
    result = deployment.run_command("import", "--rebuild-full-text", "f", path, "acme", exit_code=1)
    assert 'cannot rebuild full-text table "f"' in result.stderr


def test_library_takes_choices(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", TWO_INDEXES_SQL)
    deployment.run_python(f"""
        import ctypes
        library = ctypes.CDLL("{deployment.extension}.so")
        rebuilt, kept = ((ctypes.c_char_p * 2)(name.encode()) for name in ("f", {ODD_NAME!r}))
        assert library.coldpage_import_v2(None, b"{path}", b"acme", 0, rebuilt, rebuilt) == 1
        assert library.coldpage_import_v2(None, b"{path}", b"acme", 0, rebuilt, kept) == 0""")
    assert deployment.run_sql("acme", COUNT_BOTH_SQL) == "21"


def test_omitted_row_without_tokens_is_no_difference(deployment: Deployment) -> None:
    deployment.import_database("acme", PARTIAL_INDEX_SQL.format("f")
                               + "UPDATE notes SET body = NULL WHERE rowid = 2")
    assert deployment.run_sql("acme", COUNT_SQL) == "1"


@pytest.mark.parametrize("content", ["notes", "computed"])
@pytest.mark.parametrize("module, options", [
    ("fts4", "prefix='2'"), ("fts4", "order=DESC, tokenize=porter"), ("fts4", "languageid=lang"),
    ("fts5", "prefix=2"), ("fts5", "detail=column"), ("fts5", "detail=none, columnsize=0"),
    ("fts5", "tokenize=trigram")])
def test_index_that_triggers_maintain_needs_no_choice(deployment: Deployment, content: str,
                                                      module: str, options: str) -> None:
    columns = "body, price, lang" if "lang" in options else "body, price"
    select = f"rowid, {columns} FROM {content} WHERE rowid ="
    insert = f"INSERT INTO f({'docid' if module == 'fts4' else 'rowid'}, {columns}) " \
             f"SELECT {select} new.id"
    delete = ("DELETE FROM f WHERE docid = old.id" if module == "fts4" else
              f"INSERT INTO f(f, rowid, {columns}) SELECT 'delete', {select} old.id")
    path = deployment.create_file("source.db", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body, price REAL, lang);
        CREATE VIEW computed AS SELECT id AS rowid, coalesce(upper(body), '') AS body, price, lang
          FROM notes;
        CREATE VIRTUAL TABLE f USING {module}(body, price, content={content}, {options});
        CREATE TRIGGER t1 AFTER INSERT ON notes BEGIN {insert}; END;
        CREATE TRIGGER t2 BEFORE UPDATE ON notes BEGIN {delete}; END;
        CREATE TRIGGER t3 AFTER UPDATE ON notes BEGIN {insert}; END;
        CREATE TRIGGER t4 BEFORE DELETE ON notes BEGIN {delete}; END""")
    generator = random.Random(options)
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("PRAGMA synchronous = OFF")
        for _ in range(400):
            words = [f"word{generator.randrange(50)}" for _ in range(generator.randrange(20))]
            connection.execute(generator.choice([
                "INSERT OR IGNORE INTO notes VALUES (:id, :body, :price, :id % 3)",
                "UPDATE notes SET body = :body WHERE id = :id",
                "DELETE FROM notes WHERE id = :id"]),
                {"id": generator.randrange(40), "body": " ".join(words) or None,
                 "price": generator.randrange(10000) / 100})
    assert deployment.run_command("import", path, "acme").stderr == ""


def test_update_applies_stored_choices(deployment: Deployment) -> None:
    def update_file(*options: str, sql: str = "") -> str:
        deployment.run_process(["sqlite3", path], sql)
        deployment.run_command("import", "--update", path, "acme", *options)
        return deployment.run_sql("acme", COUNT_BOTH_SQL)

    insert_sql = "INSERT INTO notes VALUES ('later offer')"
    path = deployment.create_file("source.db", TWO_INDEXES_SQL)
    deployment.run_command("import", path, "acme", "--rebuild-full-text", "F",
                           "--keep-full-text", ODD_NAME)
    assert update_file(sql=insert_sql) == "31"
    assert update_file(sql=insert_sql) == "41"
    # A new choice applies to an unchanged file, and keeps that of the other table.
    assert update_file("--rebuild-full-text", ODD_NAME) == "44"
    assert update_file("--keep-full-text", "f") == "14"
    versions = deployment.run_command("versions", "acme").stdout
    assert update_file("--keep-full-text", "f") == update_file() == "14"
    assert deployment.run_command("versions", "acme").stdout == versions
    assert update_file(sql=insert_sql) == "15"
    # An import without --update starts again.
    result = deployment.run_command("import", "--force", path, "acme", exit_code=1)
    assert "differs from its content" in result.stderr
    assert deployment.run_sql("acme", COUNT_BOTH_SQL) == "15"
    deployment.run_process(["sqlite3", path], f"DROP TABLE [{ODD_NAME}]")
    deployment.run_command("import", "--update", path, "acme")


def test_upload_takes_choices(deployment: Deployment) -> None:
    deployment.environment |= TOKEN_ENVIRONMENT
    body = deployment.create_file("source.db", TWO_INDEXES_SQL).read_bytes()
    node = deployment.start_node()
    assert "rebuild_full_text" in str(node.call_admin("PUT", "acme/file", body, 400))
    query = f"rebuild_full_text=f&rebuild_full_text={quote(ODD_NAME)}"
    node.call_admin("PUT", f"acme/file?{query}", body)
    assert deployment.run_sql("acme", COUNT_BOTH_SQL) == "22"
    token = deployment.run_command("token", "--create-only").stdout.strip()
    url = f"{node.url}/admin/databases/new/file?keep_full_text=f&keep_full_text={quote(ODD_NAME)}"
    assert send_request("PUT", f"{url}&force=true", body, token).status == 403
    assert send_request("PUT", url, body, token).status == 200
    assert deployment.run_sql("new", COUNT_BOTH_SQL) == "11"


@pytest.mark.parametrize("options", ["", ", languageid=lang", ", order=DESC, tokenize=porter"])
@pytest.mark.parametrize("is_exchanged", [True, False], ids=["exchanged", "control"])
def test_rows_with_exchanged_tokens_differ(deployment: Deployment, options: str,
                                           is_exchanged: bool) -> None:
    """The token counts and FTS4's checksum are equal for many pairs of rowids."""
    for rowid in range(2, 10):
        first, second = (rowid * 2, rowid) if is_exchanged else (rowid, rowid * 2)
        path = deployment.create_file(f"tenant{rowid}.db", f"""
            CREATE TABLE t(price, text AS (round(price, 1)), lang DEFAULT 0);
            INSERT INTO t(rowid, price) VALUES ({rowid}, 0.3), ({rowid * 2}, 0.4);
            CREATE VIRTUAL TABLE f USING fts4(text, content=t{options});
            INSERT INTO f(docid, text) VALUES ({first}, 0.3), ({second}, 0.4)""")
        result = deployment.run_command("import", path, path.stem, exit_code=int(is_exchanged))
        assert "--keep-full-text TABLE" in result.stderr if is_exchanged else result.stderr == ""


@pytest.mark.parametrize("is_correct", [True, False], ids=["correct", "differing"])
def test_trial_rebuild_without_temporary_space(deployment: Deployment, is_correct: bool) -> None:
    """The copy fits in RLIMIT_FSIZE, but the merge of its two segments does not."""
    path = deployment.create_file("source.db", f"""
        CREATE TABLE t(body, text AS (trim(body)));
        WITH c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 40000)
          INSERT INTO t SELECT printf('%d%d%d', i * i, i * 7919, i * i * i) FROM c;
        CREATE VIRTUAL TABLE f USING fts4(text, content=t);
        INSERT INTO f(docid, text) SELECT rowid, text FROM t WHERE rowid % 2 = 0;
        INSERT INTO f(docid, text) SELECT rowid, text FROM t WHERE rowid % 2 = 1;
        DELETE FROM t WHERE rowid = 1 AND NOT {is_correct}; VACUUM""")
    result = deployment.run_process(
        ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", "prlimit", f"--fsize={path.stat().st_size}",
         deployment.executable, "import", path, "acme"], exit_code=int(not is_correct))
    assert ('check full-text table "f": "disk I/O error"' in result.stderr) != is_correct
    assert deployment.run_command("list").stdout.split() == (["acme"] if is_correct else [])
