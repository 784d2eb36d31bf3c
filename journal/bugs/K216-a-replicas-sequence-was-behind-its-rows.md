# K216: a replica's sequence was behind its rows

An earlier model noted it, and a model that tried the admitted bugs of 0.3.0 showed it on the real programs.

## How it showed
A dump of a replica restored a cycling sequence at 74 beside ids up to 100, and a bounded one as used up.

## Cause
The writer logs a position some steps ahead, which replicas show. Those steps went round the cycle, or up to the bound.

## Fix
It logs at most half of the way to where the counter ends or wraps (`look_ahead` in `engine/src/transaction/counters.rs`). Near a bound it logs more often, and at the last each value.

## Test
`the_logged_position_is_never_behind_the_last_value_or_used_up_before_it`.
The newest test was not run on the old code. The finder's script failed there, and passes now.
