/* Usage: notes_c NAME */

#include <coldpage/coldpage.h>
#include <stdio.h>

static int PrintRow(void* context, int column_count, char** values, char** names) {
  (void)context, (void)column_count, (void)names;
  printf("%s notes\n", values[0]);
  return 0;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  sqlite3* connection = NULL;
  int result_code = coldpage_initialize();
  if (result_code == SQLITE_OK) {
    result_code =
        coldpage_open(NULL, argv[1], SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE, &connection);
  }
  if (result_code == SQLITE_OK) {
    result_code =
        sqlite3_exec(connection,
                     "CREATE TABLE IF NOT EXISTS notes(id INTEGER PRIMARY KEY, body TEXT);"
                     "INSERT INTO notes(body) VALUES ('from C');"
                     "SELECT count(*) FROM notes",
                     PrintRow, NULL, NULL);
  }
  if (result_code != SQLITE_OK) {
    const char* cause = coldpage_get_last_error();
    fprintf(stderr, "%s\n", cause != NULL ? cause : sqlite3_errmsg(connection));
  }
  sqlite3_close(connection);
  return result_code == SQLITE_OK ? 0 : 1;
}
