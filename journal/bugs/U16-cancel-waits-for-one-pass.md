# U16: a cancel waited for one pass over a very large value (partly mended)

## How it showed
`translate` of 200 MB went on for seconds after its timeout.

## Cause
Loops whose time is linear in one value had no checkpoint.

## Fix
The slowest of 23 functions that were timed now have checkpoints: `translate`, `reverse`, `initcap`, and the trimming and
splitting of text. So have `md5` and `sha224` to `sha512`. Others, such as `quote_literal`, `lpad`, `encode` and
`digest`, still run to their end. The script in `checks/known-bugs` now shows the first of those.

Running every call with a large argument on another thread would cover them all. It was not done, since a loop that
calls `get_byte` or `substr` on one large value would then start a thread for each step.

## Cost
Those functions look at a flag for each character, part or 64 KB. The time that this takes was not measured.

## Test
`a_cancel_ends_a_slow_pass_over_one_value`, in `crates/value/tests/hostile.rs`.
