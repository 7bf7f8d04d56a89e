"""A deleted attached database must not make the main database unusable."""

import pytest

from support.deployment import Deployment


@pytest.mark.parametrize("uses_bundled_sqlite", [False, True])
@pytest.mark.parametrize("table_name", ["entries", "missing"])  # "entries" is the control.
def test_deleted_attachment_blocks_main(deployment: Deployment, table_name: str,
                                        uses_bundled_sqlite: bool) -> None:
    deployment.import_database("acme", "CREATE TABLE entries AS SELECT 7 AS value")
    deployment.import_database("archive", "CREATE TABLE archived_entries(value)")
    if uses_bundled_sqlite:
        deployment.environment["LD_LIBRARY_PATH"] = str(deployment.bundled_sqlite_directory)
    process = deployment.start_python(f"""
        connection = connect('acme')
        connection.execute("ATTACH 'file:archive?vfs=coldpage&mode=rw' AS archive")
        print('ready')
        input()
        for sql in ['SELECT * FROM main.{table_name}', 'SELECT * FROM main.entries',
                    'DETACH archive', 'SELECT value FROM main.entries']:
            try:
                print(connection.execute(sql).fetchall())
            except sqlite3.Error as error:
                print(error)""")
    deployment.run_command("delete", "archive")
    output, _ = process.communicate("\n", timeout=60)
    assert output.splitlines()[1:] == ["[(7,)]", "[]", "[(7,)]"]
