// Ordinary use of @tursodatabase/serverless and its compatibility layer, through every node.

import assert from "node:assert/strict";
import test from "node:test";

import { connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";
import { sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";

const authToken = process.env.COLDPAGE_DATABASE_TOKEN;

for (const [index, url] of process.env.COLDPAGE_URLS.split(" ").entries()) {
  test(`statements through node ${index}`, async () => {
    const database = connect({ url, authToken });
    await database.exec("DROP TABLE IF EXISTS notes; CREATE TABLE notes(id INTEGER PRIMARY KEY, body UNIQUE)");
    const insert = await database.prepare("INSERT INTO notes(body) VALUES (:body)");
    const bodies = ["text", 1.5, null, Buffer.from([0, 255])];
    for (const [rowIndex, body] of bodies.entries()) {
      assert.deepEqual(await insert.run({ body }), { changes: 1, lastInsertRowid: rowIndex + 1 });
    }
    assert.deepEqual(await database.all("SELECT body FROM notes ORDER BY id"), bodies.map(body => ({ body })));
    await assert.rejects(insert.run({ body: "text" }), { code: "SQLITE_CONSTRAINT" });
    for (const conflict of ["ABORT", "ROLLBACK"]) {
      await assert.rejects(
        database.batch(["DELETE FROM notes WHERE id = 2", `INSERT OR ${conflict} INTO notes(body) VALUES ('text')`], "write"),
        { code: "SQLITE_CONSTRAINT", batchIndex: 1 });
      assert.equal(database.inTransaction, false);
    }
    await database.transactionAsync(async transaction => {
      await assert.rejects(transaction.run("INSERT INTO notes(body) VALUES ('text')"));
      await transaction.run("DELETE FROM notes WHERE id = ?", 3);
    }).immediate();
    assert.deepEqual(await database.get("SELECT group_concat(id) AS ids FROM notes"), { ids: "1,2,4" });
    await database.close();
  });

  test(`compatibility layer and Drizzle through node ${index}`, async () => {
    const client = createClient({ url, authToken });
    await client.batch(["DROP TABLE IF EXISTS tags", "CREATE TABLE tags(name)"], "write");
    const database = drizzle({ client });
    await database.transaction(transaction => transaction.run(sql`INSERT INTO tags VALUES (${"kept"})`));
    await assert.rejects(database.transaction(async transaction => {
      await transaction.run(sql`DELETE FROM tags`);
      throw new Error("cancelled by the application");
    }), /cancelled by the application/);
    assert.equal((await client.execute("SELECT name FROM tags")).rows[0].name, "kept");
    client.close();
  });
}
