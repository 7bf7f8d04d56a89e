"""Runs JavaScript beside the embedded replicas of the database "acme"."""

import json

from support.deployment import Deployment
from support.tokens import ADMIN_TOKEN, TOKEN_ENVIRONMENT, create_token

# The replicas use `url`. `primary` and `callAdmin` use the node that owns the database.
PRELUDE = """
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createClient } from "@libsql/client";
import { connect, retryFetch } from "@tursodatabase/sync";

const { url, ownerUrl, tokens, directory, parameters } = JSON.parse(process.argv[2]);
const primary = createClient({ url: `${ownerUrl}/db/acme/`, authToken: tokens.admin });
const queryPrimary = async (sql) => (await primary.execute(sql)).rows.map((row) => Array.from(row));
const queryTurso = async (replica, sql) => (await replica.prepare(sql)).raw(true).all();
const checkPrimary = async (sql, rows) => assert.deepEqual(await queryPrimary(sql), rows);
const openTurso = (options = {}, name = "turso") =>
  connect({ path: `${directory}/${name}.db`, url, authToken: tokens.rw, ...options });
const openLibsql = (name = "libsql") =>
  createClient({ url: `file:${directory}/${name}.db`, syncUrl: url, authToken: tokens.rw });
const isPush = (options) => Buffer.from(options.body ?? "").includes("BEGIN IMMEDIATE");

async function callAdmin(method, path = "", body = undefined) {
  const headers = { Authorization: `Bearer ${tokens.admin}` };
  const response = await fetch(`${ownerUrl}/admin/databases/acme${path}`,
                               { method, body, headers });
  const text = await response.text();
  assert.ok(response.ok, text);
  return JSON.parse(text || "null");
}
"""

# Runs each list of statements on the replica, pushes it, and compares all tables. If
# `allows_refusal` is set, a push that is refused as ambiguous must leave the tables unchanged.
# Any two timestamps are equal.
COMPARISON_SOURCE = """
    let batch = [], replicaCount = 0, savedCount = 0;
    const recordBatch = (target, options) => {
      if (isPush(options)) {
        batch = JSON.parse(Buffer.from(options.body)).requests[0].batch.steps.slice(2, -2).map(
          ({ stmt }) => `  ${stmt.sql.slice(0, 50)}: ${stmt.args.map(({ value }) => value)}`);
      }
      return fetch(target, options);
    };
    const transform = parameters.skipped_table && (({ tableName }) =>
      tableName === parameters.skipped_table ? { operation: "skip" } : null);
    const openReplica = async () => {
      const replica = await openTurso({ fetch: recordBatch, transform }, `r${replicaCount++}`);
      await replica.exec(`PRAGMA foreign_keys = ${parameters.has_foreign_keys ? 1 : 0}`);
      return replica;
    };
    const readRows = async (query) => {
      const rows = [];
      for (const [name] of await query(`SELECT name FROM sqlite_schema
          WHERE type = 'table' AND name NOT LIKE '%turso%' AND name NOT LIKE 'sqlite%'`)) {
        rows.push(name);
        for (const row of await query(`SELECT * FROM ${name}`)) {
          rows.push(name + JSON.stringify(row).replace(/"20\\d\\d-[-\\d]{5} [\\d:.]+"/g, "TIME"));
        }
      }
      return rows;
    };
    let replica = await openReplica();
    const readReplicaRows = () => readRows((sql) => queryTurso(replica, sql));
    for (const statements of parameters.pushes) {
      const previousRows = await readReplicaRows();
      for (const sql of statements) await replica.exec(sql);
      const error = await replica.push().catch((error) => error);
      const message = [...previousRows, ...statements, ...batch].join("\\n");
      const isRefusal = /as does trigger|does not send whether/.test(error?.message);
      assert.ok(!error || (parameters.allows_refusal && isRefusal), `${error}\\n${message}`);
      const expected = error ? previousRows : await readReplicaRows();
      const extra = (await readRows(queryPrimary)).filter(
        (row) => !expected.includes(row) || !expected.splice(expected.indexOf(row), 1));
      assert.ok(extra.length + expected.length === 0,
                `the database has ${extra} and lacks ${expected}\\n${message}`);
      if (error) {
        await replica.close();
        replica = await openReplica();
      } else {
        savedCount++;
      }
    }
    console.log(savedCount)"""


def run_replica_script(deployment: Deployment, schema: str, source: str, *,
                       uses_other_node: bool = False, **parameters: object) -> str:
    """Creates the database with `schema`. `source` has the constants of PRELUDE."""
    deployment.environment |= TOKEN_ENVIRONMENT
    nodes = deployment.start_nodes(2 if uses_other_node else 1)
    nodes[0].create_database("acme", schema)
    if nodes[0].call_admin("GET", "acme/placement")["node_id"] != nodes[0].node_id:
        nodes.reverse()
    tokens = {"admin": ADMIN_TOKEN, "rw": create_token(deployment, "acme"),
              "data": create_token(deployment, "acme", "--data-only"),
              "ro": create_token(deployment, "acme", "--read-only")}
    return deployment.run_javascript(f"{PRELUDE}{source};\nprocess.exit(0);", json.dumps({
        "url": f"{nodes[-1].url}/db/acme/", "ownerUrl": nodes[0].url, "tokens": tokens,
        "directory": str(deployment.work_directory), "parameters": parameters}))
