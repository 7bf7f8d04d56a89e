// Usage: node libsql_client.js http://HOST:PORT/db/NAME/

import { createClient } from "@libsql/client";

const client = createClient({
  url: process.argv[2],
  authToken: process.env.COLDPAGE_DATABASE_TOKEN,
});

// A batch is one transaction and one HTTP request, and its statements are prefetched together.
const results = await client.batch(
  [
    "CREATE TABLE IF NOT EXISTS notes(id INTEGER PRIMARY KEY, body TEXT)",
    { sql: "INSERT INTO notes(body) VALUES (?)", args: ["from @libsql/client"] },
    "SELECT count(*) AS note_count FROM notes",
  ],
  "write",
);
console.log(`${results[2].rows[0].note_count} notes`);
client.close();
