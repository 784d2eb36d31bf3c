# U65: a read on a writer that was cut off was told that it had been canceled

## How it showed
A read waited behind a commit that could not become durable, and the writer then found itself cut off. The read's
connection ended with `57014`, "canceled while waiting for storage". A client that is told of a cancel neither retries
nor thinks to connect to another node.

## Cause
Any interrupt ends the wait of a held reply, and every one was reported as a cancel.

## Fix
If the session is being ended, the client is given that reason, which is `57P01`. A held commit still ends with `08007`.

## Test
`a_read_that_waits_behind_a_commit_is_told_when_the_writer_is_cut_off`, in `crates/server/tests/server/held_replies.rs`.
