# W9821: a long run of combining marks holds a thread for minutes

No release had it.

## How it showed
In `en_US.UTF-8`, comparing two texts of 600,000 accents ran for 54 s under a `statement_timeout` of 6 s. The sort key of U+0F71 repeated 2,000 times took 32 ms,
and of 8,000 times 435 ms. Anybody who can store a name could so stall each query that sorts it, and the other sessions of its thread.

## Cause
ICU4X's time grows with the square of the length of a run of marks, and it has no checkpoints.

## Fix
`with_short_runs` in `value/src/collation.rs` puts U+034F after every 30 marks, as Unicode's stream-safe format does. Comparisons and keys both use it, and the key's second part
still holds the text itself. The first comparison now takes 0.09 s. The order's version stays, since no release had it, and the digest of its keys is unchanged.

That was not enough, and the new test showed it by taking over a minute. A comparison steps back through the texts' shared start, also at a quadratic cost:
40,000 soft hyphens took 0.6 s, and 10,000 took 0.04 s. So texts that share their first 256 bytes are compared by their keys.

## Test
`a_long_run_of_marks_is_broken_and_its_text_comes_back`.
