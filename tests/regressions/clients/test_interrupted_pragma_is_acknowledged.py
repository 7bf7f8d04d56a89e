"""Over HTTP, @libsql/hrana-client ignores the null baton of an interrupted stream."""

import pytest

from support.deployment import Deployment
from support.javascript import needs_npm_packages

pytestmark = [needs_npm_packages, pytest.mark.slow]


@pytest.mark.parametrize("delay_ms", [2500, 1], ids=["trigger", "control"])
def test_interrupted_pragma_is_acknowledged(deployment: Deployment, delay_ms: int) -> None:
    node = deployment.start_node("--query-timeout", "2s", "--foreign-keys", "off")
    node.create_database("acme", "CREATE TABLE parent(id INTEGER PRIMARY KEY);"
                                 "CREATE TABLE child(id REFERENCES parent)")
    with deployment.rig.inject_fault("delay", method="PUT", key="*/manifest", delay_ms=delay_ms):
        output = deployment.run_javascript("""
            import { openHttp } from "@libsql/hrana-client";
            const stream = openHttp(process.argv[2]).openStream();
            const batch = stream.batch();
            const getOutcome = (promise) => promise.then(() => "ok", ({ code }) => code);
            const steps = ["PRAGMA foreign_keys=off", "BEGIN", "INSERT INTO parent VALUES (1)",
                           "COMMIT", "PRAGMA foreign_keys=on"]
                .map((sql) => getOutcome(batch.step().run(sql)));
            await batch.execute();
            const outcomes = await Promise.all(steps);
            if (outcomes.every((outcome) => outcome === "ok")) {
              outcomes.push(await getOutcome(stream.run("INSERT INTO child VALUES (99)")));
            }
            console.log(outcomes.join());""", f"{node.url}/db/acme/")
    assert node.run_sql("acme", "SELECT id FROM child") == [], output


@pytest.mark.parametrize("delay_ms", [2500, 1], ids=["trigger", "control"])
def test_interrupted_pragma_loses_stream_state(deployment: Deployment, delay_ms: int) -> None:
    node = deployment.start_node("--query-timeout", "2s")
    node.create_database("acme", "CREATE TABLE items(id); CREATE TABLE audit(id)")
    with deployment.rig.inject_fault("delay", method="PUT", key="*/manifest", delay_ms=delay_ms):
        output = deployment.run_javascript("""
            import { openHttp } from "@libsql/hrana-client";
            const stream = openHttp(process.argv[2]).openStream();
            await stream.run(`CREATE TEMP TRIGGER record_insert AFTER INSERT ON main.items
                              BEGIN INSERT INTO audit VALUES (new.id); END`);
            const batch = stream.batch();
            const getOutcome = (promise) => promise.then(() => "ok", ({ code }) => code);
            const steps = ["PRAGMA foreign_keys=off", "BEGIN", "INSERT INTO items VALUES (1)",
                           "COMMIT", "PRAGMA foreign_keys=on"]
                .map((sql) => getOutcome(batch.step().run(sql)));
            await batch.execute();
            const outcomes = await Promise.all(steps);
            if (outcomes.every((outcome) => outcome === "ok")) {
              outcomes.push(await getOutcome(stream.run("INSERT INTO items VALUES (2)")));
            }
            console.log(outcomes.join());""", f"{node.url}/db/acme/")
    assert node.run_sql("acme", "SELECT id FROM items EXCEPT SELECT id FROM audit") == [], output
