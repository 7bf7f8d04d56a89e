"""A chat service as Drizzle writes it: ULID and BLOB keys, nested JSON queries, 8 KiB pages."""

import json
import sqlite3

from application import (Application, QuerySampler, Statement, TemplateBuilder,
                         make_named_statement)

SCHEMA = """
PRAGMA page_size = 8192;
CREATE TABLE users(id text PRIMARY KEY NOT NULL, handle text NOT NULL UNIQUE, profile text);
CREATE TABLE devices(id blob PRIMARY KEY NOT NULL, owner text REFERENCES users(id), agent text);
CREATE TABLE sessions(token blob PRIMARY KEY NOT NULL, device blob NOT NULL,
  expires_at integer NOT NULL) WITHOUT ROWID;
CREATE TABLE channels(id text PRIMARY KEY NOT NULL, name text NOT NULL, topic text,
  last_message_id text, archived integer NOT NULL);
CREATE TABLE members(channel_id text NOT NULL REFERENCES channels(id),
  user_id text NOT NULL REFERENCES users(id), last_read_at integer NOT NULL,
  PRIMARY KEY(channel_id, user_id));
CREATE TABLE messages(id text PRIMARY KEY NOT NULL, body text NOT NULL,
  channel_id text NOT NULL REFERENCES channels(id), author_id text NOT NULL REFERENCES users(id),
  thread_id text, sent_at integer NOT NULL, pinned integer NOT NULL, deleted_at integer);
CREATE TABLE reactions(message_id text NOT NULL REFERENCES messages(id) ON DELETE CASCADE,
  user_id text NOT NULL, emoji text NOT NULL, PRIMARY KEY(message_id, user_id, emoji))
  WITHOUT ROWID;
CREATE TABLE files(hash blob PRIMARY KEY NOT NULL, size integer NOT NULL, preview text);
CREATE TABLE attachments(id text PRIMARY KEY NOT NULL, message_id text NOT NULL,
  file_hash blob NOT NULL REFERENCES files(hash), name text NOT NULL);
CREATE TABLE notifications(id integer PRIMARY KEY, user_id text NOT NULL, message_id text NOT NULL,
  kind text NOT NULL, read_at integer);
CREATE TABLE events(stream text NOT NULL, sequence integer NOT NULL, kind text NOT NULL,
  payload text NOT NULL, PRIMARY KEY(stream, sequence)) WITHOUT ROWID;
CREATE TABLE metrics(name text NOT NULL, at integer NOT NULL, value real NOT NULL);
CREATE INDEX members_user ON members(user_id);
CREATE INDEX messages_channel ON messages(channel_id, sent_at);
CREATE INDEX messages_thread ON messages(thread_id) WHERE thread_id IS NOT NULL;
CREATE INDEX messages_author ON messages(author_id, id);
CREATE INDEX attachments_message ON attachments(message_id);
CREATE INDEX notifications_user ON notifications(user_id);
CREATE INDEX metrics_name ON metrics(name, at);
"""
LOOKUP_TABLES = """workspaces roles permissions emoji integrations webhooks bots commands invites
  user_groups preferences retention_rules workflows themes locales plans feature_flags
  oauth_clients migrations keywords""".split()
BASE32_DIGITS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
EMOJI = ["+1", "heart", "eyes", "tada", "joy"]
METRICS = ["latency", "online", "uploads", "errors"]

AUTHOR_SQL = ('(select json_array("id", "handle") from (select * from "users" "u" '
              'where "u"."id" = "m"."author_id" limit 1) "u")')
REACTIONS_SQL = ('(select coalesce(json_group_array(json_array("user_id", "emoji")), json_array()) '
                 'from "reactions" "r" where "r"."message_id" = "m"."id")')
ATTACHMENTS_SQL = (
    '(select coalesce(json_group_array(json_array("name", (select json_array("size", "preview") '
    'from (select * from "files" "f" where "f"."hash" = "a"."file_hash" limit 1) "f"))), '
    'json_array()) from "attachments" "a" where "a"."message_id" = "m"."id")')
