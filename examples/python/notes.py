"""Usage: notes.py LIBRARY NAME"""

import sqlite3
import sys
from contextlib import closing

library_path, database_name = sys.argv[1:]

# The extension stays loaded after this connection closes.
with closing(sqlite3.connect(":memory:")) as loader:
    loader.enable_load_extension(True)
    loader.load_extension(library_path)

with closing(sqlite3.connect(f"file:{database_name}?vfs=coldpage", uri=True)) as connection:
    connection.execute("CREATE TABLE IF NOT EXISTS notes(id INTEGER PRIMARY KEY, body TEXT)")
    with connection:
        connection.execute("INSERT INTO notes(body) VALUES (?)", ("from Python",))
    print(connection.execute("SELECT count(*) FROM notes").fetchone()[0], "notes")
