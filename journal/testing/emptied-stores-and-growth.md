# The mends of emptied stores, growth and SQL

A model tried to break these mends on real processes, and read the tests that changed with them. It found no loss.

## Finds
| Id | Kind | What | Brought by a mend |
|---|---|---|---|
| W5200 | wrong | A bound body gives a starred subquery no name. | W4800's undid a part of W3204's |
| W5202 | promise | With the store down, a commit that fits in free pages gets 53000. | Yes, U59's |
| W5203 | hang | Large commits together still outrun their groups. | No: 2 of 4 runs of earlier builds hung too |
| W5201 | hang | A writer with three copies and a rival leaves a store that all refuse. | No: it stayed empty before |

## What held
- Five splits with an emptied store, on 6, 9 and 12 nodes. Neither side committed. Three ended with every acknowledged row, one after an epoch was claimed twice. Two met W5201, so their rows were not read.
- W3801's script passes. A load of 30 MB grows the volume, also without a zone.
- Of 102 queries, views and functions with starred subqueries, 85 gave PostgreSQL's answer, 15 got 0A000 and 2 met W5200.
- Of 4,000 words with marks and hyphens, 3,994 gave PostgreSQL's lexemes. The others end in a hyphen, digits and a mark.
- Three frozen clients that had written or locked were ended. In six deadlocks the index statement was the victim, and the table verified.

## Changed tests
They were read, and not run.

| Test | Verdict |
|---|---|
| `snapshots_outlive_many_times_the_limit…` | Looser: 6 of 200 released points may stay readable, where its one could not. It looks at more points. |
| `what_the_last_release_left_in_a_mount_point…` | Looser: the leftovers must now be behind a recorded progress. The old case had no such record, and is gone. |
| `a_volume_without_headroom_refuses_writes…` | Looser: 8 s for 5, and the last page is written before the store turns old. |
| `a_client_in_a_hurry…` (W577) | Looser than the expected failure: 120 s for ten tries. |
| `a_rolling_restart_that_turns_backups_on…` | Demands less of the product: HEALTHY, not DEGRADED, while nothing is backed up. |
| `a_writer_whose_record_does_not_fit…` | Its replacement is as exact, but `halt_on_misfit` has lost that test. |
| `standbys_give_their_room_up_to_one_write…` | Looser: the write that must fit is 5 MB, not 10. It also checks a hopeless one. |
| `until_memory_used` | Allows 60 s to give memory back. A leak still fails. |
| `allowances.rs`, `long_history.rs` | As strict, but seeds that keep two cuts now reach a forgotten cut less often. |
| `spare_nodes` | As strict, but its scenarios do not run the default `tie_grace`. |
| `archive_damage.rs`, `drifting-clocks`, `statistics.rs`, `newer_labels.txt`, `partition_trees.txt`, `earlier_rows.rs`, those of W64 and N117 | As strict or stricter. |
| `certificates.rs`, `slot_readers.rs`, `generated.rs`, `generations.rs` | As exact, for behaviour that changed on purpose. |
| D103's script, `is_far_beyond` | No assertion changed. |

## New tests on a loaded machine
None asserts on a short time. These could fail by chance:
- `a_drop_that_a_failover_took_back…`: its first wait has no way out if the drop gives up, after 5 s, before its lock is seen.
- `a_silent_node_is_removed_only_once…`: `is_held` takes a connection that times out for a stopped node, so `remove` would end early.
- The three of `change_indexes_under_writes`, and `indexes_of_each_kind_are_sound…`, which has no seed: they race freely and allow no error, though a rebuild's swap can give 40P01. Their writers share no key, so no failing order is known.

## Leads
- `Leader::wanted_capacity` never falls, so a cancelled commit may still grow the volume.
- Commits from disk seem not to call `await_groups`.
- A frozen client that has only read may still outlast DDL that has a `lock_timeout`.
- The way back's count of a sequence's values over partitions was only read.
