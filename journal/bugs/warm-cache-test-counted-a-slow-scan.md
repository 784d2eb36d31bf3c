# The test of a new writer's cache counted reads from before the failover

## How it showed
On a very busy machine, `failover::rivals_end_with_one_writer_and_its_cache_is_warm` failed with "955 pages read,
and 625 to warm it".

## Cause
The test was wrong. It compared all that the new writer had read since its start with the least that any of
four replicas had read to scan `accounts` under payments. A page that arrives in the cache with changes newer
than the scan's snapshot has no undo, so the scan reads it a second time, as of the snapshot. The slower the scan,
the more such pages there are. With the first replica paused for 60 ms at a time, it read 953 to 1,111 pages and
the others 596; counted in three runs, the second reads were exactly the difference. The test failed if that
replica then won, although it had kept its cache. Commit 88c81b7 behaves in the same way.

## Fix
The test counts the reads of one scan after the failover, of a table that payments do not touch. Every replica
has cached that table, and has then followed a change to each of its pages. The new writer may read less than a
twentieth of it, where the old test allowed half. The database is unchanged.

## Test
The same test. The scan reads no page. With a takeover altered to drop the whole cache it reads 592, and with
one that drops every eighth page 74. Both fail, as the bound is 24.
