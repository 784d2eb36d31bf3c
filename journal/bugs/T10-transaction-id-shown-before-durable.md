# T10: `txid_current()`, an application name and an advisory key were shown before they were durable

## How it showed

An insert drew the transaction's number for an audit column's default, and a later `SELECT txid_current()`
returned it at once. After a failover, another transaction got the same number.

Other sessions also saw, in `pg_stat_activity` and `pg_locks`, an application name and an advisory lock's key that
were made from a row that a failover could still take back.

## Cause

A write that returns no rows defers what it has depended on, here the commit that covers the counter. The
number was then kept in the session, and showing it recalled nothing.

The name and the key were published at once, and only their own session's replies waited for what it had read.

## Fix

Every use of the number recalls the transaction's deferred reads, so the reply waits for the counter.

`Context::ticket_for_others` covers all that a session has seen, in earlier pipelined transactions too. An advisory
lock is taken only once that ticket is ready. A new application name is stored with it, and others see the earlier
name until then. The two views themselves never wait, since they are most needed while storage has stopped.

## Cost

Taking or trying an advisory lock waits for any commit in flight that the session has made or read, with its row locks
in hand. A `SELECT` of the lock's function already waited so for its reply. The wait is new inside a routine or a write,
and for a client that pipelines transactions. It was not measured.

## Test

`a_transaction_number_that_a_write_drew_waits_for_its_counter`,
`others_see_an_application_name_once_what_it_was_made_from_is_durable` and
`an_advisory_lock_is_taken_once_what_its_key_was_made_from_is_durable`, in
`crates/server/tests/server/held_replies.rs`.
