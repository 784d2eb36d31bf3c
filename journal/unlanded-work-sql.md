# The bugs in SQL that commit 75bfca7 found or mended

**Since then most of that work has been merged.** [The index](README.md#designs-that-are-not-in-the-product) lists what was left out.

Commit 75bfca7 holds work that failed CI and was not taken: backups, application features, speed, and a split of the
SQL crate. It also found and mended bugs. This entry lists those in SQL, values, the server, the memory budget and the
generated schedules, and says what became of each. The list comes from that commit's changelog and journal, from a
reading of its changes to those crates, and from playing its schedules on this code.

## Bugs that this code had, and that are now mended

| Bug | Entry |
|---|---|
| `REINDEX TABLE CONCURRENTLY` filled an index from a stale definition, and failed with `40001` after waiting for DDL. | [T5 and N9](bugs/T5-N9-concurrent-rebuild-beside-other-ddl.md) |
| Above `READ COMMITTED`, DDL skipped or mistook objects that had come or gone, and new objects got revoked default privileges. | [U1 and U2](bugs/U1-U2-ddl-in-an-old-snapshot.md) |
| `CREATE TABLE AS` waited for any open transaction that had run another. | [X7](bugs/X7-create-table-as-locks-the-database.md) |
| Parsing, planning, built-in functions, the unnamed statement and the threads' caches were outside the memory budget. | [U5](bugs/U5-compiling-is-not-charged.md) |
| The catalog was outside the budget. A fixed bound on it, made for another bug, takes the place of that commit's share of the budget. | [U6](bugs/U6-uncommitted-objects-are-not-charged.md) |
| `jsonb_pretty`, arrays of numbers, long names and `search_path` took gigabytes, and savepoints were not charged. The entry has cases that the commit did not mend, too. | [X8 and U8](bugs/X8-U8-memory-outside-the-budget.md) |
| `position` in a `bytea`, long templates, JSON, the text of arrays and sorts ignored a cancel. The same holds of this entry. | [X9 and U9](bugs/X9-U9-statements-that-cannot-be-stopped.md) |
| One sort could fill the disk. | [U7](bugs/U7-one-sort-fills-the-disk.md) |
| An upsert did not keep `FOR KEY SHARE` out. (An update that waits to change a key by a function can still deadlock with that lock: its fix was undone.) | [U13](bugs/U13-locks-for-a-change-of-key.md) |
| A rewrite tested checks on other columns. That commit's mend also skipped checks on the whole row, and ours does not. | [U3](bugs/U3-rewrite-tests-unrelated-checks.md) |
| `strict_multi_assignment` ignored `:=`. | [U4](bugs/U4-strict-multi-assignment-ignores-assignments.md) |
| An indexed value and a primary key that fit only apart failed with `54000`. That commit stored long keys, which is a feature. We now refuse with `0A000`. | [U14](bugs/U14-long-value-beside-a-long-primary-key.md) |
| The checker of schedules gave up on a serial order that existed. | [U11](bugs/U11-checker-misplaces-a-reader.md) |
| An `UPDATE` with triggers kept the keys that it had found, uncharged. | The mend of T2 removed that set. |
| A login was refused while the writer's lease was half a second late. | It is the engine's, and is U54. |

## A bug that this code has, and whose mend was not taken

A cancel waits for one pass over one very large value, which is up to a few seconds for 200 MB. That commit ran every call
with over 512 KB of arguments on a thread of its own, and freed long lists on another. That adds a thread to each such call
for the sake of a bounded delay, which `docs/sql.md` states.

## Bugs that were only in code which stays out

- **Notifications:** their lock defeated seniority, and a listener in a transaction was ended with `40001` and not `57P01`.
- **Plans that outlive DDL:** a renamed enum label left a plan looking current, and a routine kept an outdated first plan.
- **Temporary objects as overlays:** sessions shared plans and routines that an overlay affected, and `READ COMMITTED` could be
  failed by a commit to one. That commit's schedules of temporary objects and outdated plans pass here, but for those that need
  temporary types, one that expects a refusal which overlays need, and one that gets `40001` here.
- **Reusing a key that the snapshot gives to another row:** a `SERIALIZABLE` transaction that undid such an insert committed
  unchecked. Here the insert itself fails with `40001`.
- **`information_schema` and exported snapshots** were not charged at first.
- **Transactions on disk:** the review's findings are the engine's.

## Not bugs

These stay out as features or as speed: `LISTEN` and `NOTIFY`, the rest of `information_schema`, exported snapshots, `EXPLAIN VERBOSE`,
the functions of index properties and `…send`, temporary types, long keys, transactions and triggers on disk, the four rules for plans
over composite keys, reading ahead, dependence by column, and busy polling. So does waiting 75 ms and not 500 for storage after a
cancel, which ends more connections. The generator's new mix around an index and the fuzzer's long inputs found no bug here. The old
walk of parse trees took a `DELETE`'s `USING` for a join's, and nothing acted on that.

Its entries on error details and on pending logins retell mends that this code already had.

## Found there and not mended there

- The type of a foreign key's column cannot be changed while the key has deferred checks (`55006`).
  [We have mended that](bugs/Q14-M10-alter-table-tested-half-a-change.md).
- A loop without a checkpoint pays for its memory only when it ends, and stacks are not charged. Each is bounded. A result
  row was charged only after it had been written, which [we have mended](bugs/U15-result-row-is-charged-too-late.md).
- A row of 200 MB that is on its way to the client is finished before a cancel is answered.

## The two tests that failed in CI

CI kept only their names, so we built that commit and made them fail. Neither ever gave a wrong answer, in about twenty runs each.
Both failed only by giving no reply within the tests' 60 s.

**`isolation::a_schema_of_thousands_of_tables_is_dropped`** took 4 s of processor time alone. It failed when the server's suite ran
with 32 threads on four busy cores. The causes were in code that we have: quadratic work, and queueing for the kernel's lock on the
process's mappings. It failed here in the same way until [both were mended](bugs/U10-creating-tables-stalls.md), and in the next run of the
whole suite it took 4 s.

**`large::more_row_locks_than_fit_in_memory_all_hold`** took 5 s of processor time alone, and 35 s in that run of the suite. Its second session
tests 300,000 rows against another's locks on disk in one statement, and reads and checksums a block of a file for each. It also makes some 5,000
calls of `mprotect`, and runs beside the first test. It failed 16 times in 16 with sixteen copies on one core. So the likeliest cause is the same
deadline, which we cannot prove of CI's run. Locks on disk and this test stay out. The allocator that the tests now use removes those calls.
