# W13205: the old region writes until its whole backlog is archived

## How it showed
A model testing the operator's tools cut a source off from its bucket, let a backlog grow, and promoted the standby. With the bucket back and slow, the source went on taking commits for as long as the upload took.

## Cause
Claims reached the leader only with the answer to a round's last step.

## Fix
A node that has packed for over a second lists the claims each second, and sends any that it finds. The message ends no call, and is sent only once every node reads it.

## Test
`a_claim_is_reported_while_a_long_round_is_still_being_packed`, in `crates/storage/tests/node/archiving.rs`. It names the new message, so only the finder's script was seen to fail on the old code.
