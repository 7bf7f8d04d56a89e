// Runs @libsql/client and Drizzle against the database URLs in COLDPAGE_URLS: one database, through
// different nodes. test_clients.py starts them.

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { createClient } from "@libsql/client";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

const urls = process.env.COLDPAGE_URLS.split(" ");
const authToken = process.env.COLDPAGE_DATABASE_TOKEN;
const clients = urls.map((url) => createClient({ url, authToken }));
after(() => {
  for (const client of clients) client.close();
});

async function countItems(client, name) {
  const result = await client.execute({
    sql: "SELECT count(*) AS n FROM items WHERE name = ?",
    args: [name],
  });
  return result.rows[0].n;
}

test("a write through one node is read through every node", async () => {
  for (const [index, writer] of clients.entries()) {
    const { lastInsertRowid } = await writer.execute({
      sql: "INSERT INTO items(name) VALUES (:name)",
      args: { name: `writer ${index}` },
    });
    for (const reader of clients) {
      const result = await reader.execute("SELECT name FROM items WHERE id = ?", [lastInsertRowid]);
      assert.equal(result.rows[0].name, `writer ${index}`);
      assert.deepEqual(result.columnTypes, ["TEXT"]);
    }
  }
});

test("values keep their types", async () => {
  const values = [1e20, -0.5, "é", null, new Uint8Array([1, 2]).buffer];
  const result = await clients[0].execute("SELECT ?, ?, ?, ?, ?", values);
  assert.deepEqual(Array.from(result.rows[0]), values);
});

test("a failed batch is rolled back, and a read batch cannot write", async () => {
  const insert = "INSERT INTO items(name) VALUES ('batch')";
  for (const client of clients) {
    await assert.rejects(client.batch([insert, "INSERT INTO items(id) VALUES (1)"], "write"), {
      code: "SQLITE_CONSTRAINT",
    });
    await assert.rejects(client.batch([insert], "read"), { code: "SQLITE_READONLY" });
    await client.batch([insert], "deferred");
  }
  assert.equal(await countItems(clients[0], "batch"), clients.length);
});

test("concurrent interactive transactions serialize", async () => {
  await Promise.all(
    clients.map(async (client) => {
      const transaction = await client.transaction("write");
      const count = await countItems(transaction, "counter");
      await transaction.execute(`INSERT INTO items VALUES (${1000 + count}, 'counter')`);
      await transaction.commit();
    }),
  );
  assert.equal(await countItems(clients[0], "counter"), clients.length);
});

test("a URL without its trailing slash is explained", async () => {
  const client = createClient({ url: urls[0].replace(/^ws/, "http").slice(0, -1), authToken });
  await assert.rejects(client.execute("SELECT 1"), /trailing slash/);
});

test("Drizzle migrates and queries", async (context) => {
  const migrationsFolder = mkdtempSync(join(tmpdir(), "coldpage-migrations-"));
  context.after(() => rmSync(migrationsFolder, { recursive: true }));
  mkdirSync(join(migrationsFolder, "meta"));
  writeFileSync(
    join(migrationsFolder, "meta", "_journal.json"),
    JSON.stringify({ entries: [{ idx: 0, when: 1, tag: "0000_notes", breakpoints: true }] }),
  );
  writeFileSync(
    join(migrationsFolder, "0000_notes.sql"),
    "CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT);",
  );
  const databases = clients.map((client) => drizzle(client));
  for (const database of databases) await migrate(database, { migrationsFolder });

  const notes = sqliteTable("notes", { id: integer("id").primaryKey(), body: text("body") });
  const inserted = await databases[0].transaction((outer) =>
    outer.transaction((inner) => inner.insert(notes).values({ body: "text" }).returning()),
  );
  const selected = await databases.at(-1).select().from(notes).where(eq(notes.body, "text"));
  assert.deepEqual(selected, inserted);
});
