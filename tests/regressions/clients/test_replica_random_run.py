"""Seeded runs of both clients through replacements, recoveries and lost requests and replies."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages
from support.replicas import run_replica_script

SCHEMA = "CREATE TABLE log(token, padding); CREATE INDEX tokens ON log(token)"
SOURCE = """
const { execFileSync } = await import("node:child_process");
let randomState = parameters.seed;
const drawIndex = (count) => (randomState = randomState * 48271 % 2147483647) % count;
const chooseItem = (items) => items[drawIndex(items.length)];
const runCommand = (...values) => execFileSync(parameters.program, values, { stdio: "pipe" });
const query = "SELECT token FROM log ORDER BY 1";
const readTokens = async () => (await queryPrimary(query)).flat();
const sortTokens = (values) => [...new Set(values)].sort((left, right) => left - right);

let lossPercent = 0;
async function fetchWithLoss(target, options) {
  const nodeTarget = String(target).replace(new URL(url).origin, chooseItem(
    [new URL(url).origin, ownerUrl]));
  if (drawIndex(100) >= lossPercent) return fetch(nodeTarget, options);
  if (drawIndex(3) > 0) await (await fetch(nodeTarget, options)).arrayBuffer();
  throw new Error("injected disconnect");
}
async function tryCall(call) {
  try {
    await call();
    return true;
  } catch (error) {
    assert.match(error.message, /injected disconnect/);
    return false;
  }
}

const writers = [];
for (const options of [{}, {}, { pushOperationsThreshold: 3 }]) {
  writers.push({ unpushedTokens: [], replica: await openTurso(
    { authToken: tokens.admin, fetch: fetchWithLoss, ...options }, `turso${writers.length}`) });
}
let readerCount = 0;
const openReader = () => createClient(
  { url: `file:${directory}/libsql${readerCount++}.db`, syncUrl: url, authToken: tokens.admin });
let reader = openReader();
const file = `${directory}/export.db`;
runCommand("export", "acme", file);
// Only the loss of the manifest lets a saved token return.
const savedTokens = new Set(), repeatableTokens = new Set();
let currentTokens = [], versions = [];

const operations = {
  async write(writer, token) {
    await writer.replica.exec(
      `INSERT INTO log VALUES (${token}, zeroblob(${chooseItem([1, 900, 6000])}))`);
    writer.unpushedTokens.push(token);
  },
  async push(writer) {
    if (!await tryCall(() => writer.replica.push())) return;
    const storedTokens = await readTokens();
    for (const token of writer.unpushedTokens.splice(0)) {
      assert.ok(storedTokens.includes(token) || savedTokens.has(token), `lost token=${token}`);
    }
  },
  async pull(writer) {
    if (!await tryCall(() => writer.replica.pull())) return;
    const expected = sortTokens(
      [...currentTokens, ...writer.unpushedTokens.filter((token) => !savedTokens.has(token))]);
    const actual = (await queryTurso(writer.replica, query)).flat();
    assert.deepEqual(
      actual.filter((token) => expected.includes(token) || !repeatableTokens.has(token)), expected);
  },
  writeRemotely: (_, token) => primary.execute(`INSERT INTO log VALUES (${token}, zeroblob(3000))`),
  async sync() {
    await reader.sync().catch((error) => {
      assert.match(error.message, /delete its file/);
      reader.close();
      return (reader = openReader()).sync();
    });
    assert.deepEqual((await reader.execute(query)).rows.map((row) => row[0]), currentTokens);
  },
};
const replacements = {
  restore: () => versions.length && callAdmin("POST", `/restore?version=${chooseItem(versions)}`),
  importFile: () => callAdmin("PUT", "/file?force=true", readFileSync(file)),
  async undelete() {
    await callAdmin("DELETE");
    await callAdmin("POST", "/undelete");
  },
  async recover() {
    const [, bucket, prefix] = process.env.COLDPAGE_STORE.match(/^s3:..([^/]+).?(.*)/);
    const bucketUrl = `${process.env.AWS_ENDPOINT_URL}/${bucket}`;
    const listing = await (await fetch(`${bucketUrl}?list-type=2&prefix=${prefix}`)).text();
    const [, key] = listing.match(/<Key>([^<]*-acme.manifest)</);
    assert.ok((await fetch(`${bucketUrl}/${key}`, { method: "DELETE" })).ok);
    runCommand("import", file, "acme", "--force");
    for (const token of savedTokens) repeatableTokens.add(token);
    versions = [];
    // The new history has the tag of the lost one once in 1,023 times.
    reader.close();
    reader = openReader();
  },
};
const weights = { write: 25, push: 16, pull: 16, writeRemotely: 6, sync: 6, restore: 5,
                  importFile: 2, undelete: 1 };
const names = Object.entries(weights).flatMap(([name, weight]) => Array(weight).fill(name));

for (let step = 0; step < parameters.step_count; step++) {
  const name = step === parameters.step_count / 2 ? "recover" : chooseItem(names);
  console.log(step, name);
  lossPercent = chooseItem([0, 0, 40]);
  await (operations[name] ?? replacements[name])(chooseItem(writers), step);
  const nextTokens = await readTokens();
  assert.deepEqual(nextTokens, sortTokens(nextTokens));
  if (name in operations) {
    const mayBeAdded = (token) => !savedTokens.has(token) || repeatableTokens.has(token);
    assert.deepEqual(
      nextTokens.filter((token) => currentTokens.includes(token) || !mayBeAdded(token)),
      currentTokens);
  }
  currentTokens = nextTokens;
  for (const token of currentTokens) savedTokens.add(token);
  versions = [...versions.slice(-24), (await callAdmin("GET")).version];
}
runCommand("verify", "acme")"""


@needs_npm_packages
@pytest.mark.slow
@pytest.mark.parametrize("seed", [1])
def test_replicas_save_each_row_once(deployment: Deployment, seed: int) -> None:
    run_replica_script(deployment, SCHEMA, SOURCE, uses_other_node=True, seed=seed, step_count=200,
                       program=str(deployment.executable))
