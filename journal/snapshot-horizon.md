# The writer ends snapshots that hold back too much log

**Decision.** A snapshot stops holding storage's floor once `snapshot_log_mb` of log has followed it. An idle READ
COMMITTED transaction lets go of its view within two seconds.

A snapshot now holds [versions of pages](pinned-versions.md), and log alone ends one only while a disk is full.

**Problem.** After `BEGIN; SELECT …` on a replica, a 3 MB table under updates grew from 76 MB a copy to
552 MB in 468 MB of log, and `status` stayed healthy. The transaction kept the view of its last statement.

**The idle transaction.** Dropping the view after each statement would add work to every `BEGIN … COMMIT`,
since its reads would have to be settled each time. The server already wakes long statements once a second,
to look for lost clients. It now wakes old transactions too, and they move to the newest view.

**Other snapshots.** These were decided by argument; nothing was measured.

1. *An age limit*, as PostgreSQL's `old_snapshot_threshold`. Age is not the cost: on a quiet volume it ends
   harmless dumps, and on a busy one it comes too late.
2. *Each node counts the log behind its own snapshots.* A replica that skips ahead does not know how much
   it skipped.
3. *The writer counts, and raises the floor past them.* It alone knows all the log and sets the floor.
   Storage already refuses a read below the floor, for replicas that lost their lease, so safety needs no
   new argument.

The third was chosen. The writer also tells replicas its horizon, so that an ended snapshot whose session
lives on drops out of their floor. Otherwise the floor would trail by the whole limit for good.

The limit is a setting and not a share of free space, which storage nodes do not report to the writer. A
disk that is full lowers it to 256 MB. Replicas count too, so a new writer does not start from zero ([N11](bugs/N11-new-writer-forgot-what-a-snapshot-holds.md)).

The log that fills a new table or index is left out of the count ([own-log.md](own-log.md)).
