# `remove` stopped another cluster's writer

Found by a model testing upgrades and the operator's tools.

## How it showed
Two clusters shared their secrets, and a machine had passed from staging to production under the same node name. Staging's `remove db-2` stopped it.

## Cause
A control call named at most a node. `status` knew that the node was a stranger, but the command did not ask.

## Fix
The control client wraps every call but a report in `For { cluster, … }`, with the id that it last read from the metadata store, and a database or storage node of another cluster refuses it. No command has to remember that.
A node of 0.3.0 cannot read the wrapper, so the client first asks for a report, and judges that too. It costs each call a round trip.

A command that cannot read its metadata store knows no id, and sends the bare call. A node that has not yet learnt its own id obeys either.

## Test
`commands_do_not_take_the_old_clusters_writer_for_the_restored_ones` removes a stranger, which must go on running.
