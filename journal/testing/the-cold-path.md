# Testing the cold path

A model that had not written them tested [the changes for random keys](../the-cold-ledger.md) at 4784cf1e, on real processes.

**No find.** No wrong answer, lost row or crash, and no ERROR in any node's log.

## What held
Each of 160 or 600 clients owns its keys and has an exact model of three tables: random, (account, random) and rising primary keys, each with a unique text or uuid, and values of 0 to 9,000 bytes.
Every answer is compared. A request in doubt must leave the old row or the new one. All clients also race for the keys of a fourth table.
The cache had 2 to 4 MB, and the ledgers 32 to 186 MB. In all there were 4.6 million calls, of which some 850,000 were inserts that had to be refused. Where it was read, 70 to 97% of calls were grouped.
Each row below ended with a comparison of every row on every database node, and a clean `verify`. The checker reports BROKEN when rows are deleted behind its back.

| Run | Calls | Faults |
|---|---|---|
| Rolling upgrade from 0.3.0 under load | 1.4 M | Three switchovers from old to new, each followed by a kill that failed over to old; kills and pauses of storage while mixed, and afterwards |
| Stopped upgrade of a 0.3.0 ledger aged by 167,000 calls, followed by a new standby | 0.39 M | Kills of the writer, and of the writer with all storage |
| That standby after `promote --planned`; the old region rejoined and was equal | 0.20 M | The same, and a switchover |
| A clone of that ledger | 0.18 M | The same |
| Spilled commits (`--spill-bytes 200000`), mass updates and deletes, REINDEX, VACUUM FULL | 0.42 M | Kills, pauses and switchovers |
| 600 clients, narrow rows, keys of up to 1.2 kB, eight rising ranges; saved filters and a draft were on disk | 0.52 M | The same |
| A second rolling upgrade with spills and DDL; 7,140 range scans both ways, within snapshots, on old and new nodes | 1.5 M | The last old node paused for 25 s and then made the writer; then kills of everything |

0.3.0 restores the archive of an upgraded ledger, but then refuses every login (catalog format 11), so it never meets a short summary. Its `restore` kept waiting, and advised a switchover instead of giving that reason.

## Not tested
- W14900's own trigger, a recovery that loses commits, was only read. No bug's script was rerun.
- A plain `restore` by the new build (only `--follow`), cuts of the network, and loss of power.

## Leads
- Once, `verify` (new command, new replica, 0.3.0 writer, load and DDL, a 2 MB cache) had not ended after about 90 s, when the script's timeout killed it. Five more in that state took 12 to 31 s, and an idle one takes 1 to 2 s.
  The manual's slow look-ups beyond the cache may explain it. That was not shown.

Its scripts are in the history, under `checks/cold-model`.
