# K2: a hand-over while the metadata store was down stopped every commit and read

## How it showed
With the store down, `ledgerline switchover` made the writer leave its epoch. Nobody could claim the next, so no node
served until the store returned. The same followed from a store that took no writes, or was an old copy, and from the
hand-overs that a writer begins by itself.

## Cause
The writer drained and gave its lease up first, and only then asked the successor to claim. It could not take the epoch
back without the store either.

## Fix
The order is reversed, so there is no check that could go stale (`volume/src/holding/handover.rs`).

1. The writer answers the successor's probes with an offer, and goes on committing.
2. The successor asks storage whether it reaches four copies, and what they have seen of the metadata. It then claims.
3. The writer learns of the claim from the next probe, or from the store. It drains, and gives its lease up.
4. The successor recovers. If the writer is stalled or falls silent, it fences at once and waits out the lease.

If any replica will do, the offer passes on from one that has gone. An offer that is not taken within five seconds lapses, and `switchover` says so. All hand-overs take this path: the
command's, those that nobody asked for, and that on SIGTERM. A writer that is told to stop still stops, after three
seconds at most, but it commits until then.

One window remains. If the store fails after the claim has landed and before the cut is recorded, commits wait for it.
That is the time of the drain and of a fence, usually some milliseconds. It cannot be closed wholly: the new epoch opens by a write to the
store, and while the outcome of that write is unknown neither node may commit. Making the claim and the cut one write leaves the same doubt about
that one. Only a change of R7 would do, by which storage nodes agree on a cut before the store hears of it.

The plainest form of that was tried in the simulator: the successor opened without waiting for its cut to be recorded. It committed while the store was down.
But when it then died and the store returned, no node took over within a minute. Storage had a cut that the store lacked, which is just how
an old copy of the metadata shows (R13). A claimant could adopt such a cut, but it would then accept an old copy from before a hand-over too, and a rival that
had claimed meanwhile could record another cut in the same place. A wait that ends by itself would become one for an operator, or a loss, so this was dropped.

If the store comes back empty, the successor puts it back ([W5201](W5201-a-writer-with-three-copies-makes-the-store-an-old-copy.md)).

## Cost
There is one new notice and one new field. An older build drops the offer, so it cannot be handed over to. A hand-over
begins up to 50 ms later, during which commits go on. One is refused while the successor reaches only three copies.

## Test
`crates/sim/tests/scenarios/handover.rs`. Its tests demand that no commit so much as waits, when the store is down, fails
just as the successor claims, takes no writes or is an old copy, and when the successor has just been cut off. Its last
test shows the window that remains, and is expected to fail.
