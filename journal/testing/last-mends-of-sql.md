# The last mends of SQL

A model that wrote none of them tested the fixes of W2501, W2502, W2504, W2505, W2850, W2851, W2900 to W2902, W2904, W3200 to W3203, W2750, W3300, W3302 and S3.

## Finds, worst first
Each script failed in 2 runs of 2, and passed with its control. None needs a fault of a node. Their entries in `journal/bugs` have the causes.

| Id | Kind and promise | Needs | Control | 0.2.0 | Where |
|---|---|---|---|---|---|
| W3604 | Fields are stored swapped (24). **New with W2501's fix** | `DETACH CONCURRENTLY` of a reordered partition, and a stored cast | A plain `DETACH` | Wrong already, by I3 | `detach.rs`, `run` |
| W3600 | A row is passed over (24). **New with W2901's fix** | A volatile call, then an indexed `OR` whose earlier arm fails on that row | No call | Sound | `alternatives.rs`, `split` |
| W3601 | A dump loses a view, or its writes (24). **New with S3's fix** | A view with an alias, whose table changed | No alias | Sound | `write_view.rs`, `has_own_subquery` |
| W3603 | Duplicates (the changelog's rebuild) | An upgrade, and a mended value behind a view, an aggregate or a second function | `REINDEX` | Needs the upgrade | `outdated_indexes.rs`, `changed_words` |
| W2850 | A duplicate before the rebuild, which was known but had no script | A write straight after the upgrade | Waiting for `verify` | Needs the upgrade | `outdated_indexes.rs` |
| W3602 | A slot's change is lost (W3302's fix) | A loop that commits before it keeps its row, and then a failure | One more change | Has it too | `iterations.rs`, `finish_loop` |

## What held
- Of 320 generated queries with guards, `OR`s and joins, the 288 that PostgreSQL answers agree with it.
- 15 ways to use a type, a default or an aggregate that is changed meanwhile end in `40001`. Three transactions that change their own commit.
- Two more writes of an old snapshot after a label's rename get `40001`.
- Five ways to drop an index take its twin too, or are refused.
- Seven other histories of a detached partition keep its casts or are refused. Two natural views of 0.2.0 keep their answers.

In the tests' diffs that were read, cases were only added. Those of W2501, W2504, W2505, W2750 and W3300 were not read.
The code of W2504, W2505 and W2851 was read, but no new case was run for them.

## Leads
- A unique generated column on a mended function keeps 0.2.0's value, so the same input enters again. `verify` names it.
- A serializable count of `pg_enum` allows write skew with `ADD VALUE`. It was not compared with PostgreSQL.
- `WHERE pay(id) AND set_config(…) > ''` gets `0A000`, where 0.2.0 pays. W2902's entry admits that only for locks and `nextval`.
