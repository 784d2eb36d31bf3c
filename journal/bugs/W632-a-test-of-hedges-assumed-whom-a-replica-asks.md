# W632: a test of hedges took for granted whom a replica asks

## How it showed
`page_reads_are_hedged_past_nodes_that_say_nothing` failed once in a full run of the tests. With the replica's two nearest storage nodes paused, its scan read 864 pages and gave
the right answer, but the count of hedges stayed at 99.

## Cause
The test was wrong. Those 99 hedges came before the pause, so some node had already been late. A replica avoids such a node for up to half a second, and sends
nothing more to one that is silent and still owes an answer (`protocol/src/reads/source.rs`). A scan that falls in that time goes straight to the other copies, and needs no hedge.
With the nearest nodes made silent beforehand, the old test failed in this way in four runs of six.

## Fix
The scan after the pause must give the right answer and read over 500 pages, as before. If no read has been hedged by then, the test scans up to a hundred times more, with the
same nodes paused, until one is. Each of those must give the right answer too.
The product is unchanged.

## Test
That test, in `crates/ledgerline/tests/cluster/bad_disks.rs`. It cannot pass unless a read is hedged.
