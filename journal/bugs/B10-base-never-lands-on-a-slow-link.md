# B10: on a link of 6 Mbit/s a base never lands, so the volume never has a backup

Found by a model testing backups.

## How it showed
**Promise:** docs/runbook.md, ArchiveGap: "Storage writes those by itself". `archive/src/objects.rs`: "a slow store is still served". **Needs:** an ordinary fault (under about 0.8 MB/s for one upload).
**Shows:** a volume of 27 MB is given an S3 archive over 750 kB/s. After 150 s, 107 MB have been sent, there is no base, and `status` still says "not restorable until it has new bases". 2 of 2. **Control:** at 1,000 kB/s the base lands, though only at the third attempt, after 106 s and 100 MB.

## Cause
`s3()` (`host/src/real/objects.rs`) keeps `object_store`'s default limit of 30 s for a whole request, so the doubling limits of `Objects::retry` never get past it, and a piece has 24 MB. Large merges, and a restore's many reads side by side, meet the same limit.

## Fix
None yet.

## Test
`checks/known-bugs/B10-base-never-lands-on-a-slow-link.py`, which is expected to fail.
