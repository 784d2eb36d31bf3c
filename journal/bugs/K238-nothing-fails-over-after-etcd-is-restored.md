# After etcd is restored from a snapshot, nothing fails over, repairs or starts

Found by a model that went through the project's own records.

## How it showed
After etcd is restored from a snapshot, nothing fails over, repairs or starts until an operator empties it. It was not tried again. The records are docs/operate/runbook.md.

## A guess at the fix
a confirmed writer overwrites it.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K238-nothing-fails-over-after-etcd-is-restored.py) is expected to fail.
