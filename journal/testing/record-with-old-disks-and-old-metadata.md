# The record, with old disks, old metadata and power cuts

Commit 0c3ad7ac, by a model testing the record. No recorded run lost a commit or gave a wrong read. One probe lost an archived commit.

## Finds
| Id | Kind | Needs | Showed | Control, which passed once | 0.2.0 |
|---|---|---|---|---|---|
| [W3802](../bugs/W3802-the-veto-does-not-ask-nodes-that-start-late.md) | Loss: the volume opens without an archived commit (P203) | Old folders, a rebuild, and four machines that start first without the archive's mount | 2 of 2, and once with five. Not with three | Machines with the mount start first | Fails too |
| [W3801](../bugs/W3801-an-emptied-store-and-stopped-nodes-wait-for-each-other.md) | Hang: the runbook's steps never end a stall (P343, P50) | An emptied store while three storage nodes are down | 2 of 2. A rebuild ended it | Two are down | Not run |
| [W3800](../bugs/W3800-a-slots-consumer-stays-on-a-former-writer.md) | Promise: a slot's consumer gets `0A000` for good (P177, P219) | A switchover | 25 of 25 calls in one run, and once in the record | The poll begins with a write | Not run |

## What held
**`checks/record`,** once for 200 s on nine storage nodes, passed. It drew 32 faults from those of disks and power, old disks, rebuilds, mazes and changes of writer.
It had 37,914 confirmed requests, 16,028 reads, 31,395 streamed transactions and four restores.

**A new recorder and checker,** which are not in the repository, ran 17 clusters of six or nine storage nodes with the embedded store. The checker was not tried on falsified records.
Each of 74 rounds piled up to 14 steps on one another, and a scripted operator then followed the runbook. Old disks were snapshots of whole devices, up to three in a round.

- **Faults:** disks were put back 61 times, the metadata 37 times, and both together 47 times. There were 33 total and 53 partial power cuts, 22 emptied disks, 5 emptied stores, 55 cuts, and 94 kills, stops, pauses and switchovers.
- **The operator** rebuilt the metadata 25 times, emptied an old store 5 times, and vouched for intact disks 6 times. Every round ended healthy.
- **Requests:** all 34,361 confirmed transactions were there, and none of 244 refused ones. 65 had no outcome. No id or sequence value came twice, and tables that they created agreed with their rows.
- **Reads:** 7,884 on all nodes were whole, fresh and never undone. 90,296 answers of `txid_status` were true.
- **Streams and backups:** polled slots gave exactly the 34,418 commits. 85 restores were right, with no gap and no new timeline.
- No node panicked or reported a loss, and no sound disk was set aside. The one failure was W3800's `0A000`, which later runs allowed.

**Probes.** With every mount in place, the veto held after 5 of 5 rebuilds from old folders. An archive's folder was twice put back under load, and all eight restores of its end were whole. A gap was shown when the copy was from before a switchover.

| Promises | Verdict |
|---|---|
| P203; P343, P50; P177, P219 | Broken, as above |
| Those that `check.py` names, and P1, P3, P6, P15, P17, P22, P46, P51, P76, P77, P80, P83, P85, P106, P107, P116, P191, P198, P218 | Held, as far as clients and `status` show |
| The rest | Not judged. They need speed, scale, other drivers, S3, imports, upgrades, or checks of SQL and security |

## Leads
- Old snapshots of a real etcd, or of one member, were not in the record. Nor were sectors torn by a power cut, or reads that hang.
- By W3802's cause, metadata from before the archive was turned on should do as well as a rebuild.
- By reading, a writer that puts an emptied store back leaves out the archive's timeline. That would open W2509 without a rebuild.
- OldMetadata's step 3 should lead into W3801, if three storage nodes have refused to start.
