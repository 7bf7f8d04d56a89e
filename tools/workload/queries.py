"""The application's statements, and samplers for their parameters."""

import random
import sqlite3
from pathlib import Path
from typing import Any

SQL = {
    "point_id": "SELECT * FROM notes WHERE id = ?",
    "point_email": "SELECT * FROM contacts WHERE email = ?",
    "range_time": "SELECT id, kind, summary FROM activities WHERE occurred_at BETWEEN ? AND ? "
                  "ORDER BY occurred_at, id LIMIT 200",
    "range_name": "SELECT id, first_name, last_name, email, phone FROM contacts "
                  "WHERE last_name >= ? ORDER BY last_name, first_name, id LIMIT 50",
    "range_notes": "SELECT id, title, body FROM notes WHERE contact_id = ? "
                   "ORDER BY created_at DESC, id DESC LIMIT 20",
    "join5_feed": "SELECT n.id, n.title, c.last_name, o.name, d.title, u.name FROM notes n "
                  "JOIN contacts c ON c.id = n.contact_id JOIN companies o ON o.id = c.company_id "
                  "JOIN users u ON u.id = n.author_id LEFT JOIN deals d ON d.id = n.deal_id "
                  "WHERE n.created_at <= ? ORDER BY n.created_at DESC, n.id DESC LIMIT 50",
    "join5_company": "SELECT o.name, c.last_name, d.title, d.amount_cents, n.id, n.title, u.name "
                     "FROM companies o JOIN contacts c ON c.company_id = o.id "
                     "JOIN deals d ON d.contact_id = c.id JOIN notes n ON n.deal_id = d.id "
                     "JOIN users u ON u.id = n.author_id WHERE o.id = ? "
                     "ORDER BY n.created_at DESC, n.id DESC LIMIT 50",
    "scan_deals": "SELECT stage, count(*), sum(amount_cents) FROM deals "
                  "GROUP BY stage ORDER BY stage",
    "scan_notes": "SELECT count(*) FROM notes WHERE body LIKE ?",
}
INSERT_NOTE = ("INSERT INTO notes(contact_id, deal_id, author_id, created_at, title, body) "
               "SELECT contact_id, id, owner_id, ?, ?, ? FROM deals WHERE id = ?")
UPDATE_DEAL = "UPDATE deals SET amount_cents = amount_cents + ?, updated_at = ? WHERE id = ?"


class QuerySampler:
    """Samples statements whose parameters exist in one template."""

    def __init__(self, path: Path, rng: random.Random) -> None:
        self.connection = sqlite3.connect(f"file:{path}?mode=ro", uri=True)
        self.rng = rng

    def sample_value(self, table: str, column: str = "id") -> Any:
        """Returns `column` of a row of `table`; recent rows are far more likely."""
        row_count = self.connection.execute(f"SELECT max(id) FROM {table}").fetchone()[0]
        row_id = row_count - int(row_count * self.rng.random() ** 3)
        sql = f"SELECT {column} FROM {table} WHERE id = ?"
        return self.connection.execute(sql, [row_id]).fetchone()[0]

    def sample_args(self, query_class: str) -> list[Any]:
        match query_class:
            case "point_id":
                return [self.sample_value("notes")]
            case "point_email":
                return [self.sample_value("contacts", "email")]
            case "range_time":
                end_time = self.sample_value("activities", "occurred_at")
                return [end_time - 86_400, end_time]
            case "range_name":
                return [self.sample_value("contacts", "last_name")]
            case "range_notes":
                return [self.sample_value("notes", "contact_id")]
            case "join5_feed":
                # 70% of the requests read the first page of the feed.
                is_first_page = self.rng.random() < 0.7
                return [2**40 if is_first_page else self.sample_value("notes", "created_at")]
            case "join5_company":
                return [self.sample_value("contacts", "company_id")]
            case "scan_notes":
                return [f"%{self.sample_value('contacts', 'last_name')}%"]
            case _:
                return []

    def sample_statements(self, query_class: str, at_ms: int) -> list[dict[str, Any]]:
        if query_class != "write":
            return [{"sql": SQL[query_class], "args": self.sample_args(query_class)}]
        deal_id, timestamp = self.sample_value("deals"), 2_000_000_000 + at_ms
        title, body = self.sample_value("notes", "title"), self.sample_value("notes", "body")
        return [{"sql": INSERT_NOTE, "args": [timestamp, title, body, deal_id]},
                {"sql": UPDATE_DEAL, "args": [self.rng.randint(1, 9999), timestamp, deal_id]}]
