"""The library's threads must not call a SQLite that has no mutexes."""

import pytest

from support.deployment import Deployment

HOST_SOURCE = r"""
#define _GNU_SOURCE
#include <sqlite3.h>
#include <unistd.h>

static sqlite3_mem_methods default_methods;
_Atomic int other_thread_allocation_count;

static void* AllocateMemory(int size) {
  if (gettid() != getpid()) ++other_thread_allocation_count;
  return default_methods.xMalloc(size);
}

__attribute__((constructor)) static void ConfigureSqlite(void) {
  sqlite3_config(THREADING_MODE);
  sqlite3_config(SQLITE_CONFIG_GETMALLOC, &default_methods);
  sqlite3_mem_methods methods = default_methods;
  methods.xMalloc = AllocateMemory;
  sqlite3_config(SQLITE_CONFIG_MALLOC, &methods);
}
"""
SCHEMA_SQL = ("CREATE TABLE items(id INTEGER PRIMARY KEY, price, body);"
              "CREATE INDEX rounded ON items(round(price));"
              "CREATE INDEX day ON items(date(price));")
INSERT_SQL = ("WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 500)"
              " INSERT INTO items SELECT NULL, n, randomblob(1000) FROM series")


@pytest.mark.parametrize("mode", ["SINGLETHREAD", "MULTITHREAD"])
def test_library_threads_call_only_thread_safe_sqlite(deployment: Deployment, mode: str) -> None:
    library_path = deployment.work_directory / "host.so"
    deployment.run_process(["cc", "-shared", "-fPIC", f"-DTHREADING_MODE=SQLITE_CONFIG_{mode}",
                            "-xc", "-", "-o", library_path, "-lsqlite3"], HOST_SOURCE)
    source_path = deployment.create_file("source.db", SCHEMA_SQL + INSERT_SQL)
    completed = deployment.run_process([
        "env", f"LD_PRELOAD={library_path}", *deployment.make_python_command(f"""
        import ctypes
        extension = ctypes.CDLL(sys.argv[1] + ".so")
        assert extension.coldpage_import(None, b"{source_path}", b"acme", 0) == 0
        connection = connect("acme")
        for _ in range(19):
            connection.execute("{INSERT_SQL}")
        connection.close()
        print(ctypes.c_int.in_dll(ctypes.CDLL(None), "other_thread_allocation_count").value)""")])
    assert (int(completed.stdout) == 0) == (mode == "SINGLETHREAD")
    assert ("writes no join index" in completed.stderr) == (mode == "SINGLETHREAD")
    deployment.run_command("verify", "acme")
    assert deployment.run_sql("acme", "SELECT count(*) FROM items WHERE round(price) = 7") == "20"
