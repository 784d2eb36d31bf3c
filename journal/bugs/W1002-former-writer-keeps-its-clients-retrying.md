# W1002: a writer that hands over for want of the metadata store keeps its clients, and answers every write with `57P03`

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** runbook § MetadataUnreachable: "Commits and reads go on" (P72, P74). sql § Retrying: a former writer gives `25006` or `57P01`, "Connect again", while a write that got `57P03` is only tried again (P177). **Needs:** an ordinary fault.
**Shows:** The writer alone is cut off from the store, and hands over by itself. A client that could commit until then retries on its connection. Expected: `25006` or `57P01`. Got: `57P03`, "this replica is too far behind the writer", about 148 times in 30 s (where the script stops), beside a successor that commits. 3 of 3. With the writer cut off from storage instead, each write waits about 25 s for `58030`, and the connection stays too (2 of 2, no script). A client that reconnects after any class 57 error, as examples/README advises, escapes the first form; that list lacks `58030`. **Control:** `switchover`: `25006` at once.

## Cause
`Session::fail` in `crates/sql/src/session/mod.rs` ends a session on a former writer only for `25006`. The node cannot find its successor, so the statement fails earlier, in `refresh_catalog` (`Transaction::snapshot_now`). `Db::keep_watch` in `crates/ledgerline/src/node/db.rs` sends clients away only while the node still leads.

## Fix
Once a node has been unable to serve for three seconds, `57P03` and `58030` end a session that has seen it as the writer, with `57P01`. Sessions that only wait out a failover, and those that have only met a replica, stay. A statement that needs a page on a node without storage still waits for that read to fail first.

## Test
`a_former_writer_that_stays_unable_to_serve_sends_its_clients_to_connect_again`, in `crates/server/tests/server/roles.rs`.
