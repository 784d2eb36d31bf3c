# T10: `txid_current()` was shown before it was durable

## How it showed

An insert drew the transaction's number for an audit column's default, and a later `SELECT txid_current()`
returned it at once. After a failover, another transaction got the same number.

## Cause

A write that returns no rows defers what it has depended on, here the commit that covers the counter. The
number was then kept in the session, and showing it recalled nothing.

## Fix

Every use of the number recalls the transaction's deferred reads, so the reply waits for the counter.

## Test

`a_transaction_number_that_a_write_drew_waits_for_its_counter`, in
`crates/server/tests/server/held_replies.rs`.