INSERT_SQL = "insert into messages values (:id, :body, :channel, :author, null, :at, 0, null)"
UPDATE_SQL = "update channels set last_message_id = :id where id = :channel"
# Query class -> the statement, and the table and expression that supply each parameter.
QUERIES: dict[str, tuple[str, dict[str, str]]] = {
    "relational_page": (
        f'select "id", "body", {AUTHOR_SQL}, {REACTIONS_SQL}, {ATTACHMENTS_SQL} from "messages" "m"'
        ' where "channel_id" = :channel and "deleted_at" is null order by "sent_at" desc limit 30',
        {"channel": "messages.channel_id"}),
    "relational_channel": (
        f'select "name", (select json_group_array(json_array("body", {AUTHOR_SQL})) from (select * '
        'from "messages" "m" where "m"."channel_id" = "c"."id" order by "sent_at" desc limit 20) '
        '"m") from "channels" "c" where "id" = :channel limit 1',
        {"channel": "messages.channel_id"}),
    "blob_session": (
        "select u.handle, u.profile, d.agent from sessions s join devices d on d.id = s.device "
        "join users u on u.id = d.owner where s.token = :token and s.expires_at > 0",
        {"token": "devices.(select token from sessions where token >= id)"}),
    "sidebar": (
        "select c.name, substr(m.body, 1, 80), u.handle from members b join channels c "
        "on c.id = b.channel_id left join messages m on m.id = c.last_message_id left join users u "
        "on u.id = m.author_id where b.user_id = :user and not c.archived "
        "order by m.sent_at desc, c.id limit 30", {"user": "messages.author_id"}),
    "unread_counts": (
        "select b.channel_id, (select count(*) from messages m where m.channel_id = b.channel_id "
        "and m.sent_at > b.last_read_at) from members b where b.user_id = :user order by 1",
        {"user": "messages.author_id"}),
    "thread": (
        f"select m.body, {AUTHOR_SQL} from messages m where m.id = :root or m.thread_id = :root "
        "order by m.id", {"root": "messages.coalesce(thread_id, id)"}),
    "keyset_messages": (
        "select m.id, m.body, u.handle from messages m join users u on u.id = m.author_id "
        "where m.channel_id = :channel and (m.sent_at, m.id) < (:before, :id) "
        "order by m.sent_at desc, m.id desc limit 30",
        {"channel": "messages.channel_id", "before": "messages.sent_at", "id": "messages.id"}),
    "filter_pinned": (
        "select id, body from messages where channel_id = :channel and pinned = 1 "
        "order by sent_at desc limit 5", {"channel": "messages.channel_id"}),
    "inbox": (
        "select n.kind, m.body, c.name, u.handle from notifications n join messages m "
        "on m.id = n.message_id join channels c on c.id = m.channel_id join users u "
        "on u.id = m.author_id where n.user_id = :user and n.read_at is null "
        "order by n.id desc limit 20", {"user": "notifications.user_id"}),
    "author_messages": (
        "select m.body, c.name from users u join messages m on m.author_id = u.id join channels c "
        "on c.id = m.channel_id where u.handle = :handle order by m.id desc limit 20",
        {"handle": "users.handle"}),
    "event_stream": (
        "select sequence, kind, payload ->> '$.text' from events where stream = :stream "
        "order by sequence desc limit 50", {"stream": "messages.channel_id"}),
    "time_buckets": (
        "select at / 3600000, avg(value), max(value) from metrics where name = :name "
        "and at between :at - 86400000 and :at group by 1 order by 1",
        {"name": "metrics.name", "at": "metrics.at"}),
    "scan_authors": ("select count(*), sum(length(body)) from messages", {}),
}


