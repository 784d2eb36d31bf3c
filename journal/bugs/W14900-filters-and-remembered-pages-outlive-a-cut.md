# W14900: a node's filters and remembered pages outlive a cut that loses commits

Found by a model working on [storage's speed](../storage-under-random-keys.md), by reading, while it argued that a draft of saved filters is safe.

## How it showed
Only in a test of one storage node. It was not tried on real processes. The node is probed at a slice that removes keys, before it has been told that the slice is durable.
A recovery then cuts that slice off, and the node learns of it without a restart. It calls one of those keys absent, though the page has it again.

**Needs:** a recovery that has already lost commits, a node that took no part in it and kept running, and a read in the moment between a commit and the news of it.
A node that knew the slice to be durable starts again (R13), and loses both caches.

## Cause
Filters, and the remembered versions of costly pages, are made as of any slice that a reader names, since that is durable. Learning of a cut shortened the tail, and left both as they were.
A filter then lacked what the lost slice had removed. A remembered version was built on for later reads, so a page could have a lost commit in it.

## Fix
A cut drops a segment's filters if they have seen a slice that it takes, and a draft of saved filters as of such a slice is removed. A remembered version counts only under the history that it was read under.
A read that is under way at the very moment when the node learns of the cut could still leave a filter of the lost slice.

## Test
`neither_a_filter_nor_a_remembered_page_lacks_a_key_that_only_an_annulled_slice_removed`, in `crates/storage/tests/node/probes.rs`. It failed on the old code, and again with only the filters fixed.
