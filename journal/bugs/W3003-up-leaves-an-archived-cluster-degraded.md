# W3003: `up` leaves an archived cluster degraded

Found by a model that tested the archive's holds, pauses and scrubbing.

## How it showed
Just after `up --detach` or `restore --dir` with an archive, `status` said degraded for a moment. It came with N128's fix.

## Cause
`status` now waits for the archive's first survey, and `up` waited only for the nodes.

## Fix
`up` waits for that survey too, within the 5 s that it gives a late node.

## Cost
`up` takes about a second longer with an archive.

## Test
`up_gives_the_archives_first_survey_as_long_as_it_gives_a_late_node` in `crates/ledgerline/tests/cluster/restored.rs`.
