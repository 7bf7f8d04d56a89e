"""A wiki as JavaScript code writes it: floats as row ids, inlined literals, long bodies, FTS5."""

import json
import sqlite3

from application import Application, QuerySampler, Statement, TemplateBuilder, make_statement

SCHEMA = """
PRAGMA page_size=8192;
CREATE TABLE people(id INTEGER PRIMARY KEY, name TEXT NOT NULL);
CREATE TABLE pages(id INTEGER PRIMARY KEY, parent INTEGER, creator INTEGER NOT NULL,
  slug TEXT NOT NULL UNIQUE, archived INTEGER NOT NULL, title TEXT NOT NULL, body TEXT NOT NULL);
CREATE TABLE revisions(id INTEGER PRIMARY KEY AUTOINCREMENT, page INTEGER NOT NULL,
  editor INTEGER NOT NULL, saved REAL NOT NULL, summary TEXT NOT NULL, patch TEXT NOT NULL);
CREATE TABLE links(source INTEGER NOT NULL, target INTEGER NOT NULL, anchor TEXT NOT NULL,
  PRIMARY KEY(source, target)) WITHOUT ROWID;
CREATE TABLE views(page INTEGER NOT NULL, day INTEGER NOT NULL, view_count INTEGER NOT NULL,
  PRIMARY KEY(page, day DESC)) WITHOUT ROWID;
CREATE INDEX pages_parent ON pages(parent, title);
CREATE INDEX revisions_page ON revisions(page, saved DESC);
CREATE INDEX links_target ON links(target);
CREATE VIRTUAL TABLE search USING fts5(title, body, content=pages, content_rowid=id);
CREATE TRIGGER pages_insert AFTER INSERT ON pages BEGIN
  INSERT INTO search(rowid, title, body) VALUES(new.id, new.title, new.body);
END;
"""
TREE_FANOUT = 8

PAGE_SQL = "SELECT title, body FROM pages WHERE id = ?"
CHANGES_SQL = ("SELECT r.id, r.summary, p.title, parent.title, e.name, c.name FROM revisions r "
               "JOIN pages p ON p.id = r.page LEFT JOIN pages parent ON parent.id = p.parent "
               "JOIN people e ON e.id = r.editor JOIN people c ON c.id = p.creator "
               "WHERE r.id < ? AND NOT p.archived ORDER BY r.id DESC LIMIT ?")
BACKLINKS_SQL = ("SELECT id, title FROM pages WHERE id IN "
                 "(SELECT source FROM links WHERE target = ?) ORDER BY id DESC LIMIT 30")
VIEWS_SQL = ("SELECT p.title, coalesce(sum(v.view_count), 0) FROM pages p "
             "LEFT JOIN views v ON v.page = p.id AND v.day > ? / 86400 - 30 "
             "WHERE p.parent = ? GROUP BY p.id ORDER BY p.id")
JSON_SQL = ("SELECT p.id, p.slug FROM json_each(?) j JOIN pages p ON p.id = j.value "
            "WHERE EXISTS (SELECT 1 FROM revisions r WHERE r.page = p.id) ORDER BY p.id")
ANCESTORS_SQL = ("WITH RECURSIVE path(id, parent, title, depth) AS ("
                 "SELECT id, parent, title, 0 FROM pages WHERE id = ? UNION ALL "
                 "SELECT p.id, p.parent, p.title, depth + 1 FROM pages p "
                 "JOIN path ON p.id = path.parent) SELECT id, title FROM path ORDER BY depth")
SEARCH_SQL = ("SELECT rowid, title, snippet(search, 1, '[', ']', '...', 8) FROM search "
              "WHERE search MATCH ? ORDER BY rank LIMIT 10")
COUNT_VIEW_SQL = ("INSERT INTO views VALUES(?, ?, 1) "
                  "ON CONFLICT DO UPDATE SET view_count = view_count + 1")


