"""A course platform with the SQL of Django, SQLAlchemy and Prisma, triggers and cascades."""

import datetime
import random
import sqlite3
import string

from application import Application, QuerySampler, Statement, TemplateBuilder, make_statement

ID = "id integer NOT NULL PRIMARY KEY AUTOINCREMENT"
DEFERRED = "DEFERRABLE INITIALLY DEFERRED"
SCHEMA = f"""
CREATE TABLE auth_user({ID}, password varchar(128) NOT NULL, last_login datetime,
  username varchar(150) NOT NULL UNIQUE, last_name varchar(150) NOT NULL COLLATE NOCASE,
  email varchar(254) NOT NULL, is_active bool NOT NULL, date_joined datetime NOT NULL);
CREATE TABLE django_session(session_key varchar(40) NOT NULL PRIMARY KEY,
  session_data text NOT NULL, expire_date datetime NOT NULL);
CREATE TABLE lms_tag({ID}, name varchar(50) NOT NULL UNIQUE);
CREATE TABLE lms_course({ID}, slug varchar(80) NOT NULL UNIQUE, title varchar(200) NOT NULL,
  description text NOT NULL, status varchar(10) NOT NULL, price decimal NOT NULL,
  created datetime NOT NULL, teacher_id integer NOT NULL REFERENCES auth_user(id) {DEFERRED});
CREATE TABLE lms_course_tags({ID}, course_id bigint NOT NULL REFERENCES lms_course(id) {DEFERRED},
  tag_id bigint NOT NULL REFERENCES lms_tag(id) {DEFERRED});
CREATE TABLE lms_enrollment({ID}, role varchar(10) NOT NULL, progress real NOT NULL,
  created datetime NOT NULL, course_id bigint NOT NULL REFERENCES lms_course(id) {DEFERRED},
  user_id integer NOT NULL REFERENCES auth_user(id) {DEFERRED});
CREATE TABLE lms_assignment({ID}, title varchar(200) NOT NULL, instructions text NOT NULL,
  position integer NOT NULL, due datetime, submission_count integer NOT NULL,
  course_id bigint NOT NULL REFERENCES lms_course(id) {DEFERRED});
CREATE TABLE lms_submission({ID}, answer text NOT NULL, score integer, state varchar(10) NOT NULL,
  created datetime NOT NULL, modified datetime NOT NULL,
  assignment_id bigint NOT NULL REFERENCES lms_assignment(id) {DEFERRED},
  grader_id integer REFERENCES auth_user(id) {DEFERRED},
  student_id integer NOT NULL REFERENCES auth_user(id) {DEFERRED});
CREATE TABLE lms_audit({ID}, object_type varchar(20) NOT NULL, object_id integer NOT NULL,
  message text NOT NULL, created datetime NOT NULL);
CREATE TABLE Thread(id TEXT NOT NULL PRIMARY KEY, courseId INTEGER NOT NULL REFERENCES lms_course,
  authorId INTEGER NOT NULL REFERENCES auth_user, title TEXT NOT NULL, pinned BOOLEAN NOT NULL,
  createdAt DATETIME NOT NULL, updatedAt DATETIME NOT NULL);
CREATE TABLE Post(id TEXT NOT NULL PRIMARY KEY,
  threadId TEXT NOT NULL REFERENCES Thread ON DELETE CASCADE ON UPDATE CASCADE,
  authorId INTEGER NOT NULL REFERENCES auth_user, body TEXT NOT NULL, createdAt DATETIME NOT NULL);
CREATE TABLE Vote(postId TEXT NOT NULL REFERENCES Post ON DELETE CASCADE ON UPDATE CASCADE,
  userId INTEGER NOT NULL REFERENCES auth_user, value INTEGER NOT NULL,
  PRIMARY KEY (postId, userId));
CREATE INDEX auth_user_last_name ON auth_user(last_name);
CREATE INDEX auth_user_email ON auth_user(email);
CREATE INDEX django_session_expire_date ON django_session(expire_date);
CREATE INDEX lms_course_teacher_id ON lms_course(teacher_id);
CREATE UNIQUE INDEX lms_course_tags_uniq ON lms_course_tags(course_id, tag_id);
CREATE INDEX lms_course_tags_tag_id ON lms_course_tags(tag_id);
CREATE UNIQUE INDEX lms_enrollment_uniq ON lms_enrollment(course_id, user_id);
CREATE INDEX lms_enrollment_course_id ON lms_enrollment(course_id);
CREATE INDEX lms_enrollment_user_id ON lms_enrollment(user_id);
CREATE INDEX lms_assignment_course_id ON lms_assignment(course_id);
CREATE INDEX lms_assignment_due ON lms_assignment(due);
CREATE INDEX lms_submission_assignment_id ON lms_submission(assignment_id);
CREATE INDEX lms_submission_grader_id ON lms_submission(grader_id);
CREATE INDEX lms_submission_student_id ON lms_submission(student_id);
CREATE INDEX lms_submission_modified ON lms_submission(modified);
CREATE INDEX lms_audit_object ON lms_audit(object_type, object_id);
CREATE INDEX Thread_courseId_updatedAt_idx ON Thread(courseId, updatedAt);
CREATE INDEX Post_threadId_idx ON Post(threadId);
CREATE INDEX Post_authorId_createdAt_idx ON Post(authorId, createdAt);
"""
TRIGGERS = """
CREATE TRIGGER submission_count AFTER INSERT ON lms_submission BEGIN
  UPDATE lms_assignment SET submission_count = submission_count + 1 WHERE id = new.assignment_id;
END;
CREATE TRIGGER assignment_audit AFTER UPDATE ON lms_assignment BEGIN
  INSERT INTO lms_audit VALUES (NULL, 'assignment', new.id, 'changed', '2030-01-01');
END;
CREATE TRIGGER submission_progress AFTER INSERT ON lms_submission BEGIN
  UPDATE lms_enrollment SET progress = progress + 1 WHERE user_id = new.student_id
    AND course_id = (SELECT course_id FROM lms_assignment WHERE id = new.assignment_id);
END;
CREATE TRIGGER post_thread_time AFTER INSERT ON Post BEGIN
  UPDATE Thread SET updatedAt = new.createdAt WHERE id = new.threadId;
END;
"""
LATE_TIME = "2040-01-01 00:00:00.000000"
TAG_COUNT = 200

