# W277: one layer that no peer could give held up its segment's other repairs, and all repair was slow

## How it showed
A segment had six damaged layers, and its only peer had sound copies of all but the first. None was ever replaced, so those ranges stayed on one
sound copy. And 48 small damaged layers, which one of three peers could give, took 30 s of simulated time to replace.

## Cause
A repair always asked for the segment's first damaged layer. Every try, even one that succeeded, was followed by half a second's wait, went on to the
next peer, and since [W213](W213-repairs-starved.md) sent the segment to the back of the queue.

## Fix
Once every peer has been asked for one damaged layer, the repair turns to the next. A repair that succeeds keeps its turn and goes on at once, and all
repairs ask the peer that last gave a layer first. The places that successes free are offered first to segments that are behind. Failures are paced as before.

## Cost
Repairs draw more on one peer, and may now use the whole of the budget for copies.

## Test
`a_layer_that_no_peer_can_give_does_not_hold_up_the_repair_of_later_ones` and `a_repair_goes_on_at_once_with_the_peer_that_has_sound_layers`,
in `crates/storage/tests/node/bad_blocks.rs`.
