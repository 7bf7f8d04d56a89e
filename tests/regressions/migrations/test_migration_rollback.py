"""The previous release must recognize the migrations that this one has applied."""

from support.deployment import Deployment
from support.programs import Programs


def test_rollback_refuses_applied_migration(deployment: Deployment,
                                            previous_release: Programs) -> None:
    previous_release.create_database("acme", "CREATE TABLE notes(body)")
    for programs in (deployment, previous_release):
        programs.run_command("sql", "--all", "INSERT INTO notes VALUES ('two\nlines')")
    assert deployment.run_sql("acme", "SELECT count(*) FROM notes") == "1"
