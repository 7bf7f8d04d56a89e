"""The extension opens exactly the selected past version, and names it."""

from pathlib import Path

from support.cluster import Cluster
from support.history import ROW_COUNT, create_history
from support.programs import Programs


def test_select_version_by_time(cluster: Cluster, build_directory: Path,
                                store_environment: dict[str, str]) -> None:
    last_insert = create_history(cluster.start_node())
    version, time = last_insert["version"], last_insert["time"]
    programs = Programs(build_directory, store_environment)
    programs.run_python(f"""
        row = connect("tenant", "&version={time}").execute(
            "SELECT count(*), coldpage_version(), coldpage_version_time() FROM t").fetchone()
        assert row == {(ROW_COUNT, version, time)}, row
    """)