# Query class -> the statements of one transaction, each with the TABLE.COLUMN of its parameters.
# Equal parameters of one transaction get the same value.
QUERIES: dict[str, list[tuple[str, ...]]] = {
    "session": [
        ("SELECT * FROM django_session WHERE (expire_date > '2020-01-01' AND session_key = ?) "
         "LIMIT 21", "django_session.session_key"),
        ("SELECT * FROM auth_user WHERE id = ? LIMIT 21", "auth_user.id")],
    "login": [
        ("SELECT * FROM auth_user WHERE (username = ?1 OR email = ?1) AND is_active "
         "ORDER BY id LIMIT 1", "auth_user.email")],
    "name_prefix": [
        ("SELECT id, username, email FROM auth_user WHERE last_name LIKE ? ESCAPE '\\' "
         "ORDER BY last_name, id LIMIT 20", "prefix")],
    "my_courses": [
        ("SELECT e.*, c.*, t.username FROM lms_enrollment e INNER JOIN lms_course c ON "
         "(e.course_id = c.id) INNER JOIN auth_user t ON (c.teacher_id = t.id) WHERE "
         "(e.user_id = ? AND c.status = 'open') ORDER BY e.created DESC",
         "lms_enrollment.user_id")],
    "course_page": [
        ("SELECT c.*, t.* FROM lms_course c INNER JOIN auth_user t ON (c.teacher_id = t.id) "
         "WHERE c.slug = ? LIMIT 21", "lms_course.slug"),
        ("SELECT t.* FROM lms_tag t INNER JOIN lms_course_tags m ON (t.id = m.tag_id) "
         "WHERE m.course_id IN (?)", "lms_course.id"),
        ("SELECT COUNT(*) FROM lms_enrollment WHERE course_id = ?", "lms_course.id"),
        ("SELECT * FROM lms_assignment WHERE course_id = ? ORDER BY position", "lms_course.id")],
    "roster_page": [
        ("SELECT COUNT(*) FROM lms_enrollment WHERE course_id = ? AND role = 'student'",
         "lms_enrollment.course_id"),
        ("SELECT e.*, u.* FROM lms_enrollment e INNER JOIN auth_user u ON (e.user_id = u.id) "
         "WHERE e.course_id = ? AND e.role = 'student' ORDER BY u.last_name LIMIT 10 OFFSET 10",
         "lms_enrollment.course_id")],
    "admin_page": [
        ("SELECT s.*, a.title, u.username, g.username FROM lms_submission s INNER JOIN "
         "lms_assignment a ON (s.assignment_id = a.id) INNER JOIN auth_user u ON "
         "(s.student_id = u.id) LEFT OUTER JOIN auth_user g ON (s.grader_id = g.id) "
         "ORDER BY s.id DESC LIMIT 25 OFFSET 50",)],
    "tag_courses": [
        ("SELECT DISTINCT c.id, c.title, c.created FROM lms_course c INNER JOIN lms_course_tags m "
         "ON (c.id = m.course_id) INNER JOIN lms_tag t ON (m.tag_id = t.id) WHERE t.name = ? "
         "AND c.status = 'open' ORDER BY c.created DESC LIMIT 20", "lms_tag.name")],
    "annotated": [
        ("SELECT a.id, a.title, COUNT(s.id), AVG(s.score), COUNT(s.id) FILTER (WHERE s.state = "
         "'new') FROM lms_assignment a LEFT OUTER JOIN lms_submission s ON "
         "(a.id = s.assignment_id) WHERE a.course_id = ? GROUP BY a.id ORDER BY a.position",
         "lms_assignment.course_id")],
    "latest_attempt": [
        ("SELECT a.title, (SELECT U0.score FROM lms_submission U0 WHERE U0.assignment_id = a.id "
         "ORDER BY U0.created DESC LIMIT 1), EXISTS(SELECT 1 FROM lms_submission U1 WHERE "
         "U1.assignment_id = a.id AND U1.score IS NULL LIMIT 1) FROM lms_assignment a "
         "WHERE a.course_id = ?", "lms_assignment.course_id")],
    "upcoming": [
        ("SELECT a.*, c.title FROM lms_assignment a INNER JOIN lms_course c ON "
         "(a.course_id = c.id) WHERE a.course_id IN (SELECT U0.course_id FROM lms_enrollment U0 "
         "WHERE U0.user_id = ?1) AND NOT EXISTS (SELECT 1 FROM lms_submission s WHERE "
         "s.assignment_id = a.id AND s.student_id = ?1) ORDER BY a.due LIMIT 10",
         "lms_enrollment.user_id")],
    "my_submissions": [
        ("SELECT s.id, s.score, a.title, c.title FROM lms_submission s JOIN lms_assignment a ON "
         "a.id = s.assignment_id JOIN lms_course c ON c.id = a.course_id WHERE s.student_id = ?1 "
         "OR s.grader_id = ?1 ORDER BY s.modified DESC LIMIT 20", "lms_submission.student_id")],
    "recent_changes": [
        ("SELECT s.id, s.state, u.username FROM lms_submission s JOIN auth_user u ON "
         "u.id = s.student_id WHERE s.modified <= ? AND s.state = 'new' "
         "ORDER BY s.modified DESC LIMIT 25", "lms_submission.modified")],
    "eager_page": [
        ("SELECT anon_1.*, a.title, u.username FROM (SELECT id, title, teacher_id FROM lms_course "
         "WHERE status = 'open' ORDER BY id DESC LIMIT 10 OFFSET 20) AS anon_1 LEFT OUTER JOIN "
         "lms_assignment a ON anon_1.id = a.course_id LEFT OUTER JOIN auth_user u ON "
         "u.id = anon_1.teacher_id ORDER BY anon_1.id DESC, a.position",)],
    "leaderboard": [
        ("WITH totals AS (SELECT s.student_id, sum(s.score) AS total FROM lms_submission s JOIN "
         "lms_assignment a ON a.id = s.assignment_id WHERE a.course_id = ? GROUP BY s.student_id) "
         "SELECT u.username, total, rank() OVER (ORDER BY total DESC) FROM totals JOIN auth_user "
         "u ON u.id = student_id ORDER BY total DESC, u.id LIMIT 10", "lms_assignment.course_id")],
    "daily_counts": [
        ("SELECT date(modified), count(*), count(DISTINCT student_id) FROM lms_submission WHERE "
         "modified BETWEEN datetime(?1, '-2 days') AND ?1 GROUP BY 1", "lms_submission.modified")],
    "thread_list": [
        ("SELECT t.*, COALESCE(aggr._count, 0) FROM Thread t LEFT JOIN (SELECT threadId, COUNT(*) "
         "AS _count FROM Post WHERE threadId IN (SELECT id FROM Thread WHERE courseId = ?1) "
         "GROUP BY threadId) AS aggr ON t.id = aggr.threadId WHERE t.courseId = ?1 "
         "ORDER BY t.pinned DESC, t.updatedAt DESC LIMIT 20 OFFSET 0", "Thread.courseId")],
    "thread_posts": [
        ("SELECT p.*, u.username, (SELECT sum(value) FROM Vote WHERE postId = p.id) FROM Post p "
         "LEFT JOIN auth_user u ON u.id = p.authorId WHERE p.threadId = ? "
         "ORDER BY p.createdAt LIMIT 50 OFFSET 0", "Post.threadId")],
    "post_cursor": [
        ("SELECT p.*, j0.title FROM Post p LEFT JOIN Thread j0 ON j0.id = p.threadId WHERE "
         "p.authorId = (SELECT authorId FROM Post WHERE id = ?1) AND p.createdAt <= (SELECT "
         "createdAt FROM Post WHERE id = ?1) ORDER BY p.createdAt DESC LIMIT 20 OFFSET 1",
         "Post.id")],
    "audit_trail": [
        ("SELECT * FROM lms_audit WHERE object_type = 'submission' AND object_id = ? "
         "ORDER BY id DESC LIMIT 20", "lms_submission.id")],
    "write_submit": [
        (f"INSERT INTO lms_submission VALUES (NULL, 'answer', NULL, 'new', '{LATE_TIME}', "
         f"'{LATE_TIME}', ?, NULL, ?) RETURNING id",
         "lms_submission.assignment_id", "lms_submission.student_id")],
    "write_grade": [
        ("SELECT * FROM lms_submission WHERE id = ? LIMIT 21", "lms_submission.id"),
        (f"UPDATE lms_submission SET score = 80, state = 'graded', modified = '{LATE_TIME}', "
         "grader_id = ? WHERE id = ?", "lms_course.teacher_id", "lms_submission.id")],
    "write_session": [
        (f"UPDATE django_session SET expire_date = '{LATE_TIME}' WHERE session_key = ?",
         "django_session.session_key")],
    "write_vote": [
        ("INSERT INTO Vote SELECT id, ?, 1 FROM Post WHERE id = ? ON CONFLICT (postId, userId) "
         "DO UPDATE SET value = excluded.value", "auth_user.id", "Post.id")],
    "write_post": [
        ("INSERT INTO Post SELECT ?, id, ?, 'body', 2000000000000 FROM Thread WHERE id = ?",
         "cuid", "auth_user.id", "Thread.id")],
    "write_delete": [("DELETE FROM Thread WHERE id = ?", "Thread.id")],
}


