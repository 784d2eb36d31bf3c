# W13003: grouped inserts outgrew the volume while the metadata store was down

Found by a model that tested the core while the other bugs of groups were being fixed. It is in 0.3.0.

## How it showed
Once lone inserts got `53000`, pipelined ones went on. Their pages passed the end of the recorded protection groups, and every later commit waited for the store.

## Cause
A small commit is promised pages for its bytes, and spare pages cover the leaves that it splits. A group counted as small with thousands of rows.

## Fix
A group is promised a page for each row that it stores, and passes the ordinary `check_room`. If the pages are lacking, its calls leave and are judged one by one.

## Test
`a_group_is_promised_a_page_for_each_leaf_that_it_may_split`, in `crates/engine/tests/engine/groups.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
