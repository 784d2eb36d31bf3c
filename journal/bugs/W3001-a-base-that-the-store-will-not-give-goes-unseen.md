# W3001: a base that the store will not give goes unseen

Found by a model that tested the archive's holds, pauses and scrubbing.

## How it showed
The store answered every read of one base with 500. A restore stalled, while `status` stayed healthy and no base was written. N128's fix had left this.

## Cause
`Archive::scrub` took every error but wrong bytes and absence for an outage, however long it lasted. In the clock page's group the survey failed too, and so never fed the scrubber.

## Fix
A layer is noted as damaged once three turns in a row have failed on it while the marker could be read. The scrubber gets its listing before the survey reads a layer.
A noted layer that is withheld no longer hides other times from a search, so it expires.

## Test
`a_layer_that_is_never_given_is_a_gap_and_an_outage_is_none` in `crates/archive/tests/archive/refusals.rs`.
