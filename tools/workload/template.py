"""Builds one notes-and-CRM SQLite database of a given size from a seed."""

import itertools
import random
import sqlite3
from pathlib import Path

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
START_TIME = 1_600_000_000
CORPUS_WORD_COUNT = 2_000_000


class TemplateBuilder:
    """Inserts rows in time order across all tables, so their pages interleave in the file."""

    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        self.connection = connection
        self.rng = random.Random(seed)
        self.user_count = user_count
        self.company_count = 0
        self.contact_count = 0
        self.deal_contact_ids: list[int] = []
        self.timestamp = START_TIME
        syllables = [c + v + t for c in "bcdfghklmnprstvw" for v in "aeiou"
                     for t in ("", "n", "r", "s")]
        self.words = ["".join(self.rng.choices(syllables, k=1 + (rank > 60) + (rank > 3000)))
                      for rank in range(20_000)]
        weights = list(itertools.accumulate(1 / (rank + 1) ** 1.15
                                            for rank in range(len(self.words))))
        self.corpus = " ".join(self.rng.choices(self.words, cum_weights=weights,
                                                k=CORPUS_WORD_COUNT))

    def make_text(self, length: int) -> str:
        offset = self.rng.randrange(len(self.corpus) - length)
        return self.corpus[offset:offset + length]

    def make_name(self) -> str:
        return self.rng.choice(self.words).title()

    def sample_id(self, row_count: int) -> int:
        """Returns a row id: half of the samples are recent rows, half are uniform."""
        if self.rng.random() < 0.5:
            return row_count - int(row_count * self.rng.random() ** 4)
        return self.rng.randint(1, row_count)

    def sample_user_id(self) -> int:
        return 1 + int(self.user_count * self.rng.random() ** 2)

    def insert_row(self, table: str, *values: object) -> None:
        self.connection.execute(f"INSERT INTO {table} VALUES(NULL{', ?' * len(values)})", values)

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


def build_template(path: Path, size_mb: int, seed: int) -> None:
    temporary_path = path.with_suffix(".tmp")
    temporary_path.unlink(missing_ok=True)
    connection = sqlite3.connect(temporary_path)
    connection.executescript("PRAGMA journal_mode=OFF; PRAGMA synchronous=OFF; "
                             "PRAGMA cache_size=-400000;" + SCHEMA)
    builder = TemplateBuilder(connection, f"{seed}-{size_mb}", user_count=3 + size_mb // 6)
    for user_index in range(builder.user_count):
        builder.insert_row("users", builder.make_name(), f"user{user_index}@example.com")
    while connection.execute("PRAGMA page_count").fetchone()[0] * 4096 < size_mb * 1_000_000:
        builder.insert_batch()
    connection.execute("ANALYZE")
    connection.commit()
    connection.close()
    temporary_path.rename(path)
