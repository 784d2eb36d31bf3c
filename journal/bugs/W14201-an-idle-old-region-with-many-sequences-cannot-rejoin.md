# W14201: an idle old region with many sequences cannot rejoin

## How it showed
A model testing the fixes of regions forced a standby while its idle source, which had 300 sequences, was cut off from the archive. After a switchover of that source, `rejoin` said that the histories had parted. With three sequences it worked.

## Cause
By reading: each sequence that gives values back adds a row, so a page of counters splits. The search of [W11206](W11206-an-idle-old-region-cannot-rejoin.md) takes the new page, and the allocator's, for a commit.

## Fix
None yet.

## Test
`checks/known-bugs/W14201-an-idle-old-region-with-many-sequences-cannot-rejoin.py`, which is expected to fail.
