# W360: a damaged map of free pages panicked the writer

## How it showed
The fuzzer `trees` gave the page that maps free pages a position in the log that lay in the future. When a value was then deleted,
the writer panicked with "only a free page is erased". Such a page would have to pass its checksum in storage, so no real fault is known to make one.

## Cause
The cache takes a page that is newer than a record to have that record already. So the map never showed the pages as freed, and the
check before their erasure failed. That check is right, since it keeps a page in use from being emptied, but it was an assertion about
bytes that had come from a disk.

## Fix
It is now the error that the rest of the map's checks give. The writer halts and names the map, as it does for any tree that it cannot apply commits to.

## Cost
None.

## Test
`a_writer_whose_map_calls_a_freed_page_used_stops_and_says_why` in `crates/engine/tests/engine/damage.rs`.
