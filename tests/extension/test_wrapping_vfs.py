"""A VFS that wraps the files of the VFS coldpage must not crash its host."""

import subprocess
from pathlib import Path

import pytest

from support.programs import Programs

SOURCE = r"""
#include <sqlite3.h>
static sqlite3_vfs* base_vfs;
template <auto Member, typename... Arguments>
int ForwardCall(sqlite3_file* file, Arguments... arguments) {
  return (file[1].pMethods->*Member)(file + 1, arguments...);
}
#define FORWARD(name) ForwardCall<&sqlite3_io_methods::name>
static const sqlite3_io_methods kMethods = {
    1, FORWARD(xClose), FORWARD(xRead), FORWARD(xWrite), FORWARD(xTruncate), FORWARD(xSync),
    FORWARD(xFileSize), FORWARD(xLock), FORWARD(xUnlock), FORWARD(xCheckReservedLock),
    FORWARD(xFileControl), FORWARD(xSectorSize), FORWARD(xDeviceCharacteristics)};
int main(int, char** arguments) {
  sqlite3* connection;
  sqlite3_open(":memory:", &connection);
  sqlite3_enable_load_extension(connection, 1);
  if (sqlite3_load_extension(connection, arguments[1], nullptr, nullptr)) return 2;
  base_vfs = sqlite3_vfs_find(arguments[2]);
  static sqlite3_vfs vfs = *sqlite3_vfs_find("unix");
  vfs.zName = "wrapper";
  vfs.szOsFile = sizeof(sqlite3_file) + base_vfs->szOsFile;
  vfs.xFullPathname = [](sqlite3_vfs*, const char* name, int size, char* output) {
    return base_vfs->xFullPathname(base_vfs, name, size, output);
  };
  vfs.xDelete = [](sqlite3_vfs*, const char* name, int should_sync) {
    return base_vfs->xDelete(base_vfs, name, should_sync);
  };
  vfs.xAccess = [](sqlite3_vfs*, const char* name, int flags, int* output) {
    return base_vfs->xAccess(base_vfs, name, flags, output);
  };
  vfs.xOpen = [](sqlite3_vfs*, const char* name, sqlite3_file* file, int flags, int* output) {
    const int result_code = base_vfs->xOpen(base_vfs, name, file + 1, flags, output);
    file->pMethods = file[1].pMethods ? &kMethods : nullptr;
    return result_code;
  };
  sqlite3_vfs_register(&vfs, 0);
  sqlite3_open_v2(arguments[3], &connection, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, "wrapper");
  return sqlite3_exec(connection, "CREATE TABLE notes(body)", nullptr, nullptr, nullptr) != 0;
}
"""


@pytest.mark.parametrize("vfs_name", [pytest.param("unix", id="control"), "coldpage"])
def test_write_is_refused(programs: Programs, tmp_path: Path, vfs_name: str) -> None:
    executable = tmp_path / "host"
    programs.run_process(["c++", "-std=c++17", "-xc++", "-", "-o", executable, "-lsqlite3"], SOURCE)
    database_name = "tenant" if vfs_name == "coldpage" else str(tmp_path / "local.db")
    completed = subprocess.run([str(executable), str(programs.extension), vfs_name, database_name],
                               env=programs.environment, check=False, timeout=60)
    assert completed.returncode == (1 if vfs_name == "coldpage" else 0)
