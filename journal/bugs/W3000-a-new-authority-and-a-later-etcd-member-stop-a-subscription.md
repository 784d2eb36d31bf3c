# W3000: a new authority and a later etcd member stop a subscription

Found by a model that tested the archive's holds, pauses and scrubbing.

## How it showed
The authority was changed with no restart. Later an address of etcd was added, and the database nodes were restarted, the writer last. The subscription stopped as a copy's does.
It came with the fixes of B12 and W1501.

## Cause
A subscription stored its site only when its worker started, so two changes that were long apart counted as one. That is W1502's mistake.

## Fix
The worker looks at the site each second, and stores a new one with its next commit, which it makes even if the source is idle.

## Cost
Each subscription reads a small file once a second.

## Test
`new_keys_are_recorded_by_a_worker_that_is_not_restarted` in `crates/server/tests/server/subscription_sites.rs`.
