# K204: a clone or a restore took a stale archive for the present

Found in 0.3.0 by a model that tried the project's admitted limits on real processes.

## How it showed
The nodes lost their archive's mount and went on committing. `clone` and `restore` both succeeded with 1 payment of 41, and gave no warning.

## Cause
An archive that had been silent for 5 s was taken to belong to a dead cluster, and its end to be all that there was. The manual admitted this, but the commands could not tell their user when it applied.

## Fix
[The present is now found without clocks](../the-present-without-clocks.md). Without that proof `clone` and `snapshot create` refuse, and name the `--to-lsn` that takes the end knowingly. `restore` goes on, since it is what one runs after a disaster, and warns with the time of the last commit that it has.

A parent that was stopped in good order is refused too. Its archive looks just like that of one which has started again without its store.

## Test
`only_a_restore_takes_the_end_of_a_silent_archive_for_the_present_and_it_warns` in `crates/ledgerline/tests/cluster/clones.rs`. It was not run on the old code.
