# W12309: unread replies of grouped calls took memory that nothing counted

Found in 0.3.0 by a model that tested the guards.

## How it showed
400 clients pipelined calls with results of 30 kB, and did not read. The writer grew by 1.2 GB under a budget of 128 MB.

## Cause
An ordinary connection runs no request while 128 kB of replies are unsent. A batch was bounded by its requests alone, and its rows became text only after the commit, when nothing could be refused.

## Fix
A pass now writes each call's rows as the client will get them, so their size is exact. A connection's calls leave once it has 128 kB in the group, which with its outbox stays within the megabyte that is not charged.
The same move puts the writing under the timer and the guard against panics, and removes the failure that a reply could have after its commit.

## Test
`a_connection_gets_no_more_replies_from_a_group_than_its_outbox_would_take`, in `crates/sql/src/group/tests/admission.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
