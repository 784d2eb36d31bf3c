# W2404: an urgent repair stays with a source on a slow link, though a fast one has the data

Found by a model testing recovery and repair on slow links.

## How it showed
**Promise:** after a zone and a node, groups with three copies are repaired at full speed (P62). **Needs:** the loss of a zone and a node, with slow links out of another zone.
**Shows:** Zone b's nodes send 4 Mbit/s, and the volume has 120 MB. Every short group also has a source in zone a. Expected: commits resume in about 3 s. Got: no answer in 15 s (2 of 3). It depends on the sources that are drawn, so run the script several times: with other sizes and rates, 4 of 7 runs waited 10 s or more. One slow node alone cost 15 s in one run of two. **Control:** zone a cannot dial zone b at all: 2 s. **In 0.2.0:** Yes (1 of 1).

## Cause
`Load::choose` in `crates/storage/src/peer/copy/sources.rs` weighs an offer by its bytes and its source's number of copies, and not by any rate. `Transfer::fetch_patiently` in `transfer.rs` gives a source up only if it makes no progress at all.

## Fix
Each second, a copy that commits wait for and that gets under 32 MB a second times one chunk from the other peers (`storage/src/peer/copy/race.rs`). It turns to one that would end four times sooner, and never goes back.
A copy also asks ahead for no more than came in the last second, so that a slow link is not filled with requests that time out.
On real processes, commits now resume after 4 s.

## Test
`a_copy_that_commits_wait_for_leaves_a_slow_source_for_a_fast_one`, in `crates/sim/tests/scenarios/slow_links.rs`.
