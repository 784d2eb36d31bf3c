# Drawn LSNs and slots
By a model testing the fixes of N106, N118 and N132. It stopped at the first thing that a fix had broken.
The binary had drawn LSNs and lingering slots, but not the fixes of the upgrade from 0.2.0.

## Finds
**[W3500](../bugs/W3500-an-epochs-first-change-is-not-in-the-history.md): a stream cannot start at an epoch's first change.**
- Kind: promise (P219). Nothing is lost, but the refusal lasts, and its hint asks for a new copy.
- Needs: a captured commit in an epoch's first batch, and a consumer that names its `BEGIN` or first row.
- 3 of 3 runs. The control passed 2 of 2. 0.2.0 and the code before the fix pass.
- Cause: `check_start` in `replication/start.rs` looks only below the start, where `History::is_skipped` holds.

## What held
- 12 kills of the writer and a storage node, six with 0.2.0 and new writers in turn over mixed storage: 689 of 689 commits kept, and health returned each time.
  Replicas honoured `ledgerline.min_lsn` 12 of 12. `status` showed no lag, and no metric other than those of bytes, which were not looked at, leapt.
- 24 of 24 restores to an LSN or a time in those epochs, six of them by 0.2.0. `backups --verify`, twice.
- A PostgreSQL subscriber, over two failovers, and over a switchover and a reconnection. 81 of 81 starts at commits' ends.
- Debezium 3.3.2 was never refused, over restarts, kills and switchovers.
- The former scripts of N106 and N118, once each. N132 was only read.

## Changed tests
Read, and not run.

| Test | Verdict |
|---|---|
| `disks.rs`, `return_from_a_reused_epoch` | As strict. The empty volume keeps the repeated LSN, the used one the repeated epoch, and both keep the final checks. |
| `archive_damage.rs`, `until_mended` | The same deadline and assertions, but a little weaker: a gap that shows for 5 ms now passes. The cause of the old failure is still a guess. |
| `mirror.rs` | As strict: the length must still be exact. |
| `a_slots_bound_counts_the_descriptions_of_its_tables` | Stricter: no row has the long value, so only descriptions can make the count. |
| `a_stored_cast_of_a_whole_row_…` | Stricter: the same answer, and exactly one named problem in each relation. |
| `an_index_on_the_json_…` | A little weaker: `ledgerline_verify_step` is no longer compared. Assert that `problems` is empty after `until_sound`. |

## Leads
- Debezium restarts at its last row's position, which is W3500's trigger. It seems to escape because, once `txid_current()` has been called, each writer logs a batch as it opens. A commit that shares that batch would be refused.
- `Transaction::is_annulled` maps a position in the gap that descriptions leave to too early a batch. So 100 past an epoch's first commit is refused (3 of 3). No consumer is sent such a position.
- Not tried: lingering slots under a 0.2.0 writer or after a restore, N132 on disks with over 8 GB free, long idle times, and merges of layers under heavy load.
