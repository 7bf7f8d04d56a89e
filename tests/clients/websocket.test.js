// Hrana over WebSocket, with libSQL's protocol client and with single messages.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { on, once } from "node:events";
import { readdirSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { openWs } from "@libsql/hrana-client";
import WebSocket from "ws";

const urls = process.env.COLDPAGE_URLS.split(" ");
const processIds = process.env.COLDPAGE_PROCESS_IDS.split(" ").map(Number);
const authToken = process.env.COLDPAGE_DATABASE_TOKEN;
const SERIES = "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series)";

function signToken(claims) {
  const message = [
    { alg: "HS256", typ: "JWT" },
    { db: "tenant", access: "rw", exp: 4e9, ...claims },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  const signature = createHmac("sha256", process.env.COLDPAGE_JWT_KEY).update(message);
  return `${message}.${signature.digest("base64url")}`;
}

function openClient(context, url) {
  const client = openWs(url, authToken, 3);
  context.after(() => client.close());
  return client.getVersion().then(() => client);
}

class RawSocket {
  static async open(context, { url = urls[0], protocol = "hrana3", ...options } = {}) {
    const raw = new RawSocket();
    raw.socket = new WebSocket(url, protocol, options);
    context.after(() => raw.socket.terminate());
    await once(raw.socket, "open");
    raw.messages = on(raw.socket, "message");
    raw.closeCode = once(raw.socket, "close").then(([code]) => code);
    return raw;
  }

  static async openWithStream(context, options) {
    const raw = await RawSocket.open(context, options);
    assert.equal((await raw.sendHello(authToken)).type, "hello_ok");
    await raw.call({ type: "open_stream", stream_id: 1 });
    return raw;
  }

  async receiveMessage() {
    return JSON.parse((await this.messages.next()).value[0]);
  }

  sendHello(jwt) {
    this.socket.send(JSON.stringify({ type: "hello", jwt }));
    return this.receiveMessage();
  }

  sendRequest(request, requestId = 0) {
    this.socket.send(JSON.stringify({ request, request_id: requestId, type: "request" }, null, 1));
  }

  call(request) {
    this.sendRequest(request);
    return this.receiveMessage();
  }

  // Returns the code of the error, or the first value, or "OK".
  async executeSql(sql) {
    const { error, response } = await this.call({ type: "execute", stream_id: 1, stmt: { sql } });
    return error?.code ?? response.result.rows[0]?.[0].value ?? "OK";
  }
}

test("the newest JSON subprotocol is selected", async (context) => {
  for (const [protocol, expected] of [
    [["hrana1"], "hrana1"],
    [["hrana1", "hrana2"], "hrana2"],
    [["hrana3-protobuf", "hrana3", "hrana2"], "hrana3"],
  ]) {
    const raw = await RawSocket.openWithStream(context, { protocol, url: urls[0].slice(0, -1) });
    assert.equal(raw.socket.protocol, expected);
    assert.equal(await raw.executeSql("SELECT name FROM items"), "first");
    raw.socket.ping("payload");
    assert.equal(String(await once(raw.socket, "pong")), "payload");
    raw.socket.close(1000);
    assert.equal(await raw.closeCode, 1000);
  }
  await assert.rejects(RawSocket.open(context, { protocol: "hrana3-protobuf" }), /400/);
});

test("a web page needs a listed origin", async (context) => {
  await RawSocket.openWithStream(context, { origin: "https://app.example" });
  await RawSocket.openWithStream(context, { origin: `https://${new URL(urls[0]).host}` });
  await assert.rejects(RawSocket.open(context, { origin: "https://other.example" }), /403/);
});

test("no request runs after a refused hello", async (context) => {
  for (const [token, expectedCode] of [
    [null, "UNAUTHORIZED"],
    [`${authToken}\r\n`, "UNAUTHORIZED"],
    [signToken({ exp: 1 }), "UNAUTHORIZED"],
    [signToken({ db: "other" }), "FORBIDDEN"],
  ]) {
    const raw = await RawSocket.openWithStream(context);
    const reply = raw.sendHello(token);
    raw.sendRequest({ type: "execute", stream_id: 1, stmt: { sql: "DELETE FROM items" } });
    assert.deepEqual([(await reply).type, (await reply).error.code], ["hello_error", expectedCode]);
    assert.equal(await raw.closeCode, 1008);
  }
  const raw = await RawSocket.openWithStream(context);
  assert.equal(await raw.executeSql("SELECT count(*) FROM items"), "1");
});

test("each request has the token of the last hello", async (context) => {
  const checkNode = async (url) => {
    const raw = await RawSocket.openWithStream(context, { url });
    await raw.sendHello(signToken({ access: "ro" }));
    assert.equal(await raw.executeSql("DELETE FROM items"), "SQLITE_READONLY");
    const expirySeconds = Math.ceil(Date.now() / 1000) + 2;
    assert.equal((await raw.sendHello(signToken({ exp: expirySeconds }))).type, "hello_ok");
    await sleep(expirySeconds * 1000 + 10 - Date.now());
    assert.equal(await raw.executeSql("SELECT 1"), "UNAUTHORIZED");
    await raw.sendHello(authToken);
    assert.equal(await raw.executeSql("UPDATE items SET id = id"), "OK");
  };
  await Promise.all(urls.map(checkNode));
});

test("a protocol violation closes the socket", async (context) => {
  const request = {
    type: "request",
    request_id: 1,
    request: { type: "open_stream", stream_id: 1 },
  };
  for (const [message, expectedCode] of [
    [JSON.stringify(request), 1002],
    ['{"type": "héllo"}', 1002],
    ['{"type": "hello"', 1002],
    ["", 1002],
    [Buffer.from("{}"), 1003],
    [JSON.stringify({ type: "hello", jwt: "x".repeat(20_000) }), 1009],
  ]) {
    const raw = await RawSocket.open(context);
    raw.socket.send(message);
    assert.equal(await raw.closeCode, expectedCode);
  }
});

test("streams are independent, and share stored SQL", async (context) => {
  for (const url of urls) {
    const client = await openClient(context, url);
    const [first, second] = [client.openStream(), client.openStream()];
    const insert = client.storeSql("INSERT INTO items(name) VALUES ('\"stored\"\n')");
    const count = client.storeSql("SELECT count(*) FROM items WHERE name = '\"stored\"\n'");
    await first.run("BEGIN IMMEDIATE");
    await first.run(insert);
    assert.equal((await second.queryValue(count)).value, 0);
    const blockedInsert = second.sequence(insert);
    const description = second.describe(insert);
    insert.close();
    assert.equal(await first.getAutocommit(), false);
    await Promise.all([first.run("COMMIT"), blockedInsert]);
    assert.equal((await description).isReadonly, false);
    assert.equal((await first.queryValue(count)).value, 2);
    assert.equal((await first.queryValue("SELECT last_insert_rowid()")).value, 2);
    await first.run("DELETE FROM items WHERE id > 1");
  }
});

test("a cursor returns rows and errors", async (context) => {
  for (const url of urls) {
    const stream = (await openClient(context, url)).openStream();
    const batch = stream.batch(true);
    const rows = batch.step().query(`${SERIES} SELECT n, char(10) FROM series LIMIT 5000`);
    const failure = assert.rejects(batch.step().run("SELECT missing"), { code: "SQLITE_ERROR" });
    await Promise.all([batch.execute(), failure]);
    const expectedRows = Array.from({ length: 5000 }, (_, index) => [index + 1, "\n"]);
    assert.deepEqual(
      (await rows).rows.map((row) => Array.from(row)),
      expectedRows,
    );
    assert.equal(await stream.getAutocommit(), true);
  }
});

test("a transaction that has lost a request cannot commit", async (context) => {
  for (const url of urls) {
    const raw = await RawSocket.openWithStream(context, { url });
    const malformed = { type: "execute", stream_id: 1, stmt: { sql: "SELECT 1", sql_id: 1 } };
    assert.equal((await raw.call(malformed)).error.code, "INVALID_ARGUMENT");
    assert.equal(await raw.executeSql("BEGIN"), "OK");
    assert.equal(await raw.executeSql("DELETE FROM items"), "OK");
    assert.equal((await raw.call(malformed)).error.code, "INVALID_ARGUMENT");
    assert.equal(await raw.executeSql("COMMIT"), "STREAM_EXPIRED");
    await raw.call({ type: "close_stream", stream_id: 1 });
    assert.equal(await raw.executeSql("SELECT 1"), "INVALID_ARGUMENT");
    await raw.call({ type: "open_stream", stream_id: 1 });
    assert.equal(await raw.executeSql("SELECT count(*) FROM items"), "1");
    await raw.call({ ...malformed, stmt: { sql: "BEGIN", sql_id: 1 } });
    assert.equal(await raw.executeSql("DELETE FROM items"), "STREAM_EXPIRED");
  }
});

test("a disconnect stops statements and closes streams", async (context) => {
  for (const url of urls) {
    const client = await openClient(context, url);
    await client.openStream().sequence("BEGIN TRANSACTION READONLY; SELECT * FROM items");
    const writer = client.openStream();
    await writer.sequence("BEGIN; DELETE FROM items");
    const endlessQuery = assert.rejects(writer.run(`${SERIES} SELECT count(*) FROM series`));
    await client.openStream().run("SELECT 1");
    client.close();
    await endlessQuery;
    const stream = (await openClient(context, url)).openStream();
    assert.equal((await stream.run("UPDATE items SET id = id")).affectedRowCount, 1);
  }
});

test("requests beyond the queue limit run in order, also if the client reads late", async (context) => {
  const raw = await RawSocket.openWithStream(context);
  const requestCount = 3000;
  raw.socket.pause();
  for (let index = 0; index < requestCount; ++index) {
    const stmt = { sql: `SELECT ${index}, zeroblob(4000)` };
    raw.sendRequest({ type: "execute", stream_id: 1, stmt }, index);
  }
  await sleep(500);
  raw.socket.resume();
  for (let index = 0; index < requestCount; ++index) {
    const { request_id, response } = await raw.receiveMessage();
    assert.deepEqual([request_id, response.result.rows[0][0].value], [index, `${index}`]);
  }
});

test("queued requests wait for a client that does not read its replies", async (context) => {
  const raw = await RawSocket.openWithStream(context);
  const observer = await RawSocket.openWithStream(context);
  const countSql = "SELECT count(*) FROM sqlite_schema WHERE name = 'last_request'";
  const sendSql = (sql) => raw.sendRequest({ type: "execute", stream_id: 1, stmt: { sql } });
  const readCount = 600; // Their replies exceed the kernel's socket buffers.
  raw.socket.pause();
  // The node reads all requests while the first one waits for the writer lock.
  await observer.executeSql("BEGIN IMMEDIATE");
  sendSql("CREATE TABLE first_request(value)");
  for (let index = 0; index < readCount; ++index) sendSql("SELECT zeroblob(45000)");
  sendSql("CREATE TABLE last_request(value)");
  await sleep(300);
  await observer.executeSql("ROLLBACK");
  await sleep(1500);
  assert.equal(await observer.executeSql(countSql), "0");
  raw.socket.resume();
  for (let index = 0; index < readCount + 2; ++index) {
    assert.equal((await raw.receiveMessage()).type, "response_ok");
  }
  assert.equal(await observer.executeSql(countSql), "1");
});

test("messages and streams are limited", async (context) => {
  const raw = await RawSocket.openWithStream(context);
  const text = "é".repeat(1_500_000);
  assert.ok((await raw.executeSql(`SELECT '${text}' AS text`)) === text);
  await raw.call({ type: "store_sql", sql_id: 1, sql: `SELECT '${text}'` });
  const batch = { steps: Array(12).fill({ stmt: { sql_id: 1 } }) };
  assert.equal(
    (await raw.call({ type: "batch", stream_id: 1, batch })).error.code,
    "LIMIT_EXCEEDED",
  );
  for (let streamId = 2; streamId <= 1025; ++streamId) {
    const { error } = await raw.call({ type: "open_stream", stream_id: streamId });
    assert.equal(error?.code, streamId > 1024 ? "LIMIT_EXCEEDED" : undefined);
  }
  raw.socket.send(" ".repeat(2 ** 25 + 1));
  assert.equal(await raw.closeCode, 1009);
});

test("an idle socket has no thread", async (context) => {
  const countThreads = () => readdirSync(`/proc/${processIds[0]}/task`).length;
  const initialThreadCount = countThreads();
  const sockets = [];
  while (sockets.length < 300) sockets.push(await RawSocket.openWithStream(context));
  assert.ok(countThreads() < initialThreadCount + 30);
  assert.equal(await sockets[0].executeSql("SELECT 1"), "1");
});

test("a node that shuts down lets a transaction finish", async (context) => {
  const idle = await RawSocket.openWithStream(context);
  const active = await RawSocket.openWithStream(context);
  await active.executeSql("BEGIN IMMEDIATE");
  process.kill(processIds[0], "SIGTERM");
  const insertCount = 10;
  for (let index = 0; index < insertCount; ++index) {
    await sleep(60);
    assert.equal(await active.executeSql("INSERT INTO items(name) VALUES ('drain')"), "OK");
  }
  assert.equal(await active.executeSql("COMMIT"), "OK");
  assert.deepEqual([await idle.closeCode, await active.closeCode], [1001, 1001]);
  const raw = await RawSocket.openWithStream(context, { url: urls[1] });
  assert.equal(await raw.executeSql("SELECT count(*) - 1 FROM items"), `${insertCount}`);
});
