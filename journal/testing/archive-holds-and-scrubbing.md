# Testing the archive's holds, pauses and scrubbing

A model that had not written these fixes read them, and tried its likeliest leads on real processes. It made no long run under load. Each find is mended, and has its cause in `journal/bugs`.

| Id | Find | Needs | Shows | Control | In 0.2.0 |
|---|---|---|---|---|---|
| W3001 | `status` is healthy while every restore stalls | A store that answers one base with errors | 2 of 2 | Wrong bytes, which are mended | It had no scrubber |
| W3000 | A subscription stops as a copy's does | A new authority, and later another address of etcd | 1 of 1; load spoilt a second run | The authority stays | No |
| W3002 | A restore stops all collection | Root restores from a folder, with a umask of 027 | 2 of 2 | A umask of 022 | No |
| W3004 | A small snapshot gets `72000` | An outage of the store | 2 of 2 before these fixes; after them, 0 of 2 and in the simulator | No outage | Undecided |
| W3003 | `status` is degraded just after `up` or `restore` | An archive | 3 of 3 | None | No, by reading |

## What held
- `overrule-archive` opened a volume with three database nodes in 3 of 3 recoveries, and each needed its own word.
- `pg_stat_subscription_stats` was right on a writer and a replica at three levels of isolation, and on both kinds of restore.

## The changed tests
They are as strict as before. `rollback.rs` keeps its steps, and plans with `little_held_bytes` keep their gaps. O106's fix narrows P337: `status --wait` now passes in one degraded state, in which nothing is backed up.

`a_damaged_base_of_an_idle_volume_is_shown_and_replaced` depended on chance. Upkeep may see the scrubber's note and write the base before the next round tells the leader of a gap.
The test still needs three gaps that show. It now passes over a turn that was mended within 6 s of its note.

## Leads
- `is_partly_set` asks whether any archive has every group, but the leader uses that of the most nodes. On a large fleet, a change of URL may still stop `status --wait`.
- Surveys that begin to fail leave the last one standing, and a damaged pack waits for its merge.
- In the simulator, a damaged run once took over 6 s from its note to a gap in the status.
- A run that the store withholds ends each pass of merges that meets it, as an outage does.
- Each new writer may give a late archive half of the room that is left. Small disks were not tried.
- Only read: N111, N127, B10, O106, W1205, W1207 to W1210, W1501, W1502 and W1603.
