"""Another thread of a connection must not observe SQLITE_LIMIT_SQL_LENGTH = 0."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("uses_bundled_sqlite", [True, False], ids=["bundled", "system"])
@pytest.mark.parametrize("index_key", ["lower(email)", "email"], ids=["computed", "control"])
def test_threads_share_connection(deployment: Deployment, index_key: str,
                                  uses_bundled_sqlite: bool) -> None:
    """Python reads the limit with sqlite3_limit, which does not take the connection's mutex."""
    deployment.import_database(
        "acme", f"CREATE TABLE users(email); CREATE INDEX emails ON users({index_key})")
    if uses_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    output = deployment.run_python("""
        import collections, random, threading, time
        connection, errors = connect("acme", check_same_thread=False), []
        def insert_rows(thread_index):
            for row_index in range(200):
                time.sleep(random.uniform(0, 0.03))
                try:
                    connection.execute(f"INSERT INTO users VALUES ('{thread_index}@{row_index}')")
                except sqlite3.Error as error:
                    errors.append(repr(error))
        threads = [threading.Thread(target=insert_rows, args=[index]) for index in range(4)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print(dict(collections.Counter(errors)))""").stdout
    assert output == "{}\n", output


@pytest.mark.parametrize("uses_bundled_sqlite", [True, False], ids=["bundled", "system"])
def test_commit_keeps_length_limit(deployment: Deployment, uses_bundled_sqlite: bool) -> None:
    deployment.import_database(
        "acme", "CREATE TABLE users(email); CREATE INDEX emails ON users(lower(email))")
    if uses_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    min_limit = int(deployment.run_python("""
        import threading
        connection = connect("acme", check_same_thread=False)
        limits = {connection.getlimit(sqlite3.SQLITE_LIMIT_SQL_LENGTH)}
        writer = threading.Thread(target=connection.executescript,
                                  args=["INSERT INTO users VALUES ('a');" * 200])
        writer.start()
        while writer.is_alive():
            limits.add(connection.getlimit(sqlite3.SQLITE_LIMIT_SQL_LENGTH))
        print(min(limits))""").stdout)
    assert min_limit > 0
