# W11103: a sequence went back for a reader that moved

Found by a model testing the gateway, on release 0.3.0.

## How it showed
A reader saw `last_value` at 32 on a replica. That stopped, the session went to the writer, and it saw 5.

## Cause
A replica shows the value that was logged ahead, and a mark keeps the session at that. The mark is in the engine's client. The list that makes every field of a session move or tie it stopped short of that client.

## Fix
The marks are one more part of the moved state.

## Test
`a_reader_on_the_writer_cannot_write_and_sees_no_sequence_go_back` in `crates/ledgerline/tests/cluster/gateway/moves.rs`. The test of real processes fails against release 0.3.0. It stops there at an earlier assertion, which is for another bug of the same test. The finder's script passes now.
