# W1602: `status` doubted a certain loss, and promised that no disk would be erased

## How it showed
A model testing W504's fix started two witnesses of a real loss alone, acknowledged one, stopped the other, and started the rest. The first erased its disk, though `status` had said that none would be.
The volume then took commits, and `status` still said that the metadata might only be old, and advised replacing it. No release had this.

## Cause
An acknowledgment that is given during a dispute takes effect when the voters confirm the loss. And only the reporting node ended its doubt, which a stopped one cannot do.

## Fix
`status` drops the doubt once the store records a commit after the cut, as the node would. It no longer makes the promise, and the runbook says when such an acknowledgment takes effect.

## Test
`a_loss_is_no_longer_in_doubt_once_a_commit_is_recorded_after_its_cut`, in `crates/ledgerline/src/status/diagnose.rs`.
