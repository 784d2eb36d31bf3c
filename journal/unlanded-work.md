# The bugs in the work that did not land

**Since then most of that work has been merged.** [The index](README.md#designs-that-are-not-in-the-product) lists what was left out.

**Decision.** Commit `75bfca7` holds a large body of work on backups, application features and speed, which failed CI.
It is kept in history as the second parent of a merge that took none of its tree. We brought over each of its fixes that
applies here, with its test, and nothing else. This entry covers the engine, storage, the protocol, the metadata store
and the tools. [The other half](unlanded-work-sql.md) covers SQL and the server.

**Method.** We read that work's changelog, its journal, its new and changed tests, and its changes to the files that
existed before it. Its wholly new files were read only where a fix led into them.

## Bugs that we had, and that are now mended
Each test was seen to fail without its fix.

| Bug | Entry |
|---|---|
| A version from a lost metadata store matched in its replacement, so a paused writer could overwrite its successor's epoch. | [U50](bugs/U50-version-of-a-lost-store.md) |
| A writer that read its replies slowly was buried by its own heartbeats, and never served. | [N6](bugs/N6-writer-buried-by-its-heartbeats.md) |
| A volume that could not grow without the metadata store stopped every commit. | [U59](bugs/U59-volume-that-cannot-grow.md) |
| A handover went to the dead process of a replica that had just restarted. | [U51](bugs/U51-handover-to-a-dead-process.md) |
| `switchover` tried each step once. | [U52](bugs/U52-switchover-tried-once.md) |
| Logins were refused while a lease was late. | [U54](bugs/U54-login-during-a-late-lease.md) |
| A read on a writer that was cut off was told that it had been canceled. | [U65](bugs/U65-held-read-told-of-a-cancel.md) |
| Commands panicked on a closed pipe. | [U53](bugs/U53-closed-pipe.md) |
| `rebuild-metadata` gave up on a store that was slow to answer. | [U57](bugs/U57-rebuild-beside-a-slow-store.md) |
| `status --etcd` called a running cluster stopped. That work left it saying "no writer", which is mended too. | [U55](bugs/U55-status-without-etcd.md) |
| `status` hid why a replica could not find the writer. | [U56](bugs/U56-replica-without-the-store.md) |
| No alert fired while inserts were refused for lack of room. | [U58](bugs/U58-no-alert-while-inserts-are-refused.md) |
| `bench` waited for ever on a silent node. That work's keep-alives covered only a machine that had vanished. | [N8](bugs/N8-bench-waits-on-a-silent-node.md) |

## The tests that failed in CI
`a_restore_that_is_killed_goes_on_to_the_batch_that_it_began_with` failed for a bug that we had too. At `75bfca7`, on a busy
machine, it failed 3 times in 29. The test kills `restore` as soon as the cluster's file exists, which is just when the
command starts the metadata node. In each failure it had been killed after starting that node and before recording its
process id. The node kept its port, so the next `restore` was refused, and the test waited in vain. CI kept only the test's name, so
we cannot prove that its failure was this one, but we saw no other kind. `up` and `start` had the same gap, which is
[now closed](bugs/U60-node-that-no-command-could-find.md).

The two other tests that failed are the server's, and [the other half](unlanded-work-sql.md) explains them.

## Bugs that we had, whose fixes were not taken
| Bug | Why not |
|---|---|
| During a failover, `status` counted sound copies as lost. | It was [mended afresh](bugs/D5-status-believes-the-writer-too-soon.md), together with the other untruths of `status`. |
| A large transaction whose values lie outside their leaves, or a new table's very long value, stalls other commits while the applier works through it. | The fix there rests on spilling transactions to disk, and on building their trees' parents aside. Both are features, of over 2,000 lines. It remains: beside two values of 192 MB in a new table, a small commit waited 4 s. |
| `status` can foretell too short a wait after the loss of a zone and a node: 6 s for one of 14.9 s, when the links were the limit and not the disks. | The fix is hourly trial copies, which rest on a new way of copying. The figure is an estimate, from the disks' speed until a node has made a real copy. It remains: with links of 100 Mbit/s it foretold 4 s, and commits waited 18. |

## Bugs that it found and did not mend
| Bug | What became of it |
|---|---|
| If all of a writer's connections break at once, and it then stalls for over 200 ms, a replica takes over needlessly. A replica takes a broken link for a closed port. | It remains: a stall of 0.7 s deposes the writer only if its connections are reset too. That costs a pause and no commit. The simulator cannot show it, since its links break only with their port. |
| With 1,000 storage nodes on 75 cores, a new writer carries a quarter of the load for its first three or four seconds. | It remains. It is slowness, whose cause was not shown. |
| In three runs on separate machines, some clients' look-ups fell seconds behind. | It is unexplained. In one, half of the connections were to a replica that was cut off, which [N8](bugs/N8-bench-waits-on-a-silent-node.md) would explain. |
| Given only `--etcd` while that is down, `status --json` has `"writable": false`. | It remains, as the field cannot say "unknown". The headline and the problem now say so. |

## Bugs only in code that stays out
| Where | Bugs |
|---|---|
| The archive | A writer's wrong clock expired it. An absent store stopped writes. `status` called an emptied archive restorable. A clone lacked the last commits. Parts queued behind bases. A store that refused listings showed no lag. A damaged run hid earlier times. The lag began again with each writer. S3's errors could put a token in the log. Four more were found by the simulator's seeds with an archive. `status` misnames the cause when S3 hangs, which was never mended. |
| Spilled transactions | Other commits waited while one was linked. Its temporary files could fill the disk. |
| Probes, key filters and splitting ahead | Windows of late keys did not widen, and leaves with filters were packed and unpacked needlessly. |
| The testbed | A panic in a proxy passed unnoticed. Our audit runs in a process that any panic ends. |

## Speed or features, and not bugs
- Its changelog lists these as fixes, but none gave a wrong answer, an error or a hang. An index's leaves all split at the same time. Commits waited for pages that had
  been evicted after their statements read them. Some connections were always woken first. Replicas that were short of
  processor were each fed by the writer. A returning zone's handshakes could add 10 to 40 ms to a commit in the simulator.
- Pauses that double, with jitter, on some ten more loops that send again. None had been seen to cause an outage.
- Relays that answer sooner, three relays a lane, fewer heartbeats, copies from several sources, the merge policy, freeing files in
  steps, reading ahead, and waiting only for the columns that a reply shows.
- Backups and restores, the testbed, containers, HAProxy, and all renaming.

Two entries in its journal look new and are not. A machine's new disk being seated beside its old one, and the rebuild that was
refused during a repair, had both been mended before `88c81b7`.
