# U16: a cancel waited for one pass over a very large value (partly mended)

## How it showed
`translate` of 200 MB went on for seconds after its timeout.

## Cause
Loops whose time is linear in one value had no checkpoint.

## Fix
The slowest of 23 functions that were timed now have checkpoints: `translate`, `reverse`, `initcap`, and the trimming and
splitting of text. So have `md5` and `sha224` to `sha512`. Every function that takes text or bytes first was then timed on 24 MB.
Quoting, padding, `encode`, `decode`, `digest`, `hmac`, the escapes of patterns, and the text forms of bytes, arrays and rows gained
checkpoints, and later the reading and writing of one long string of JSON. Copying and searching one value, and errors that quote a value still have none. With 120 MB, on a busy
machine, a cancel waited about half a second for those, and seconds for such an error. The script in `checks/known-bugs` shows such an error. It
used to allow a fixed 0.3 s, which a quiet machine could meet, and now compares the wait with the whole pass.

Running every call with a large argument on another thread would cover them all. It was not done, since a loop that
calls `get_byte` or `substr` on one large value would then start a thread for each step. Nor could such a thread be paused.

## Cost
Those functions look at a flag for each character, part or 64 KB. The time that this takes was not measured.

## Test
`a_cancel_ends_a_slow_pass_over_one_value` and `a_cancel_ends_the_quoting_and_the_encoding_of_one_value`, in `crates/value/tests/hostile.rs`.
