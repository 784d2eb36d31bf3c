# W14201: an idle old region with many sequences cannot rejoin

## How it showed
A model testing the fixes of regions forced a standby while its idle source, which had 300 sequences, was cut off from the archive. After a switchover of that source, `rejoin` said that the histories had parted. With three sequences it worked.

## Cause
By reading: each sequence that gives values back adds a row, so a page of counters splits. The search of [W11206](W11206-an-idle-old-region-cannot-rejoin.md) takes the new page, and the allocator's, for a commit.

## Fix
The search also rewinds the maps of free pages, and a page that is formatted for the counters' tree. A commit cannot hide among those, since it changes a page that its own tree had before, or the catalog.

## Test
`an_old_region_rejoins_although_giving_values_back_has_split_pages_of_counters`, in `crates/sim/tests/regions/times.rs`. It fails with the fix taken out.
