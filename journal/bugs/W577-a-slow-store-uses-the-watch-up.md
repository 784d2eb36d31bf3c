# W577: a slow store uses a holder's watch up

## How it showed
By script, in a review of W574 to W576. Every answer of the store to a database node was delayed, and nothing was put back. Each case ran twice for 300 s, at delays of up to 3 s.
The table gives the longest delay at which both runs opened the volume.

| | Before W574 to W576 | With them | Now |
|---|---|---|---|
| A new volume | 1.8 s | 1.25 s | 1.8 s |
| A failover with three copies | 1.8 s | 1.4 s | 1.8 s |
| Three copies and a `vouch` | 3 s | 1.8 s | 3 s |
| A failover with six copies | 1.8 s | 1.8 s | 1.8 s |
| A restart of every database node | 1.6 s | 1.6 s | 1.6 s |

## Cause
A holder without a lease writes nothing once ten seconds have passed between two of its looks at the store (R13).
The maker of a volume began its watch before it marked the store, which takes about eight calls.
And every holder makes its other calls between its looks, one after another. Since W576 the look's own time counts too, and since W574 a `vouch` is read by those calls.

## Fix
The maker begins its watch after the mark, just before it writes the volume. A pause from then on still ends the watch.

A holder also has a second task, which does nothing but look whenever the watch is three seconds old (`keep_looking` in `volume/src/recorder.rs`). It ends the epoch if it finds a successor.
That is safe because it is the usual look: it prolongs only a watch that has not lapsed, only if the store names this claim and is no older than the holder knows, and only to the time at which it was asked for.
So the watch still means that no ten seconds passed without such a look. The task writes nothing and begins no watch. While there is a lease, or the store is quick, it makes no call.

The first of these widened [W720](W720-a-maker-began-its-watch-twice.md).

## A claim on a slow store
At 3 s a call, each claimant gave up after 4 s, just before the answer to the write of its cut. The cut had landed, so the limit was never doubled.
A claimant now adds the time that its claim took. That mends the embedded store.

With etcd a database node gave each call one second. A read now outlives its call, and its late answer raises the limit, up to 16 s. Silence does not, so a lost call still costs a second.
A write has a limit of its own, which grows when one is given up, since a slow disk need not slow reads.

## Test
`a_volume_is_made_on_a_slow_store` and `three_copies_suffice_on_a_slow_store` fail without the two fixes, and `a_failover_ends_on_a_very_slow_store` without the last.
`old_metadata_is_refused_by_a_deposed_writer_whose_store_is_slow` tries to turn the extra looks into a loss, and passes with them and without. All are in `crates/sim/tests/scenarios/watches.rs`.
For etcd there is `a_client_in_a_hurry_reads_and_writes_though_every_answer_is_late`, in `crates/meta/tests/store/etcd.rs`.