class WikiBuilder(TemplateBuilder):
    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        super().__init__(connection, seed, user_count)
        self.page_count = 0

    def create_schema(self) -> None:
        self.connection.executescript(SCHEMA)
        for _ in range(self.user_count):
            self.insert_row("people", self.make_name())

    def insert_batch(self) -> None:
        """Inserts 1 page, 4 revisions, 5 links and 10 view counts."""
        rng = self.rng
        self.page_count += 1
        parent = self.sample_id(self.page_count // TREE_FANOUT + 1) if self.page_count > 1 else None
        self.insert_row("pages", parent, self.sample_user_id(),
                        f"{self.make_name().lower()}-{self.page_count}", rng.random() < 0.15,
                        self.make_text(30),
                        self.make_text(min(200_000, int(rng.lognormvariate(8.5, 1)))))
        for _ in range(4):
            self.timestamp += rng.randint(1, 900)
            self.insert_row("revisions", self.sample_id(self.page_count), self.sample_user_id(),
                            self.timestamp + rng.random(), self.make_text(40),
                            self.make_text(min(50_000, int(rng.lognormvariate(6.5, 1.2)))))
        for _ in range(5):
            self.connection.execute(
                "INSERT OR IGNORE INTO links VALUES(?, ?, ?)",
                (self.page_count, self.sample_id(self.page_count), self.make_name()))
        for _ in range(10):
            self.connection.execute(COUNT_VIEW_SQL,
                                    (self.sample_id(self.page_count), self.timestamp // 86400))


class WikiSampler(QuerySampler):
    def sample_search_text(self) -> str:
        """Returns one or two of the longest, and therefore rarer, words of a page."""
        words = sorted(dict.fromkeys(self.sample_value("pages", "body").split()), key=len)
        return " ".join(self.rng.choices(words[-20:], k=self.rng.randint(1, 2)))

    def sample_statements(self, query_class: str, at_ms: int) -> list[Statement]:
        page_id = float(self.sample_value("pages"))
        match query_class:
            case "point_float":
                return [make_statement(PAGE_SQL, page_id)]
            case "literal_history":
                return [make_statement(
                    "SELECT r.saved, r.summary, e.name FROM pages p "
                    "JOIN revisions r ON r.page = p.id JOIN people e ON e.id = r.editor "
                    f"WHERE p.slug = '{self.sample_value('pages', 'slug')}' "
                    f"ORDER BY r.saved DESC LIMIT {self.rng.choice([10, 20])}")]
            case "join5_changes":
                before_id = 2**40 if self.rng.random() < 0.7 else self.sample_value("revisions")
                return [make_statement(CHANGES_SQL, float(before_id), 30.0)]
            case "subquery_backlinks":
                return [make_statement(BACKLINKS_SQL, page_id)]
            case "aggregate_views":
                return [make_statement(VIEWS_SQL, self.sample_value("revisions", "saved"),
                                       float(self.sample_value("pages", "coalesce(parent, 1)")))]
            case "json_list":
                page_ids = [self.sample_value("pages") for _ in range(self.rng.randint(2, 15))]
                return [make_statement(JSON_SQL, json.dumps(page_ids))]
            case "recursive_ancestors":
                return [make_statement(ANCESTORS_SQL, page_id)]
            case "fts_search":
                return [make_statement(SEARCH_SQL, self.sample_search_text())]
            case "write":
                return [make_statement(COUNT_VIEW_SQL, page_id, 30_000.0),
                        make_statement("INSERT INTO revisions VALUES(NULL, ?, 1, ?, 'edit', ?)",
                                       page_id, 2e9 + at_ms, self.sample_value("pages", "title"))]
            case _:
                return [make_statement("SELECT sum(length(patch)) FROM revisions")]


WIKI = Application(
    WikiBuilder, WikiSampler,
    first_query_weights={"point_float": 15, "literal_history": 15, "join5_changes": 15,
                         "subquery_backlinks": 10, "aggregate_views": 10, "json_list": 10,
                         "recursive_ancestors": 10, "fts_search": 10, "write": 5},
    herd_weights={"scan_revisions": 5},
    session_weights={"write": 25, "scan_revisions": 2})
