"""A node's index preload follows the commits of the extension."""

from pathlib import Path

from support.cluster import Cluster
from support.index_preload import SHOP_SCRIPT, UPDATE_SQL, count_wake_rounds, wait_for_preload
from support.programs import Programs, create_sqlite_file

LARGE_UPDATE_SQL = "UPDATE orders SET note = hex(randomblob(16)) WHERE id < 50000"


def test_wake_takes_one_round(cluster: Cluster, build_directory: Path, tmp_path: Path,
                              delayed_store_environment: dict[str, str]) -> None:
    cluster.environment |= delayed_store_environment
    programs = Programs(build_directory, delayed_store_environment)
    programs.run_command("import", create_sqlite_file(tmp_path / "shop.db", SHOP_SCRIPT), "shop")
    node = cluster.start_node()
    for sql in (UPDATE_SQL, LARGE_UPDATE_SQL):
        wait_for_preload(node)
        programs.run_python(f"connect('shop').execute({sql!r})")
        wait_for_preload(node)
        assert count_wake_rounds(node, expected_length=33) == 1, sql
