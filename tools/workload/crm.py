"""The reference application: notes and CRM, with integer keys and declared foreign keys."""

import sqlite3
from typing import Any

from application import Application, QuerySampler, Statement, TemplateBuilder

SCHEMA = """
CREATE TABLE users(id INTEGER PRIMARY KEY, name TEXT NOT NULL, email TEXT NOT NULL UNIQUE);
CREATE TABLE companies(id INTEGER PRIMARY KEY, owner_id INTEGER NOT NULL REFERENCES users,
  name TEXT NOT NULL, description TEXT, created_at INTEGER NOT NULL);
CREATE TABLE contacts(id INTEGER PRIMARY KEY, company_id INTEGER NOT NULL REFERENCES companies,
  first_name TEXT NOT NULL, last_name TEXT NOT NULL, email TEXT NOT NULL, phone TEXT, title TEXT,
  created_at INTEGER NOT NULL);
CREATE TABLE deals(id INTEGER PRIMARY KEY, contact_id INTEGER NOT NULL REFERENCES contacts,
  owner_id INTEGER NOT NULL REFERENCES users, title TEXT NOT NULL, stage TEXT NOT NULL,
  amount_cents INTEGER NOT NULL, updated_at INTEGER NOT NULL);
CREATE TABLE notes(id INTEGER PRIMARY KEY, contact_id INTEGER NOT NULL REFERENCES contacts,
  deal_id INTEGER REFERENCES deals, author_id INTEGER NOT NULL REFERENCES users,
  created_at INTEGER NOT NULL, title TEXT NOT NULL, body TEXT NOT NULL);
CREATE TABLE activities(id INTEGER PRIMARY KEY, contact_id INTEGER NOT NULL REFERENCES contacts,
  user_id INTEGER NOT NULL REFERENCES users, kind TEXT NOT NULL, occurred_at INTEGER NOT NULL,
  summary TEXT NOT NULL);
CREATE INDEX contacts_company ON contacts(company_id);
CREATE UNIQUE INDEX contacts_email ON contacts(email);
CREATE INDEX contacts_name ON contacts(last_name, first_name);
CREATE INDEX deals_contact ON deals(contact_id);
CREATE INDEX deals_owner ON deals(owner_id, updated_at);
CREATE INDEX notes_contact ON notes(contact_id, created_at);
CREATE INDEX notes_deal ON notes(deal_id);
CREATE INDEX notes_created ON notes(created_at);
CREATE INDEX activities_contact ON activities(contact_id, occurred_at);
CREATE INDEX activities_time ON activities(occurred_at);
"""
STAGES = ["lead", "qualified", "proposal", "negotiation", "won", "lost"]
ACTIVITY_KINDS = ["call", "email", "meeting", "task"]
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


class CrmBuilder(TemplateBuilder):
    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        super().__init__(connection, seed, user_count)
        self.company_count = 0
        self.contact_count = 0
        self.deal_contact_ids: list[int] = []

    def create_schema(self) -> None:
        self.connection.executescript(SCHEMA)
        for user_index in range(self.user_count):
            self.insert_row("users", self.make_name(), f"user{user_index}@example.com")

    def insert_batch(self) -> None:
        """Inserts 1 company, 6 contacts, 4 deals, 24 notes and 36 activities."""
        rng = self.rng
        self.insert_row("companies", self.sample_user_id(),
                        f"{self.make_name()} {self.make_name()}",
                        self.make_text(rng.randint(40, 200)), self.timestamp)
        self.company_count += 1
        for _ in range(6):
            self.contact_count += 1
            first_name, last_name = self.make_name(), self.make_name()
            email = f"{first_name}.{last_name}{self.contact_count}@example.com".lower()
            self.insert_row("contacts", self.sample_id(self.company_count), first_name, last_name,
                            email, f"+1{rng.randrange(10**10):010}", self.make_text(24),
                            self.timestamp)
        for _ in range(4):
            self.deal_contact_ids.append(self.sample_id(self.contact_count))
            self.insert_row("deals", self.deal_contact_ids[-1], self.sample_user_id(),
                            self.make_text(40), rng.choice(STAGES),
                            int(rng.lognormvariate(12, 1.5)), self.timestamp)
        for _ in range(24):
            self.timestamp += rng.randint(1, 90)
            deal_id = self.sample_id(len(self.deal_contact_ids)) if rng.random() < 0.6 else None
            contact_id = (self.deal_contact_ids[deal_id - 1] if deal_id
                          else self.sample_id(self.contact_count))
            body_length = min(40_000, 20 + int(rng.lognormvariate(6, 1.1)))
            self.insert_row("notes", contact_id, deal_id, self.sample_user_id(), self.timestamp,
                            self.make_text(36), self.make_text(body_length))
        for _ in range(36):
            self.timestamp += rng.randint(1, 60)
            self.insert_row("activities", self.sample_id(self.contact_count), self.sample_user_id(),
                            rng.choice(ACTIVITY_KINDS), self.timestamp,
                            self.make_text(rng.randint(30, 160)))

    def finish_template(self) -> None:
        self.connection.execute("ANALYZE")


class CrmSampler(QuerySampler):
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

    def sample_statements(self, query_class: str, at_ms: int) -> list[Statement]:
        if query_class != "write":
            return [{"sql": SQL[query_class], "args": self.sample_args(query_class)}]
        deal_id, timestamp = self.sample_value("deals"), 2_000_000_000 + at_ms
        title, body = self.sample_value("notes", "title"), self.sample_value("notes", "body")
        return [{"sql": INSERT_NOTE, "args": [timestamp, title, body, deal_id]},
                {"sql": UPDATE_DEAL, "args": [self.rng.randint(1, 9999), timestamp, deal_id]}]


CRM = Application(
    CrmBuilder, CrmSampler,
    first_query_weights={"point_id": 10, "point_email": 10, "range_time": 10, "range_name": 10,
                         "range_notes": 15, "join5_feed": 25, "join5_company": 20},
    herd_weights={"scan_deals": 8, "scan_notes": 3},
    session_weights={"write": 25, "scan_deals": 2})
