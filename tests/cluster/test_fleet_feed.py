"""GET /admin/changes."""

from support.cluster import Cluster
from support.processes import wait_until


def test_every_node_reports_the_commits_of_all_nodes(cluster: Cluster) -> None:
    nodes = cluster.start_nodes(3)
    names = [node.find_placed_name() for node in nodes]
    for node, name in zip(nodes, names):
        node.create_items_database(name)
    expected_versions = {name: nodes[0].call_admin("GET", name)["version"] for name in names}
    for node in nodes:
        versions: dict[str, int] = {}
        cursor = ""

        def has_all_versions() -> bool:
            nonlocal cursor
            page = node.send_request(
                "GET", "/admin/changes" + (cursor and f"?cursor={cursor}")).parse_json()
            cursor = page["cursor"]
            for change in page["changes"]:
                name = change["database"]
                versions[name] = max(versions.get(name, 0), change["version"])
            return versions == expected_versions

        wait_until(has_all_versions)
    for cursor, status, code in [("0123456789abcdef-0-0", 410, "CURSOR_EXPIRED"),
                                 ("12", 400, "INVALID_ARGUMENT")]:
        response = nodes[0].send_request("GET", f"/admin/changes?cursor={cursor}")
        assert (response.status, response.parse_json()["code"]) == (status, code)
