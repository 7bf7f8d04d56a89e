"""Random changes through nodes and commands. Their outcomes do not matter: the exports decide."""

import contextlib
import http.client
import json
import random
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Callable

from fault_test.local_clients import COMMAND_TIMEOUT_SECONDS
from support.hrana import send_request

SCHEMA = """
CREATE TABLE notes(id INTEGER PRIMARY KEY, title TEXT UNIQUE, body TEXT, score REAL);
CREATE INDEX notes_by_score ON notes(score);
CREATE TABLE events(kind TEXT, payload BLOB);
CREATE TABLE tags(name TEXT, note_id INTEGER, detail, PRIMARY KEY(name, note_id)) WITHOUT ROWID;
CREATE TABLE accounts(email TEXT PRIMARY KEY, balance INTEGER);
CREATE VIRTUAL TABLE search USING fts5(title);
CREATE TRIGGER log_note AFTER INSERT ON notes BEGIN
  INSERT INTO events VALUES ('note', NULL); INSERT INTO search VALUES (new.title);
END;
"""
REQUEST_TIMEOUT_SECONDS = 5.0
WRITE_PAUSE_SECONDS = 0.1
COMMAND_PAUSE_SECONDS = 0.3
MAX_KILL_DELAY_SECONDS = 2.0


def draw_statement(generator: random.Random) -> str:
    key, size = generator.randrange(40), generator.choice([4, 40, 400, 6000, 30000])
    extra = f"extra{generator.randrange(3)}"
    statements = {
        f"INSERT OR REPLACE INTO notes(id, title, body, score) VALUES "
        f"({key}, 'title {generator.randrange(60)}', hex(randomblob({size})), {key / 3})": 10,
        f"UPDATE notes SET score = score + 1 WHERE id % 7 = {key % 7}": 4,
        f"UPDATE notes SET body = substr(body, 1, length(body) - 1) || 'x' WHERE id = {key}": 4,
        f"DELETE FROM notes WHERE id % 13 = {key % 13}": 2,
        f"INSERT INTO events VALUES ('blob', randomblob({size}))": 4,
        f"DELETE FROM events WHERE rowid % 5 = {key % 5}": 2,
        f"INSERT OR REPLACE INTO tags(name, note_id, detail) VALUES "
        f"('tag {key % 5}', {key}, hex(randomblob({size})))": 6,
        f"DELETE FROM tags WHERE name = 'tag {key % 5}'": 1,
        f"INSERT OR REPLACE INTO accounts(email, balance) VALUES ('user{key}', random())": 5,
        f"ALTER TABLE {generator.choice(['notes', 'tags', 'accounts'])} "
        f"ADD COLUMN {extra} DEFAULT {key}": 1,
        f"ALTER TABLE {generator.choice(['notes', 'tags', 'accounts'])} DROP COLUMN {extra}": 1,
        f"CREATE TABLE {extra} AS SELECT id, title FROM notes": 1,
        f"ALTER TABLE {extra} RENAME TO extra{generator.randrange(3)}": 0.5,
        f"DROP TABLE {extra}": 1,
        "VACUUM": 1.5,
    }
    return generator.choices(list(statements), list(statements.values()))[0]


class Writers:
    def __init__(self, executable: Path, get_urls: Callable[[], list[str]], names: list[str],
                 template_path: Path) -> None:
        self.executable = executable
        self.get_urls = get_urls
        self.active_names = list(names)
        self.template_path = template_path
        self.kill_probability = 0.0  # Of a command.
        self.success_counts: Counter[str] = Counter()
        self.last_names: dict[str, str] = {}  # By the URL of the node that was sent a write.

    def retire_last_tenants(self, min_active_count: int) -> None:
        """No later change then hides that the feed has missed the last ones before a fault."""
        retired_names = set(self.last_names.values())
        if len(self.active_names) - len(retired_names) >= min_active_count:
            self.active_names = [name for name in self.active_names if name not in retired_names]

    def write_through_nodes(self, generator: random.Random, stop_event: threading.Event) -> None:
        while not stop_event.wait(WRITE_PAUSE_SECONDS):
            name, url = generator.choice(self.active_names), generator.choice(self.get_urls())
            sql = draw_statement(generator)
            request = {"type": "execute", "stmt": {"sql": sql}}
            if sql != "VACUUM" and generator.random() < 0.3:
                request = {"type": "sequence", "sql": f"BEGIN; {sql}; "
                           f"{draw_statement(generator)}; {draw_statement(generator)}; COMMIT"}
            with contextlib.suppress(OSError, http.client.HTTPException):
                response = send_request(
                    "POST", f"{url}/db/{name}/v3/pipeline",
                    json.dumps({"requests": [request, {"type": "close"}]}).encode(),
                    timeout_seconds=REQUEST_TIMEOUT_SECONDS)
                if response.status == 200 and response.parse_json()["results"][0]["type"] == "ok":
                    self.success_counts["VACUUM" if sql == "VACUUM" else "node write"] += 1
                    self.last_names[url] = name

    def run_commands(self, generator: random.Random, stop_event: threading.Event) -> None:
        while not stop_event.wait(COMMAND_PAUSE_SECONDS):
            name, other_name = generator.sample(self.active_names, 2)
            past_time = time.strftime("%Y-%m-%dT%H:%M:%SZ",
                                      time.gmtime(time.time() - generator.uniform(2, 10)))
            for arguments in generator.choice([
                    [["sql", name, draw_statement(generator)]],
                    [["sql", name, "VACUUM"]],
                    [["restore", name, past_time]],
                    [["restore", name, past_time]],
                    [["compact", name]],
                    [["import", str(self.template_path), name, "--force"]],
                    [["fork", other_name, name, "--force"]],
                    [["delete", name], generator.choice([["undelete", name],
                                                         ["fork", other_name, name]])]]):
                is_killed = generator.random() < self.kill_probability
                try:
                    completed = subprocess.run(
                        [self.executable, *arguments], capture_output=True,
                        timeout=generator.uniform(0, MAX_KILL_DELAY_SECONDS) if is_killed
                        else COMMAND_TIMEOUT_SECONDS)
                    self.success_counts[arguments[0]] += completed.returncode == 0
                except subprocess.TimeoutExpired:
                    self.success_counts["killed command"] += 1
