"""An import beside an application that is killed inside a transaction."""

import time

from support.deployment import Deployment

# Kills the writer directly after the first test that finds its lock, and waits for the release.
KILL_LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <sys/syscall.h>
#include <unistd.h>

int fcntl(int file, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  struct flock* lock = va_arg(arguments, struct flock*);
  va_end(arguments);
  const int result = syscall(SYS_fcntl, file, command, lock);
  if (result != 0 || command != F_OFD_GETLK || lock->l_type == F_UNLCK) return result;
  kill(WRITER_ID, SIGKILL);
  for (struct flock probe = {F_WRLCK}; probe.l_type != F_UNLCK; usleep(1000)) {
    probe = (struct flock){F_WRLCK};
    syscall(SYS_fcntl, file, command, &probe);
  }
  return result;
}
int fcntl64(int file, int command, ...) __attribute__((alias("fcntl")));
"""


def test_killed_writer_rows_imported(deployment: Deployment) -> None:
    path = deployment.create_file("source.db", """CREATE TABLE t(balance, padding);
        WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s LIMIT 40)
        INSERT INTO t SELECT 0, zeroblob(3000) FROM s""")
    writer = deployment.start_python(f"""
        connection = sqlite3.connect("{path}")
        connection.executescript("PRAGMA cache_size = 2; BEGIN; UPDATE t SET balance = 1")
        print("ready")
        input()""")
    library_path = deployment.work_directory / "kill.so"
    deployment.run_process(["cc", "-shared", "-fPIC", f"-DWRITER_ID={writer.pid}", "-xc", "-",
                            "-o", library_path], KILL_LIBRARY_SOURCE)
    time.sleep(2.1)  # The import then needs only one pass over the file.
    deployment.run_process(
        ["env", f"LD_PRELOAD={library_path}", deployment.executable, "import", path, "acme"])
    assert writer.wait(10) < 0
    assert deployment.run_sql("acme", "SELECT sum(balance) FROM t") == "0"
