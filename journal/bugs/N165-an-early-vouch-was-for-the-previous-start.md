# N165: an early `vouch` was for a node's previous start

Found by a model reading the project's records, among three cluster tests that had failed on a busy machine.

## How it showed
`start` and then `vouch` both succeeded, and recovery went on waiting. A test had been changed to wait between the two.

## Cause
The word is recorded for the latest start that the metadata store knows. A node that is slow to start has not registered its own yet, and registering clears the word.

## Fix
A node registers before it listens, so `vouch` gives the word only for a node that answers. It waits up to a minute for one that may be starting, as `drain` does.
Nodes that answer get the word at once, so a silent one holds up no recovery. The command then fails, and names the rest.

Keeping the word for a node's next start was dropped: that start may come days later, on a disk that has been put back.

The other commands that write to a registration name a disk, a tear or an archive's end, or are kept across starts. One case is left: after an old copy of the metadata
is put back, a running node takes some 20 s to register again, and a word given before that must be given again.

## Cost
`vouch` with the name of a stopped node exits with an error, where it succeeded and did nothing for that node's next start. It must reach the storage nodes, as `status` must.

## Tests
`crates/ledgerline/tests/cluster/vouch.rs`. The three tests of the report changed so:

| Test | Before | Now |
|---|---|---|
| `folders_from_different_moments_open_only_on_an_operators_word_and_say_so_for_good` | Waited before `vouch` | Does not wait |
| `that_holds_with_a_cache_a_tenth_of_the_data` | Took any database node's misses, so a replica's could pass it | Takes only those of a node that has been the writer since the last restart |
| `a_replica_that_cannot_reach_storage_sends_clients_to_the_next_host` | Judged by one look, one psql and one query | Rates the first look in which the writer takes writes. Repeats psql only if it reached the writer and was told of a lapsed lease, and the query only if it was refused for lag. |
