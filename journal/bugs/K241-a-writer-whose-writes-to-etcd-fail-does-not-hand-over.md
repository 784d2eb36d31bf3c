# A writer does not hand over if etcd takes none of its writes, or if only its incoming packets are lost

Found by a model that went through the project's own records.

## How it showed
A writer does not hand over when etcd takes none of its writes, or when only its incoming packets are lost. It was not tried again. The records are journal/testing/slow-and-one-way-links.md, journal/sick-parts.md.

## A guess at the fix
`is_better` still ignores failed writes.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K241-a-writer-whose-writes-to-etcd-fail-does-not-hand-over.py) is expected to fail.
