# A migration ignored other tools' directives

**Found by:** a model testing reports of other products' bugs (`reports/migration_ignores_atlas_check`).

**Symptom.** An Atlas archive asserted that a table was empty, and then dropped it. The assertion ran as a plain query, so a table with rows was dropped, with exit code 0.
A Liquibase changeset with `context:test` ran on every tenant.

**Cause.** Only goose's `ENVSUB` was recognized. Every other directive was a comment.

**Fix.** `migration_directives.cc` refuses each directive that makes its tool skip, repeat, add or substitute SQL, for a database that lacks the file. The lists follow Atlas's and Flyway's
manuals and Liquibase's parser. Liquibase's directives count only after its header line.

| Accepted directive | Reason |
|---|---|
| `atlas:txmode`, `atlas:nolint`, `runInTransaction`, `+goose NO TRANSACTION` | The same statements run. |
| `atlas:delimiter`, `endDelimiter` | Another delimiter is a syntax error here. |
| `failOnError:false`, `runOnChange` | The error, or the edited file, fails the database. |
| yoyo's `depends` | Not checked: files run in the order of their numbers. |

| Safe program that is now refused | Way forward, which the error names |
|---|---|
| An archive whose checks hold, or that has none; a Liquibase precondition that holds | Remove the directive, and use a `CHECK` constraint. |
| A changeset whose context or label is meant for every tenant; a true `shouldExecute` expression | Remove the attribute. |
| A checkpoint that is the directory's first file, or that only has `IF NOT EXISTS` | Remove the directive, or delete the file. |
| The text `${` in a file of Liquibase or MyBatis | Write `'$' || '{'`. |

**Not built.** Evaluating Atlas's checks would cover one tool, and a context has no value here.

**Tests.** `tests/regressions/migrations/test_migration_comments.py`.
