# N110: One certificate is the whole cluster, and cannot be revoked

Found by a model reading the project's records.

## How it showed
One certificate is the whole cluster, and cannot be revoked. Every node, etcd member and operator has the same key, and open connections outlast a reload. Whoever has it can fence, erase or lie, and a lying frame stops a node on purpose. The authority never expires.
Recorded: `docs/security.md`, `journal/fuzzing.md`. Cure: a new folder and a restart of everything.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N110-a-replaced-certificate-still-opens-the-cluster.py`, which is expected to fail.