class ChatBuilder(TemplateBuilder):
    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        super().__init__(connection, seed, user_count)
        self.timestamp *= 1000
        self.users: list[str] = []
        self.channels: list[tuple[str, list[str]]] = []  # The id and the members.
        self.message_count = 0

    def make_ulid(self) -> str:
        self.timestamp += self.rng.randint(1, 60_000)
        value = self.timestamp << 80 | self.rng.getrandbits(80)
        return "".join(BASE32_DIGITS[value >> shift & 31] for shift in range(125, -1, -5))

    def create_schema(self) -> None:
        self.connection.executescript(SCHEMA)
        self.create_lookup_tables(LOOKUP_TABLES)

    def insert_user(self) -> None:
        self.users.append(self.make_ulid())
        self.insert_values("users", self.users[-1], f"{self.make_name()}{len(self.users)}",
                           json.dumps({"about": self.make_text(250)}))
        for _ in range(3):
            device_id = self.rng.randbytes(16)
            self.insert_values("devices", device_id, self.users[-1], self.make_text(100))
            self.insert_values("sessions", self.rng.randbytes(32), device_id, self.timestamp)

    def insert_channel(self) -> None:
        members = [self.users[self.sample_id(len(self.users)) - 1] for _ in range(8)]
        self.channels.append((self.make_ulid(), members))
        self.insert_values("channels", self.channels[-1][0], self.make_name(), self.make_text(120),
                           None, self.rng.random() < 0.1)
        for user_id in members:
            self.insert_values("members", self.channels[-1][0], user_id, self.timestamp)

    def insert_message(self, channel_id: str, members: list[str], thread_id: str | None) -> str:
        rng = self.rng
        message_id = self.make_ulid()
        self.message_count += 1
        self.insert_values("messages", message_id,
                           self.make_text(min(40_000, int(rng.lognormvariate(5.2, 1.3)))),
                           channel_id, rng.choice(members), thread_id, self.timestamp,
                           rng.random() < 0.01, self.timestamp if rng.random() < 0.03 else None)
        for _ in range(rng.choice([0, 0, 0, 1, 2])):
            self.insert_values("reactions", message_id, rng.choice(members), rng.choice(EMOJI))
        if rng.random() < 0.1:
            file_hash = rng.randbytes(32)
            self.insert_values("files", file_hash, rng.getrandbits(22), self.make_text(900))
            self.insert_values("attachments", self.make_ulid(), message_id, file_hash,
                               self.make_name() + ".png")
        if rng.random() < 0.4:
            self.insert_row("notifications", rng.choice(members), message_id, "mention",
                            self.timestamp if rng.random() < 0.8 else None)
        return message_id

    def insert_batch(self) -> None:
        """Inserts a conversation of 10 messages in one channel, and sometimes a user or channel."""
        rng = self.rng
        if self.message_count % 150 == 0:
            self.insert_user()
            self.insert_channel()
        channel_id, members = self.channels[self.sample_id(len(self.channels)) - 1]
        message_id = root_id = self.insert_message(channel_id, members, None)
        for _ in range(9):
            message_id = self.insert_message(channel_id, members,
                                             root_id if rng.random() < 0.3 else None)
        self.connection.execute("UPDATE channels SET last_message_id = ? WHERE id = ?",
                                [message_id, channel_id])
        self.connection.execute(
            "UPDATE members SET last_read_at = ? WHERE channel_id = ? AND user_id = ?",
            [self.timestamp, channel_id, rng.choice(members)])
        for offset, name in enumerate(METRICS):
            self.insert_values("events", channel_id, self.message_count + offset, "edit",
                               json.dumps({"text": self.make_text(rng.randint(50, 300))}))
            self.insert_values("metrics", name, self.timestamp, rng.random() * 100)

    def finish_template(self) -> None:
        self.connection.execute("DELETE FROM notifications WHERE read_at % 2 = 0")
        self.connection.execute("ANALYZE")


class ChatSampler(QuerySampler):
    def sample_write(self, at_ms: int) -> list[Statement]:
        message_id = "7" + "".join(self.rng.choices(BASE32_DIGITS, k=25))
        channel_id = self.sample_value("messages", "channel_id")
        return [make_named_statement(INSERT_SQL, id=message_id,
                                     body=self.sample_value("messages", "body"), channel=channel_id,
                                     author=self.sample_value("users"), at=4 * 10**12 + at_ms),
                make_named_statement(UPDATE_SQL, id=message_id, channel=channel_id)]

    def sample_statements(self, query_class: str, at_ms: int) -> list[Statement]:
        if query_class == "write":
            return self.sample_write(at_ms)
        sql, sources = QUERIES[query_class]
        return [make_named_statement(sql, **{name: self.sample_value(*source.split(".", 1))
                                             for name, source in sources.items()})]


CHAT = Application(
    ChatBuilder, ChatSampler,
    first_query_weights={name: 7 for name in QUERIES if name != "scan_authors"} | {
        "relational_page": 18, "write": 5},
    herd_weights={"scan_authors": 5},
    session_weights={"write": 25, "scan_authors": 2})
