# N110: One certificate is the whole cluster, and cannot be revoked

Found by a model reading the project's records.

## How it showed
One certificate is the whole cluster, and cannot be revoked. Every node, etcd member and operator has the same key, and open connections outlast a reload. Whoever has it can fence, erase or lie, and a lying frame stops a node on purpose. The authority never expires.
Recorded: `docs/security.md`, `journal/fuzzing.md`. Cure: a new folder and a restart of everything.

## Cause
Nothing wrote or read a revocation list, and a link's certificate was looked at only in its handshake.

## Fix
`certs --revoke` and `certs --machine`. Nodes reload the list and end the links of what it names ([the decision](../revoking-certificates.md)). etcd keeps its open connections until it restarts.

## Test
`a_revoked_certificate_loses_its_links_for_good_and_payments_go_on_through_a_failover` and `no_order_of_old_damaged_and_missing_lists_brings_a_certificate_back`.
