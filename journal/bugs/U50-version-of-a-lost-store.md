# U50: a version from a lost metadata store matched in its replacement

## How it showed
A compare-and-swap with a version that had been read from one store succeeded against a new store that had taken its
place, on both backends. A deposed writer that is paused while the store is emptied or restored can wake when the key
stands at the version that it remembers. Its write then replaces its successor's epoch and history with its own. An idle
volume stays at one version, so the window need not be short.

## Cause
Both backends counted their versions, so a store that had lost writes came to the same numbers again.

## Fix
The embedded store raises a version by a random step. etcd's revisions are not ours to choose, so there a version also
carries 24 bits of the value's checksum, and the transaction compares the value as well as the revision. A random id for
each life of the store would be cheaper, but a restored snapshot brings its id back with it.

A stale version still matches by chance: once in 16 million times that etcd's revisions are equal, and far more seldom
in the embedded store.

## Cost
Each write to etcd, about one a second, also reads the old value and sends it back. No stored format changes.

## Test
`a_version_from_before_the_store_was_emptied_never_matches`, for each backend, in `crates/meta/tests/store`.
`old_revisions_are_compacted_away` took a version for a revision, and now asks etcd for the revision.
