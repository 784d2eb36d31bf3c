# B1: a listing never ended if its last page had an empty token

A model testing backups found it.

## How it showed
`backups` made some 28,000 listings in 15 s, and did not end.

## Cause
Any token was followed.

## Fix
An empty token ends the listing, and one that repeats is an error.

## Test
`a_listing_that_never_ends_or_whose_newest_manifest_is_not_found_gives_an_error` in
`crates/archive/tests/archive/stores.rs` has the token that repeats.
