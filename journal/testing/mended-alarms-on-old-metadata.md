# The mends of false alarms on old metadata (W504, O114, N152)

| Id | What goes wrong | In 0.2.0 | State |
|---|---|---|---|
| W1600 | `restore` on a cluster with commits gave words for which the guide said to empty the folders. | Yes | Mended |
| W1603 | A real loss is shown as old metadata, if its only witness dies within its half second of asking the voters. Its disk is kept. | No | **Open** |
| W1602 | `status` doubted a certain loss, and wrongly promised that no disk would be erased. | No | Mended |
| W1601 | Acknowledged nodes went on waiting when the right store was back. | Yes | Mended |

W1603 showed in four runs of four. `Quarantine::record` writes the objection before the report, and `status` cannot tell that from a refusal. By reading, starting the node again ends it.

## What held
W504's fork was made from copies of a site, and not by a claimant's late write. An acknowledgment erased nothing, and every row came back with the store. Disks with a commit of the fork reported it.
After metadata from two steps of a restore, a rebuild had every row. A copy from before any node started is called lost, and not old. A tear's warning outlasted two rebuilds.
The outside check's twelve scenarios passed. On the mended program, with another seed, eleven did, and `old-metadata-three` met the known W211.

## The changed tests
| Test | Verdict |
|---|---|
| `each_disk_gets_its_verdict` | Stricter. The old row demanded O114. |
| `a_store_that_is_down_frozen_or_slow_…`, `an_absent_store_delays_no_commit_…` | **Weaker.** An operator now gives `overrule-archive`, which is the cost of N125's fix. The first gives it after a mere failover too, where it should not be needed. |
| `loads_count_against_snapshots_while_a_disk_is_full` | As exact, for a changed rule. |
| `boot` in `restore.rs` | It lets a refusal pass. `advance` fails on one only until the volume is recorded, so this is slightly weaker. |
| The others | As strict, or stricter. |

## Leads
`rebuild-metadata` refuses disks on both sides of a fork, and the runbook has no row for that. Once a disputed loss is acknowledged, `status` no longer says why its node is down.
