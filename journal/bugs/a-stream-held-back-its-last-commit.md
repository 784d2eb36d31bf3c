# A stream held back its last commit until another came

## How it showed
A test of subscriptions failed in 7 of 240 runs on a busy machine: a row never arrived, and there was no error. It looked like a loss at the end of the first copy. But the row came with the next commit.

## Cause
A sender that has read everything rests until the durable point moves. The applier appends a batch before it shows that batch's pages, so a batch can be durable first.
A sender that looked in between read the old pages, and took itself to be done with the new point.

## Fix
It rests only once its snapshot has reached that point. The same test then passed 480 of 480 runs.

## Test
`a_last_commit_is_sent_although_it_was_durable_before_its_pages_were_shown`, in `crates/server/tests/server/subscriptions.rs`.