def make_cuid(rng: random.Random, timestamp: int) -> str:
    return f"c{timestamp * 1000:011x}" + "".join(rng.choices(string.ascii_lowercase, k=13))


class CampusBuilder(TemplateBuilder):
    def __init__(self, connection: sqlite3.Connection, seed: str, user_count: int) -> None:
        super().__init__(connection, seed, 0)

    def create_schema(self) -> None:
        self.connection.executescript(SCHEMA)
        for tag_index in range(TAG_COUNT):
            self.insert_row("lms_tag", f"{self.make_name()}-{tag_index}")

    def advance_time(self) -> str:
        self.timestamp += self.rng.randint(1, 400)
        time = datetime.datetime.fromtimestamp(self.timestamp, datetime.timezone.utc)
        return f"{time:%Y-%m-%d %H:%M:%S}.{self.rng.randrange(10**6):06}"

    def make_body(self, log_length: float) -> str:
        return self.make_text(min(30_000, 20 + int(self.rng.lognormvariate(log_length, 1))))

    def insert_user(self) -> None:
        self.user_count += 1
        username = f"{self.make_name().lower()}{self.user_count}"
        self.insert_row("auth_user", self.rng.randbytes(40).hex(), self.advance_time(), username,
                        self.make_name(), f"{username}@example.edu", self.rng.random() < 0.95,
                        self.advance_time())
        self.insert_values("django_session", self.rng.randbytes(16).hex(), self.make_text(200),
                           self.advance_time())

    def insert_assignment(self, course_id: int, teacher_id: int, student_ids: list[int],
                          position: int) -> None:
        rng = self.rng
        student_ids = rng.sample(student_ids, rng.randint(0, len(student_ids)))
        assignment_id = self.insert_row("lms_assignment", self.make_text(40), self.make_body(6),
                                        position, self.advance_time(), len(student_ids), course_id)
        for student_id in student_ids:
            is_graded = rng.random() < 0.85
            submission_id = self.insert_row(
                "lms_submission", self.make_body(5.5), rng.randint(0, 100) if is_graded else None,
                "graded" if is_graded else "new", self.advance_time(), self.advance_time(),
                assignment_id, teacher_id if is_graded else None, student_id)
            self.insert_row("lms_audit", "submission", submission_id, self.make_text(50),
                            self.advance_time())

    def insert_thread(self, course_id: int, student_ids: list[int]) -> None:
        rng = self.rng
        thread_id = make_cuid(rng, self.timestamp)
        self.insert_values("Thread", thread_id, course_id, rng.choice(student_ids),
                           self.make_text(50), rng.random() < 0.05, self.timestamp * 1000,
                           self.timestamp * 1000 + rng.randrange(10**8))
        for _ in range(min(200, int(3 * rng.paretovariate(1.5)))):
            self.advance_time()
            post_id = make_cuid(rng, self.timestamp)
            self.insert_values("Post", post_id, thread_id, rng.choice(student_ids),
                               self.make_body(5), self.timestamp * 1000 + rng.randrange(1000))
            for _ in range(rng.randint(0, 2)):
                self.insert_values("Vote", post_id, rng.choice(student_ids), 1)

    def insert_batch(self) -> None:
        """Inserts 10 users, and a course with its students, assignments and threads."""
        rng = self.rng
        for _ in range(10):
            self.insert_user()
        teacher_id = self.sample_id(self.user_count)
        course_id = self.insert_row(
            "lms_course", f"{self.make_name().lower()}-{self.user_count}", self.make_text(40),
            self.make_body(6), rng.choice(["open", "open", "draft", "archived"]),
            rng.randint(0, 200) + 0.99, self.advance_time(), teacher_id)
        for tag_id in rng.sample(range(1, TAG_COUNT + 1), 3):
            self.insert_row("lms_course_tags", course_id, tag_id)
        student_ids = sorted({self.sample_id(self.user_count) for _ in range(rng.randint(5, 60))})
        for student_id in student_ids:
            self.insert_row("lms_enrollment", "student" if rng.random() < 0.9 else "tutor",
                            rng.random(), self.advance_time(), course_id, student_id)
        for position in range(rng.randint(2, 10)):
            self.insert_assignment(course_id, teacher_id, student_ids, position)
            self.insert_thread(course_id, student_ids)

    def finish_template(self) -> None:
        self.connection.executescript(TRIGGERS)


class CampusSampler(QuerySampler):
    def sample_parameter(self, parameter: str, at_ms: int) -> object:
        if parameter == "prefix":
            return self.sample_value("auth_user", "last_name")[:3] + "%"
        if parameter == "cuid":
            return make_cuid(self.rng, 2_000_000_000 + at_ms)
        return self.sample_value(*parameter.split("."))

    def sample_statements(self, query_class: str, at_ms: int) -> list[Statement]:
        parameters = {name for _, *names in QUERIES[query_class] for name in names}
        values = {name: self.sample_parameter(name, at_ms) for name in sorted(parameters)}
        return [make_statement(sql, *(values[name] for name in names))
                for sql, *names in QUERIES[query_class]]


CAMPUS = Application(
    CampusBuilder, CampusSampler,
    first_query_weights={name: 1 if name.startswith("write") else 4 for name in QUERIES},
    herd_weights={},
    session_weights={name: 5 for name in QUERIES if name.startswith("write")})
