# B9: a folder's listing left out files whose `stat` failed

A model testing backups found it.

## How it showed
With `EIO` on the two newest manifests, `restore` succeeded with 1 of 100 rows.

## Cause
The `object_store` crate turns any error on a file into its absence.

## Fix
Folders are listed with the standard library, and only a file that is not found is left out. Its kin: a newest manifest
that was listed but not found gave way to an older one, in a restore and in the veto. That is now an error.

## Test
`crates/host/tests/listings.rs`, and `a_listing_that_never_ends_or_whose_newest_manifest_is_not_found_gives_an_error` in
`crates/archive/tests/archive/stores.rs`.
