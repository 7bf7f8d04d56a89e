"""An issue tracker as an ORM writes it: UUID keys, no foreign keys, and no ANALYZE."""

import sqlite3
import time
import uuid

from application import Application, QuerySampler, Statement, TemplateBuilder, make_statement

SCHEMA = """
CREATE TABLE "User"("id" TEXT NOT NULL PRIMARY KEY, "name" TEXT NOT NULL, "email" TEXT NOT NULL);
CREATE TABLE "Customer"("id" TEXT NOT NULL PRIMARY KEY, "name" TEXT NOT NULL COLLATE NOCASE,
  "email" TEXT NOT NULL, "profile" TEXT NOT NULL);
CREATE TABLE "Project"("id" TEXT NOT NULL PRIMARY KEY, "leadId" TEXT NOT NULL,
  "name" TEXT NOT NULL, "description" TEXT NOT NULL);
CREATE TABLE "Label"("id" TEXT NOT NULL PRIMARY KEY, "name" TEXT NOT NULL) WITHOUT ROWID;
CREATE TABLE "Issue"("id" TEXT NOT NULL PRIMARY KEY, "projectId" TEXT NOT NULL,
  "number" INTEGER NOT NULL, "customerId" TEXT NOT NULL, "assigneeId" TEXT,
  "status" TEXT NOT NULL, "priority" INTEGER NOT NULL, "updatedAt" TEXT NOT NULL,
  "deletedAt" TEXT, "title" TEXT NOT NULL, "description" TEXT NOT NULL);
CREATE TABLE "IssueLabel"("issueId" TEXT NOT NULL, "labelId" TEXT NOT NULL,
  PRIMARY KEY("issueId", "labelId")) WITHOUT ROWID;
CREATE TABLE "Comment"("id" TEXT NOT NULL PRIMARY KEY, "issueId" TEXT NOT NULL,
  "authorId" TEXT NOT NULL, "createdAt" TEXT NOT NULL, "body" TEXT NOT NULL);
CREATE UNIQUE INDEX "Customer_email" ON "Customer"(lower("email"));
CREATE INDEX "Customer_name" ON "Customer"("name" COLLATE NOCASE);
CREATE UNIQUE INDEX "Issue_number" ON "Issue"("projectId", "number");
CREATE INDEX "Issue_board" ON "Issue"("projectId", "status", "updatedAt" DESC);
CREATE INDEX "Issue_customer" ON "Issue"("customerId");
CREATE INDEX "Issue_assigned" ON "Issue"("assigneeId", "updatedAt" DESC) WHERE "status" = 'open';
CREATE INDEX "Comment_issue" ON "Comment"("issueId", "createdAt");
CREATE VIEW "IssueCard" AS SELECT i."id", i."projectId", i."status", i."updatedAt", i."title",
  c."name" AS "customerName", u."name" AS "assigneeName" FROM "Issue" i
  JOIN "Customer" c ON c."id" = i."customerId" LEFT JOIN "User" u ON u."id" = i."assigneeId"
  WHERE i."deletedAt" IS NULL;
"""
STATUSES = ["open", "open", "review", "done", "done", "done"]
LABEL_COUNT = 30
BATCHES_PER_PROJECT = 60

ISSUE_SQL = ('SELECT "main"."Issue"."id", "main"."Issue"."title", "main"."Issue"."description" '
             'FROM "main"."Issue" WHERE ("main"."Issue"."id" = ? AND 1=1) LIMIT ? OFFSET ?')
BOARD_SQL = ('SELECT * FROM "IssueCard" WHERE "projectId" = ? AND "status" = ? '
             'ORDER BY "updatedAt" DESC LIMIT ? OFFSET ?')
ASSIGNED_SQL = ('SELECT i."title", p."name", c."name", u."name", l."name" FROM "Issue" i '
                'JOIN "Project" p ON p."id" = i."projectId" JOIN "User" u ON u."id" = p."leadId" '
                'JOIN "Customer" c ON c."id" = i."customerId" '
                'LEFT JOIN "User" l ON l."id" = i."assigneeId" '
                'WHERE i."assigneeId" = ? AND i."status" = \'open\' '
                'ORDER BY i."updatedAt" DESC LIMIT 25')
CUSTOMER_SQL = ('SELECT c."name", i."number", i."title", (SELECT count(*) FROM "Comment" m '
                'WHERE m."issueId" = i."id") FROM "Customer" c '
                'JOIN "Issue" i ON i."customerId" = c."id" WHERE lower(c."email") = lower(trim(?)) '
                'ORDER BY i."updatedAt" DESC LIMIT 20')
NAME_SQL = ('SELECT "id", "name", "email" FROM "Customer" WHERE "name" LIKE ? '
            'ORDER BY "name" LIMIT 20')
COUNTS_SQL = ('SELECT "status", count(*), max("updatedAt") FROM "Issue" WHERE "projectId" = ? '
              'GROUP BY "status" ORDER BY "status"')
LABELS_SQL = ('SELECT l."name" FROM "IssueLabel" x JOIN "Label" l ON l."id" = x."labelId" '
              'WHERE x."issueId" = ? ORDER BY l."name", l."id"')
COMMENTS_SQL = ('SELECT m."createdAt", u."name", m."body" FROM "Comment" m '
                'JOIN "User" u ON u."id" = m."authorId" WHERE m."issueId" = ? '
                'ORDER BY m."createdAt" LIMIT 50')
SCAN_SQL = 'SELECT "priority", count(*) FROM "Issue" GROUP BY "priority" ORDER BY "priority"'


