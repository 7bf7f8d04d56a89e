// Transactions of Prisma's driver adapter. It sends BEGIN DEFERRED with the first statement.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { PrismaLibSql } from "@prisma/adapter-libsql";

const urls = process.env.COLDPAGE_URLS.split(" ");
const authToken = process.env.COLDPAGE_DATABASE_TOKEN;
const [plainWriter, ...adapters] = await Promise.all(
  [0, 1, 2, 0, 1].map((index) => new PrismaLibSql({ url: urls[index], authToken }).connect()),
);
after(() => {
  for (const adapter of [plainWriter, ...adapters]) adapter.dispose();
});

function makeQuery(sql) {
  return { sql, args: [], argTypes: [] };
}

async function readCounter(queryable) {
  return Number((await queryable.queryRaw(makeQuery("SELECT id FROM items"))).rows[0][0]);
}

async function incrementInTransaction(adapter) {
  const transaction = await adapter.startTransaction();
  const counter = await readCounter(transaction);
  await sleep(10);
  await transaction.executeRaw(makeQuery(`UPDATE items SET id = ${counter + 1}`));
  await transaction.commit();
}

async function repeatCall(callCount, call) {
  for (let index = 0; index < callCount; ++index) await call();
}

test("concurrent read-then-write transactions and plain writes all succeed", async () => {
  await Promise.all([
    ...adapters.map((adapter) => repeatCall(5, () => incrementInTransaction(adapter))),
    repeatCall(5, () => plainWriter.executeRaw(makeQuery("UPDATE items SET id = id + 1"))),
  ]);
  assert.equal(await readCounter(plainWriter), 26);
});
