# Doubted indexes and shown sequences

A model tested the fixes of W1208, W6500 to W6505 and W6800 to W6803 on real processes.

## Finds
All are wrong answers. W7201, W7202 and W7203 came with those fixes.

- [W7200](../bugs/W7200-an-index-whose-rebuild-fails-admits-duplicates.md): an index whose rebuild fails admits duplicates.
- [W7201](../bugs/W7201-the-owners-time-zone-spoils-a-sound-index.md): the owner's time zone spoils a sound index.
- [W7203](../bugs/W7203-a-volume-that-went-back-to-0-2-0-keeps-outdated-indexes.md): a volume that went back to 0.2.0 keeps outdated indexes.
- [W7204](../bugs/W7204-a-replicas-dump-restarts-a-sequence-that-no-table-owns.md): a replica's dump restarts a sequence that no table owns.
- [W7202](../bugs/W7202-a-snapshot-does-not-see-its-own-setval.md): a snapshot does not see its own `setval`.

## What held
- 8,000 requests on three tables with foreign keys, just after an upgrade whose first writer was killed: no duplicate, no missed row, and no wait above 0.7 s.
- A whole and a read-only restore of an archive of 0.2.0 found the row of an outdated index.
- A read-only restore of three databases with temporary objects: every catalog view, `pg_dump` and `verify`.
- 141 views, materialized views and bound bodies with starred subqueries or collated grouping sets kept their answers through dumps and renames. Six changed in the upgrade, to PostgreSQL's answers.
- 19 routines that wait while an enum's labels change stored the right label at `READ COMMITTED`. At `REPEATABLE READ` 18 got `40001`, as before the fixes. With only a label and a table added, all 38 runs matched PostgreSQL.

## Leads
- A full disk during the upgrade's rebuild would clear an outdated index after eight tries, as in W7200.
- A sequence with `CYCLE` is shown at 14 beside ids up to 100, as its logged position has wrapped.
- A read-only restore's dump has a permanent table's trigger on a temporary function. It was not restored.
- The fix of W6803 was only read.