def format_time(timestamp: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(timestamp))


class TrackerBuilder(TemplateBuilder):
    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        super().__init__(connection, seed, user_count)
        self.ids: dict[str, list[str]] = {}
        self.batch_count = 0

    def make_time(self) -> str:
        self.timestamp += self.rng.randint(1, 90)
        return format_time(self.timestamp)

    def sample_uuid(self, table: str) -> str:
        return self.ids[table][self.sample_id(len(self.ids[table])) - 1]

    def insert_entity(self, table: str, *values: object) -> str:
        entity_id = str(uuid.UUID(int=self.rng.getrandbits(128), version=4))
        self.ids.setdefault(table, []).append(entity_id)
        self.connection.execute(f'INSERT INTO "{table}" VALUES(?{", ?" * len(values)})',
                                (entity_id, *values))
        return entity_id

    def create_schema(self) -> None:
        self.connection.executescript(SCHEMA)
        for user_index in range(self.user_count):
            self.insert_entity("User", self.make_name(), f"user{user_index}@example.com")
        for _ in range(LABEL_COUNT):
            self.insert_entity("Label", self.make_name())

    def insert_batch(self) -> None:
        """Inserts 1 customer, 5 issues with their labels, and 15 comments."""
        rng = self.rng
        if self.batch_count % BATCHES_PER_PROJECT == 0:
            self.insert_entity("Project", self.sample_uuid("User"), self.make_name(),
                               self.make_text(300))
        self.batch_count += 1
        name = f"{self.make_name()} {self.make_name()}"
        self.insert_entity("Customer", rng.choice([name, name.lower(), name.upper()]),
                           f"{name.replace(' ', '.')}{self.batch_count}@Example.com",
                           self.make_text(rng.randint(50, 400)))
        for _ in range(5):
            issue_id = self.insert_entity(
                "Issue", self.sample_uuid("Project"), len(self.ids.get("Issue", [])),
                self.sample_uuid("Customer"),
                self.sample_uuid("User") if rng.random() < 0.8 else None, rng.choice(STATUSES),
                rng.randint(0, 4), self.make_time(),
                self.make_time() if rng.random() < 0.1 else None, self.make_text(50),
                self.make_text(min(30_000, int(rng.lognormvariate(6.5, 1)))))
            for label_id in rng.sample(self.ids["Label"], rng.randint(0, 3)):
                self.connection.execute('INSERT INTO "IssueLabel" VALUES(?, ?)',
                                        (issue_id, label_id))
        for _ in range(15):
            self.insert_entity("Comment", self.sample_uuid("Issue"), self.sample_uuid("User"),
                               self.make_time(),
                               self.make_text(min(20_000, int(rng.lognormvariate(5.8, 1)))))


class TrackerSampler(QuerySampler):
    def sample_write(self, issue_id: str, at_ms: int) -> list[Statement]:
        comment_id = str(uuid.UUID(int=self.rng.getrandbits(128), version=4))
        write_time = format_time(2_000_000_000 + at_ms)
        return [make_statement('INSERT INTO "Comment" VALUES (?, ?, ?, ?, ?) RETURNING "id"',
                               comment_id, issue_id, self.sample_value("User"), write_time,
                               self.sample_value("Comment", "body")),
                make_statement('UPDATE "Issue" SET "updatedAt" = ?, "status" = ? WHERE "id" = ?',
                               write_time, self.rng.choice(STATUSES), issue_id)]

    def sample_statements(self, query_class: str, at_ms: int) -> list[Statement]:
        issue_id, project_id = self.sample_value("Issue"), self.sample_value("Issue", "projectId")
        match query_class:
            case "point_uuid":
                return [make_statement(ISSUE_SQL, issue_id, 1, 0)]
            case "view_board":
                return [make_statement(BOARD_SQL, project_id, self.rng.choice(STATUSES), 25,
                                       self.rng.choice([0, 0, 0, 25]))]
            case "join5_assigned":
                return [make_statement(ASSIGNED_SQL, self.sample_value("User"))]
            case "subquery_customer":
                return [make_statement(CUSTOMER_SQL, f" {self.sample_value('Customer', 'email')} ")]
            case "prefix_name":
                return [make_statement(NAME_SQL, self.sample_value("Customer", "name")[:3] + "%")]
            case "aggregate_status":
                return [make_statement(COUNTS_SQL, project_id)]
            case "in_list":
                issue_ids = [self.sample_value("Issue") for _ in range(self.rng.randint(2, 20))]
                return [make_statement('SELECT "id", "title", "status" FROM "Issue" WHERE "id" IN '
                                       f'({",".join("?" * len(issue_ids))}) ORDER BY "id"',
                                       *issue_ids)]
            case "batch_issue":
                return [make_statement(ISSUE_SQL, issue_id, 1, 0),
                        make_statement(LABELS_SQL, issue_id),
                        make_statement(COMMENTS_SQL, issue_id)]
            case "write":
                return self.sample_write(issue_id, at_ms)
            case _:
                return [make_statement(SCAN_SQL)]


TRACKER = Application(
    TrackerBuilder, TrackerSampler,
    first_query_weights={"point_uuid": 10, "view_board": 15, "join5_assigned": 15,
                         "subquery_customer": 10, "prefix_name": 10, "aggregate_status": 10,
                         "in_list": 10, "batch_issue": 15, "write": 5},
    herd_weights={"scan_issues": 5},
    session_weights={"write": 25, "scan_issues": 2})
