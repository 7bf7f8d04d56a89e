// Usage: node drizzle.js http://HOST:PORT/db/NAME/

import { fileURLToPath } from "node:url";

import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

const notes = sqliteTable("notes", { id: integer().primaryKey(), body: text() });
const database = drizzle({
  connection: { url: process.argv[2], authToken: process.env.COLDPAGE_DATABASE_TOKEN },
});

await migrate(database, {
  migrationsFolder: fileURLToPath(new URL("migrations", import.meta.url)),
});
await database.transaction(async (transaction) => {
  await transaction.insert(notes).values({ body: "from Drizzle" });
});
console.log(`${await database.$count(notes)} notes`);
