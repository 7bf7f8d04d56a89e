"""PRAGMA journal_mode without a schema applies to every attached database."""

from support.deployment import Deployment


def test_wal_mode_skips_attached_local_file(deployment: Deployment) -> None:
    deployment.create_database("acme", "CREATE TABLE t(x)")
    path = deployment.create_file("local.db", "CREATE TABLE u(x)")
    deployment.run_python(f"""connect("acme").executescript(
        "ATTACH 'file:{path}?vfs=unix' AS local; PRAGMA journal_mode=WAL")""")
    assert path.read_bytes()[18] == 2  # The header's write version in WAL mode.
