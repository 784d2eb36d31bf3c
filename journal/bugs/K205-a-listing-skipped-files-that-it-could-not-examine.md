# K205: a restore skipped manifests that were listed and could not be examined

Found in 0.3.0 by a model that tried the project's admitted limits on real processes.

## How it showed
`statx` was made to answer `ENOENT` for the newest manifests, as an NFS client's cache can. The restore succeeded without their commits.

## Cause
`list_files` took such a file for one that had just been deleted.

## Fix
It reads the directory again. A file that is still listed fails the listing, which the caller repeats a few times.

## Test
`a_file_that_cannot_be_found_is_left_out_only_if_it_is_gone` in `crates/host/src/real/listings.rs`. It needs a seam that the old code lacks, so it was not seen to fail there.
