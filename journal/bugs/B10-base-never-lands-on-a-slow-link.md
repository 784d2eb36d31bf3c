# B10: on a link of 6 Mbit/s a base never lands, so the volume never has a backup

Found by a model testing backups.

## How it showed
**Promise:** docs/runbook.md, ArchiveGap: "Storage writes those by itself". `archive/src/objects.rs`: "a slow store is still served". **Needs:** an ordinary fault (under about 0.8 MB/s for one upload).
**Shows:** a volume of 27 MB is given an S3 archive over 750 kB/s. After 150 s, 107 MB have been sent, there is no base, and `status` still says "not restorable until it has new bases". 2 of 2. **Control:** at 1,000 kB/s the base lands, though only at the third attempt, after 106 s and 100 MB.

## Cause
The S3 client kept `object_store`'s default limit of 30 s for a whole request, so the doubling limits of `Objects::retry` never got past it, and a piece has 24 MB. Large merges, and a restore's many reads side by side, met the same limit.

## Fix
The client has no limit of its own, for puts or for reads. With that alone, the script still saw no base in 150 s, since the early attempts were cut off too. A first attempt now allows for 250 kB/s, and not 2 MB/s.

## Cost
A request that hangs is given up by `Objects::retry` alone. That takes 100 s for a whole piece, and twice as long at each later attempt. No round waits for it.

## Test
`a_request_to_s3_may_take_as_long_as_its_caller_allows` in `crates/host/src/real/objects.rs`.
