"""A term section has no positions, so the best candidates of a phrase need not match it."""

import random

from support.deployment import Deployment


def test_ranked_phrase_search_takes_two_rounds(deployment: Deployment) -> None:
    generator = random.Random(1)
    words = ["".join(generator.choices("abcdefghijklmnop", k=6)) for _ in range(3000)]
    tokens = generator.choices(words, [1 / (index + 3) for index in range(3000)], k=480_000)
    rows = ",".join(f"('{' '.join(tokens[start:start + 80])}')"
                    for start in range(0, len(tokens), 80))
    deployment.import_database("tenant", f"""
        CREATE TABLE notes(id INTEGER PRIMARY KEY, body); INSERT INTO notes(body) VALUES {rows};
        CREATE VIRTUAL TABLE search USING fts5(body);
        INSERT INTO search(rowid, body) SELECT * FROM notes""")
    deployment.rig.set_profile("reference")
    sql = f"""SELECT length(body) FROM (SELECT rowid AS id FROM search('"{words[0]} {words[1]}"')
              ORDER BY rank LIMIT 10) JOIN notes USING (id)"""
    # A slow machine can split a round.
    assert any(" 2 rounds" in deployment.run_command("explain", "tenant", sql).stdout
               for _ in range(5))
