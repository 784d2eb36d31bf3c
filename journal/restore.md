# Restoring before the volume exists

**Decision.** In a restore, every storage node fetches its own segments from the archive before it listens, and the command records
the volume only when they are whole. An ordinary recovery then opens it. For a quick look there is a second form, one database node
that reads pages straight from the archive. [The archive itself](archive.md) has its own entry.

## The problem
A restore has to need only the archive, give exactly a prefix of the commits, use a whole fleet's disks at once, and survive being
killed. The protocol's rules assume that a voter without slices belongs to an empty group, or is behind others that answer too. A
half-filled fleet breaks that: three empty segments would outvote three full ones, and recovery would open a group without its pages.

## Options
Only the choice in bold was built, so the objections are reasoning and not measurements.

| Who writes the segments | Against |
|---|---|
| A writer reads the archive and logs each page | 4 TB go through one machine and every journal, and pages lose their LSNs. |
| The command writes each data folder offline, and `rebuild-metadata` follows | It must be run on every machine, with one layout agreed beforehand. |
| The volume opens at once, and segments fetch pages as they are asked for | It is the best for an operator. But a segment would then acknowledge and vote for what it does not hold, so P1 would rest on the object store, and reads, copies, folding and repair would each need a second path. |
| One copy is fetched, and repair makes five more | It saves five sixths of the requests. But the two steps run one after the other, and recovery would need a rule for a group with one copy. |
| **Each node fetches its own, and the volume is recorded last** | The archive is read six times, and each page is rebuilt six times. No commit is taken until the end. |

The read-only node makes up for the wait in the commonest case, which is a mistake in a few tables. It is a replica that is told
once that it is fresh for ever, so the engine needed no change but an error for a bad object.

A recorded volume with nodes still fetching was rejected for another reason too. The leader would take them for dead after 30 s, and
have their segments rebuilt from peers. The command waits for all of them, and settles for four whole copies of each group only when
nothing has moved for 30 s.

**The superuser's password** is in the archive only as a verifier, and the new cluster's tools need the password itself. Asking for
the old secrets folder would have broken "needs only the archive". So the restore's last step is one commit that gives that role the
new cluster's password. A node accepts the call only while the restore's plan is in the metadata store. The read-only node cannot
commit, so it checks that one login against its own folder.

## Measurements
These are single runs of a `quick` build on a 32-core machine with a load of 60 to 75 from other work, so the times are upper bounds. The
ledger is the aged one at a fifth of its size: 96 million rows, 400 groups, and an archive of 0.49 GB in 1,347 objects.

| From a folder, into nine nodes on one disk | |
|---|---|
| Written, for six copies with their parity | 3.28 GB |
| Until a commit would succeed, with 8 threads a node; with 16, and the archive in the kernel's cache | 9.3 s; 5.8 and 6.3 s |
| The first of those, beside the disk's own 1,245 MB/s | 352 MB/s, or 28% |
| CPU for each GB written; a node's peak memory | 13.5 s; 525 MB |
| `backups --verify`, which has one thread | 3.2 s |

**That is short of what the disk allows, and the processor is why.** Of its time, 19% compresses pages, 19% unpacks and packs them,
8% decompresses them, and 16% is the kernel clearing new memory. A node needs about 14 cores to fill a disk of 1 GB/s. Passing a base's
untouched images through would save at most the 19%, since the archive compresses whole blocks and storage single pages. It was not done.

| A read-only node, to a time | From a folder | From S3 behind a delay of 50 ms |
|---|---|---|
| Until it takes a query | 0.4 s, to the archive's end | 1.6 s |
| A first query for one row | 0.09 s | 0.24 s |
| Counting a million payments | Not measured | 8 s |

Opening lists each group twice, in the command and in the node, 64 at a time, and bisects the clock page. None of it grows with the
volume's bytes, but it was not measured on a larger one.

## 4 TB, by arithmetic
A copy of this ledger takes 0.55 GB for about 2 GB of pages, so 4 TB would be 1.1 TB a copy, and 6.6 TB and 25 core-hours in all. A
thread has one request of 2 MB under way. At 50 ms and 90 MB/s for a request, and 27 ms to process it, that is 20 MB/s, and 320 MB/s for a
node's 16 threads. So S3's latency binds before the disk does, on any node with more than four cores.

| Storage nodes | Each fetches | Time |
|---|---|---|
| 12 | 550 GB | 29 minutes |
| 30 | 220 GB | 12 minutes |
| 138 | 17 or 18 segments of 2.75 GB, one to a thread | 5 minutes |

Just before a group's next base, its log is as large as the last one, which doubles these. Pages that do not compress would multiply
them by 3.6. The fleet of 138 asks the store for 44 GB/s, which no measurement here shows that it gives.

## Checks
Three runs of the audit with `--restores 24` (seeds 2 to 4) went through 27 kinds of fault, with power cuts, lost zones, old disks and an
emptied etcd among them. All 72 restores, of which 18 made whole clusters, held what clients had been told. Nothing was run against Amazon's
own S3, or over HTTPS: the tests' server is Versity's gateway on loopback. A later [outside check](outside-checks.md#the-outside-check-repeated-with-backups)
restored onto separate machines.

## What went wrong
- **The read-only node never opened,** because it did not listen for status calls, and the command waited for its answer.
- **S3's error for a wrong signature repeats the request,** which would have put a session token in the logs. Only the code is kept now.
- **The first simulated restore could not fail.** With one whole copy demanded in place of four, it still passed, because every node
  had finished before the volume opened. Now some nodes cannot reach the store, and answer recovery first. With two copies demanded,
  it finds a group opened without its pages.
