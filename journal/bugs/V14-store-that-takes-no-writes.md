# V14 and K3: a metadata store that took no writes looked healthy

## How it showed
An etcd that had reached its quota answered reads and refused writes. Commits went on, `status` said healthy, and no node
logged a word. Meanwhile no mark was recorded. When the writer was killed nobody took over, and nothing said why.

## Cause
A node judged the store by reads alone. The holder's recorder and the claim both dropped the errors of their writes.

## Fix
Both now note each write's outcome (`volume/src/failed_writes.rs`). When writes have failed for three seconds while reads
succeed, the node logs the store's own error, `status` shows it as a problem, and `ledgerline_metadata_reachable` falls to
zero, which raises MetadataUnreachable. An idle holder has nothing to record, so it writes its own registration again every few
seconds. That write is judged apart from the volume's, since a store may refuse only the large value.

This begins no hand-over. A replica that only reads would seem better placed, and is not.

A value that outgrew etcd's limit on a request had the same effect. It is now [written in parts](W21-metadata-outgrew-a-request.md).

## Cost
The holder makes one small write every four or five seconds.

## Test
`a_store_that_takes_no_writes_is_reported_by_the_writer_and_by_whoever_cannot_succeed_it`, in
`crates/sim/tests/scenarios/stewardship.rs`.
