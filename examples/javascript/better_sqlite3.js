// Usage: node better_sqlite3.js LIBRARY NAME

import Database from "better-sqlite3";

const [libraryPath, databaseName] = process.argv.slice(2);

// better-sqlite3 reads this when it opens its first database. Without it, a URI is a file name.
process.env.SQLITE_USE_URI = "1";
new Database(":memory:").loadExtension(libraryPath).close();

const database = new Database(`file:${databaseName}?vfs=coldpage`);
database.pragma("journal_mode = WAL");
database.exec("CREATE TABLE IF NOT EXISTS notes(id INTEGER PRIMARY KEY, body TEXT)");
database.prepare("INSERT INTO notes(body) VALUES (?)").run("from better-sqlite3");
console.log(`${database.prepare("SELECT count(*) FROM notes").pluck().get()} notes`);
database.close();
