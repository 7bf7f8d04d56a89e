"""Keeps one full-text index of the table `notes(id, body)` of all tenants.

Usage: search_index.py NODE_URL INDEX_FILE [--follow]
Search it with: SELECT tenant, note_id FROM notes JOIN search ON search.rowid = notes.id
                WHERE search MATCH 'invoice'
"""

import http.client
import json
import os
import sqlite3
import sys
import time
import urllib.error
import urllib.request
from typing import Any

SCHEMA = """
CREATE TABLE IF NOT EXISTS cursor(id INTEGER PRIMARY KEY, value TEXT);
CREATE TABLE IF NOT EXISTS tenants(name TEXT PRIMARY KEY, version INTEGER);
CREATE TABLE IF NOT EXISTS notes(id INTEGER PRIMARY KEY, tenant, note_id, UNIQUE(tenant, note_id));
CREATE VIRTUAL TABLE IF NOT EXISTS search USING fts5(body);
CREATE TRIGGER IF NOT EXISTS remove_note AFTER DELETE ON notes BEGIN
  DELETE FROM search WHERE rowid = old.id;
END;
"""

node_url = sys.argv[1]
index = sqlite3.connect(sys.argv[2])
index.executescript(SCHEMA)


def open_path(path: str) -> Any:
    token = os.environ.get("COLDPAGE_TOKEN")
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    request = urllib.request.Request(node_url + path, headers=headers)
    return urllib.request.urlopen(request, timeout=60)


def remove_tenant(name: str) -> None:
    index.execute("DELETE FROM notes WHERE tenant = ?", [name])
    index.execute("DELETE FROM tenants WHERE name = ?", [name])


def apply_line(name: str, line: Any) -> None:
    if line["operation"] in ("reset", "schema"):
        # The rows that remain follow, unless the table has kept them.
        is_replaced = any(entry["type"] == "table" and entry["name"].lower() == "notes"
                          for entry in line.get("before") or [])
        keeps_rows = any(entry.get("keeps_rows") for entry in line.get("after") or [])
        if line["operation"] == "reset" or (is_replaced and not keeps_rows):
            remove_tenant(name)
        return
    # SQLite's names ignore case, and an earlier version of the table can have other columns.
    row = {column.lower(): value for column, value in (line["after"] or {}).items()}
    key = {column.lower(): value for column, value in line["key"].items()}
    note = [name, json.dumps(key.get("id", key))]
    index.execute("DELETE FROM notes WHERE tenant = ? AND note_id = ?", note)
    if line["after"] is not None:
        row_id = index.execute("INSERT INTO notes(tenant, note_id) VALUES (?, ?)", note).lastrowid
        index.execute("INSERT INTO search(rowid, body) VALUES (?, ?)",
                      [row_id, str(row.get("body") or "")])


def update_tenant(name: str) -> None:
    """Applies the tenant's row feed from the version that the index has."""
    version, = index.execute("SELECT version FROM tenants WHERE name = ?", [name]).fetchone() or [0]
    try:
        with open_path(f"/db/{name}/changes?since={version}&tables=notes") as response:
            # Unlike iteration, read() fails if the response is cut off.
            for line in response.read().splitlines():
                apply_line(name, json.loads(line))
            index.execute("REPLACE INTO tenants VALUES (?, ?)",
                          [name, int(response.headers["Coldpage-Version"])])
    except urllib.error.HTTPError as error:
        if error.code not in (404, 410):
            raise
        remove_tenant(name)
        if error.code == 410:  # That version has expired.
            update_tenant(name)


def read_all_names() -> Any:
    """Returns a page that names every tenant of the store and of the index."""
    cursor = json.load(open_path("/admin/changes?cursor=now"))["cursor"]
    names = [json.loads(line)["name"] for line in open_path("/admin/databases").read().splitlines()]
    names += [name for name, in index.execute("SELECT name FROM tenants")]
    return {"changes": [{"database": name} for name in names], "cursor": cursor, "has_more": True}


def apply_next_page() -> bool:
    """Returns whether more pages follow. The cursor is saved together with the rows."""
    saved = index.execute("SELECT value FROM cursor").fetchone()
    try:
        page = json.load(open_path(f"/admin/changes?cursor={saved[0]}")) if saved else None
    except urllib.error.HTTPError as error:
        if error.code != 410:  # The cursor has expired.
            raise
        page = None
    is_rebuilt = page is None
    page = page or read_all_names()
    with index:
        for name in {change["database"] for change in page["changes"]}:
            if is_rebuilt:  # A store that was rolled back repeats versions.
                remove_tenant(name)
            update_tenant(name)
        index.execute("REPLACE INTO cursor VALUES (1, ?)", [page["cursor"]])
    return bool(page["has_more"])


while True:
    try:
        if apply_next_page():
            continue
    except (OSError, http.client.HTTPException) as error:
        if "--follow" not in sys.argv:
            raise
        print(f"repeating the page after an error: {error}", file=sys.stderr)
    if "--follow" not in sys.argv:
        break
    time.sleep(1)
