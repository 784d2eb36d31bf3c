# One gate for upgrades

**Decision.** The first writer of a new release raises the catalog's version, and older releases refuse the volume from then on. It then runs numbered migrations, which the
catalog's header counts. Each index records the version of the functions that built it. For this one upgrade the database nodes restart together, and storage still rolls.

## The problem
Release 0.2.0 had to be able to read, and even write, an upgraded volume. So new facts were hidden in a table's options and in slots' names, and nothing said which release had filled an index.
Each new writer guessed that by searching functions' source for words, and kept a record that held for one epoch. The comment `/* no json here */` in an unrelated function turned an index off.
W6200, W7200 and W7203 were wrong answers that this design could not close: one tree cannot hold what two releases compute.

## The options
None was timed. They differ in what they get wrong.

| Option | Outcome |
|---|---|
| Raise the version only once every node is new, and let database nodes roll in any order | Not built. Until then a new writer would have to refuse writes to every table with an outdated index, store the hidden facts in their old form, and refuse each new catalog field. That is three special cases, and one more for each later feature. |
| Raise it with the first new writer | **Chosen.** Every write of the header has the new version, so a new field needs no guard. Replicas first and the writer last still costs only a switchover. A failover in between leaves old nodes that refuse, and commits stop if one of them takes over. |
| Move the hidden facts in a migration's commits | Not built. A replica before the migration, and a read-only restore of an old moment, must read the old form anyway. Moving them as they are read is the only code that is needed. |
| Trust the earlier build's record of checked indexes | Rejected. W7203 is that record being wrong. The price is that such volumes have those indexes compared once more. |
| Check every index that has an expression | Rejected. A unique index on `lower(email)` would hold up its table's writes for nothing. An index is outdated only if its own expression names a user's function, domain or row type, a whole row, or a changed built-in. |
| Set an index's version in each kind of DDL | Rejected for one rule in `Catalog::put`: a tree that the stored table lacks was filled by this release. A template's copy does not pass there, and rightly keeps its version. |

Messages have their own gate, `Wire::is_cluster_upgraded`, since storage nodes never read the catalog. It opens when every node reports the new version and the migrations have finished (W8050), and at once for a new or restored volume.
The metadata, disk and archive versions did not rise, as no old bytes change their meaning.

## What it costs
- Any old index on a user's function is compared with its table, where the search of words let some off. If the writer cannot compute a unique one, its table takes only `DELETE` until `REINDEX`.
- Subscriptions of 0.2.0 wait for `ENABLE` (W6201), and a view over a subquery from its dumps is read-only (S3).
- Nothing keeps a new storage node out of a running cluster of 0.1.0 any more (O101).

A takeover of a migrated volume now reads one number. Before, it went through every database's definitions.

## What was run
The machine was crowded, so there are no timings. `checks/upgrade/from_release.py` moved a loaded cluster from each old build, and then started the old build on the result, which refused it.

| From | Transfers | Outcome |
|---|---|---|
| 0.2.0 (9a1d0d8e) | 13,513 | Passed |
| 24123688 | 12,007 | Passed, at the second run; see below |

The generated test in `crates/server/tests/server/migrations.rs` passed its 10 seeds and 70 more. With the wait for outdated indexes taken out, its first seed fails.

## Wrong guesses
- The first run from 24123688 failed on one read with `55000`. The old writer serves for a moment between its switchover and its end, and by then refuses the volume. That is the design, so the check now allows that one error during that one step.
- The generated test first expected a search of a partitioned table to use an index that only its partition has. It did not.
- It then met a migration under way in only 5 of 60 rounds, since it locked one table, and too late. Locking most tables at the takeover made that 14 of 50.

## Gates name a version
`is_cluster_upgraded` compared the version in force with the newest. Raising that to 13 would have turned five features of version 12 off for the length of every rolling upgrade, among them the spacing of commits, without which a consumer skips some.

| Option | Outcome |
|---|---|
| Keep the five gates, as `is_at_least(12)` | Rejected. They serve only a cluster that is mixed with 0.2.0, and that code had caused W11800 and W11810. |
| Raise the oldest version to 12, and delete them | **Chosen.** A node then starts at 12 before it has read anything, so no lost key can turn them off. An upgrade from 0.2.0 needs a stop. |

New gates say `is_at_least(13)`, and the catalog's says `has_migration(1)`, where it meant "any". Two cases of the simulator that started a node below version 12 went with the gates.
