# A1: listeners heard of a transaction that was then called aborted

Found by a model that checked a record of clients' requests.

## How it showed
A transaction asked for its id, notified, and wrote nothing. While its `COMMIT` waited for storage, a listener had the notification.
After a failover `pg_xact_status` said `aborted`.

## Cause
Such a transaction's mark is a commit of its own. That was ordered after the notifications were published, so their ticket did not cover it.

## Fix
`commit_and_mark` orders both before anything is published. So a mark that fails now leaves no notification, and no `LISTEN` either.

## Test
`a_notification_waits_for_the_commit_that_records_its_transactions_id`, in `crates/server/tests/server/outcomes.rs`.
