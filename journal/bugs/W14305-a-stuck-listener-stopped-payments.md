# W14305: A stuck listener stopped the payments of a role with column grants

Found by a model testing the fixes of import.

## How it showed
A role without rights listened, and sat in a transaction. Another role paid through a grant on a column or on a view, and notified. Once a quarter of the queue was used, its payments were rolled back with `54000`: 309 of 600. Release 0.3.0 ends the listener, and refuses no payment.

## Cause
[N112's fix](N112-any-role-can-end-a-listener.md) took a role for a flooder unless it could write to a whole table.

## Fix
That fix is undone. Exempting a transaction that has written to a lasting table would cover these payments, but not a notification that follows its payment in a transaction of its own. And [W14306](W14306-a-flood-passed-for-a-definers.md) showed how little the fix protected. Failed payments are worse than an ended listener.

## Test
`a_stuck_listener_fails_no_payment_however_its_role_may_write` in `crates/server/tests/server/notify.rs`. It was not run on the old code.
