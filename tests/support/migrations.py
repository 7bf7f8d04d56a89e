"""A database and a migration whose result shows how often it was applied."""

from support.programs import Programs

MIGRATION_LINES = ("-- Prices in cents.", "UPDATE item SET price = price * 100;")
MIGRATION_SQL = "\n".join(MIGRATION_LINES)
# What version 0.1.0 recorded for the file with CRLF line ends.
RELEASED_RECORD_SQL = """
CREATE TABLE _coldpage_migrations(id TEXT PRIMARY KEY, sql_hash TEXT NOT NULL,
                                  applied_at TEXT NOT NULL) WITHOUT ROWID;
INSERT INTO _coldpage_migrations VALUES ('057bf251beb59667', '057bf251beb59667', datetime()),
                                        ('0042', '057bf251beb59667', datetime())"""


def create_tenant(programs: Programs) -> None:
    programs.run_command("create", "tenant")
    programs.run_sql("tenant", "CREATE TABLE item(price); INSERT INTO item VALUES (5)")


def apply_migration(programs: Programs, *arguments: str, sql: str = MIGRATION_SQL) -> str:
    """Returns the price afterwards."""
    programs.run_command("sql", "--all", "-", *arguments, input_text=sql)
    return programs.run_sql("tenant", "SELECT price FROM item")
