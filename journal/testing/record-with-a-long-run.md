# The record, with a long run, changes of voters and old etcd

Commit 6d2c737b, by a model testing the record. No commit was lost, and no read was wrong. 0.2.0 was not run.

## Finds
[W5900](../bugs/W5900-an-archiving-node-outgrows-its-memory.md), a promise: a node that archives took 1.1 GB more than the others, where the documents say 0.6, and was still growing.

## The long run (N170)
**Storage nodes that do not archive nearly level off. One of the two that archive did not, within 36 minutes.**

One run had nine storage nodes, 400 groups, one etcd member, an archive with a retention of ten minutes, and a `pgoutput` consumer. It offered 1,300 payments and 1,300 look-ups a second.
Caches and journals had 16 MB, so that they filled early. No node restarted in these 36 minutes, and all 145 samples of `status` were free of problems. Memory is resident MB.

| Minute | Archiver `a3` | Archiver `a2` | The other seven | Writer | A replica | Layers a segment | Layers, MB | Most open files |
|---|---|---|---|---|---|---|---|---|
| 1 | 229 | 169 | 118 to 155 | 264 | 155 | 5.4 | 82 | 134 |
| 6 | 422 | 374 | 189 to 206 | 292 | 168 | 10.2 | 364 | 335 |
| 12 | 626 | 515 | 202 to 244 | 309 | 168 | 14.0 | 601 | 481 |
| 18 | 840 | 660 | 217 to 261 | 330 | 168 | 8.5 | 697 | 483 |
| 24 | 999 | 744 | 219 to 267 | 331 | 188 | 10.4 | 885 | 560 |
| 30 | 1,180 | 877 | 219 to 267 | 328 | 189 | 9.0 | 1,222 | 562 |
| 36 | 1,404 | 883 | 244 to 273 | 329 | 189 | 12.1 | 1,533 | 816 |

The seven gained about 1 MB a minute each after minute 18. Layers rose to 15 a segment, as in [the earlier run](../fourteen-minutes.md), and merges then kept them between 6 and 14.
So N170's layers are bounded here, and most of the growth of memory is W5900. This is a 46th of the main job's rate, with small caches, so it does not settle N170 at full size.

It says nothing of speed. The machine's load was mostly 100 to 190 on 32 cores. Payments fell up to 148 s behind their schedule, and had caught up by minute 28.

The writer, a zone and a node were then killed twice under the same load, and the volume was writable 45 s later each time. All 3,003,604 acknowledged payments were in the ledger.
The stream and a restore had the same count and sums. `verify` and `backups --verify` were clean.

## What held in the record
Five runs had 19 minutes of load and 134 rounds of faults, on 9, 12 and 27 storage nodes. Four had three etcd members. All had an archive, a consumer and a subscription.

- **Requests:** 103,343 confirmed, 25,940 refused and 2,817 with no outcome. 63,709 reads, 25,390 answers against exact models, 84,878 streamed transactions and 20 restores.
- **Definitions, which are new:** 7,220 changes of 17 kinds, such as functions, labels, sequences, roles, databases and slots, and 20,193 reads of them on every node.
- **New faults:** a zone, a node and the writer lost with their disks, and then the next writer (8 rounds). Overlapping faults (10), flapping nodes (6), drains (5), `declare-lost` (4), and etcd put back (4) or emptied (1). A fault that needs health is left out of its round if that does not come.
- In the fourth run the volume grew from 4 groups to over 50, under faults.
- **The second run printed FAIL, for a mistake of the recorder's.** Its client of DDL dropped indexes that the new client was building. The record has that `DROP` for each of the 13 unexpected answers, and the 11 errors were `42704` for such indexes. The client is mended, and the other runs passed.

| Promises | Verdict |
|---|---|
| P216 and P327, for an archiver's memory | Broken: W5900 |
| Those that `rules/findings.py` covers, such as P1-P4, P6, P12, P13, P15, P22-P25, P83-P88, P98-P100, P103, P104, P106, P107, P110-P112, P116-P119, P121, P218-P220, P228 | Held |
| P17, P43, P46, P50, P57, P62, P67, P69, P73, P76, P77, P80, P141, P152, P187, P191, P192, P198, P200 | Held, as far as clients and `status` show |
| The rest | Not judged. They need speed, scale, other drivers, S3, imports, upgrades, or checks of SQL and security |

## To repeat it
In `checks/record`, as root, with `python` for `target/python/bin/python`:

    python soak.py --binary PROGRAM --out RUN --port 23800

Follow each of these with `python check.py RUN`:

    R="python record.py --binary PROGRAM --out RUN"
    $R --seed 5901 --seconds 240 --stores 9 --etcd --faults plain,etcd,zone-and-node,zone-and-node,zone-and-node
    $R --seed 5902 --seconds 240 --stores 9 --etcd --definitions 2 --owners 2 --faults seats,zone-for-good,empty-etcd,old-etcd,switchover,switchover
    $R --seed 5903 --seconds 240 --stores 12 --definitions 2 --owners 2 --disk-mb 3000 --persist --set fan_out=relays --set standbys=always \
       --faults seats,disks,power-in-repair,archive-full,archive-hung,group-away,rebuild,old-disk,damage
    $R --seed 5904 --seconds 240 --stores 9 --etcd --last-resort --definitions 2 --owners 3 --keys 4000 --set groups=4 --set stripe_groups=4 \
       --set group_mb=2 --set archive_retention=90s --set cache_mb=2 --faults plain,seats,empty-etcd,old-etcd
    $R --seed 5905 --seconds 200 --stores 27 --etcd --definitions 1 --owners 2 --set groups=40 --set journal_mb=8 \
       --faults seats,zone-for-good,zone,thin-commit,maze,old-disk,empty-disk,reboot-all,old-etcd,cut-writer,pause-writer

## Leads
- Where W5900 ends: run `soak.py --minutes 90`, and with the default caches. At 50 updates a second an archiver was 170 MB above the others after 400 s, so light loads may get there too.
- A plain `DROP INDEX` of an index that is being built `CONCURRENTLY` goes ahead, and the build gets `42704`. It was not compared with PostgreSQL.
- Not tried: one old etcd member, a writer lost while etcd is old, torn sectors, reads that hang, and definitions in restores.
- The known bugs that need a machine's memory, a clone, an unmounted disk or an earlier release were not provoked.
