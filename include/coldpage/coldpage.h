/* Coldpage: SQLite databases in object storage. Link with -lcoldpage and your own SQLite.
 *
 * Functions return SQLite result codes, and are thread-safe. A null or empty `store_url` selects
 * COLDPAGE_STORE, or else the embedded store. */

#ifndef COLDPAGE_COLDPAGE_H
#define COLDPAGE_COLDPAGE_H

#include <sqlite3.h>

#ifdef __cplusplus
extern "C" {
#endif

#define COLDPAGE_API __attribute__((visibility("default")))

/* A flag of coldpage_import, coldpage_export and coldpage_fork: replace the destination. */
#define COLDPAGE_OVERWRITE 1
/* Flags of coldpage_delete_v2 and coldpage_undelete. */
#define COLDPAGE_FORCE COLDPAGE_OVERWRITE
#define COLDPAGE_PURGE 2
/* An import stores a file with which nodes can give other answers than its application. */
#define COLDPAGE_ACCEPT_DIFFERENCES 4

/* The entry point of the loadable extension. It registers the VFS "coldpage". */
COLDPAGE_API int sqlite3_coldpage_init(sqlite3* connection, char** error_message,
                                       const sqlite3_api_routines* api);

/* Registers the VFS with the SQLite that the program links. Call it before the functions below. */
#ifndef SQLITE3EXT_H
static inline int coldpage_initialize(void) { /* NOLINT */
  sqlite3* connection = 0;                    /* NOLINT */
  int result_code = sqlite3_auto_extension((void (*)(void))sqlite3_coldpage_init);
  if (result_code == SQLITE_OK) result_code = sqlite3_open(":memory:", &connection);
  sqlite3_close(connection);
  return result_code;
}
#endif

/* Opens a database, with the flags of sqlite3_open_v2. On failure, `*connection` is null. For
 * further settings, call sqlite3_open_v2 with a URI such as file:NAME?vfs=coldpage&lease=1. */
COLDPAGE_API int coldpage_open(const char* store_url, const char* database_name, int flags,
                               sqlite3** connection);

COLDPAGE_API int coldpage_create(const char* store_url, const char* database_name);
/* As coldpage_delete_v2 without flags. */
COLDPAGE_API int coldpage_delete(const char* store_url, const char* database_name);
/* Without COLDPAGE_FORCE, returns SQLITE_CONSTRAINT for a database with labels, or a delete that
 * cannot be undone. COLDPAGE_PURGE erases it irreversibly, and returns SQLITE_IOERR if a node has
 * not confirmed that. */
COLDPAGE_API int coldpage_delete_v2(const char* store_url, const char* database_name, int flags);
/* Undoes the last delete of this name. COLDPAGE_FORCE deletes a database that has the name now. */
COLDPAGE_API int coldpage_undelete(const char* store_url, const char* database_name, int flags);
COLDPAGE_API int coldpage_import(const char* store_url, const char* file_path,
                                 const char* database_name, int flags);
/* As coldpage_import, with the full-text tables whose index it rebuilds from the content, and those
 * whose index it stores unchanged. Each array is null, or ends with a null pointer. */
COLDPAGE_API int coldpage_import_v2(const char* store_url, const char* file_path,
                                    const char* database_name, int flags,
                                    const char* const* rebuild_full_text,
                                    const char* const* keep_full_text);
COLDPAGE_API int coldpage_export(const char* store_url, const char* database_name,
                                 const char* file_path, int flags);
COLDPAGE_API int coldpage_fork(const char* store_url, const char* source_name,
                               const char* database_name, int flags);

/* Returns the cause of this thread's last failure in Coldpage as "CODE: message", or null. The text
 * is valid until the thread calls this function again. */
COLDPAGE_API const char* coldpage_get_last_error(void);

/* Returns the version of the library, such as "1.2.3". */
COLDPAGE_API const char* coldpage_get_library_version(void);

#ifdef __cplusplus
}
#endif

#endif
