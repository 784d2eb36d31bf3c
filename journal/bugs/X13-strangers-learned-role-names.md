# X13: a stranger could tell which roles exist

## How it showed
Two nodes offered the same SCRAM salt for a real role, and different ones for any other name.

## Cause
Each process drew its own key for the made-up salts.

## Fix
A new volume gets a random `decoy_key` in its catalog, and a made-up salt is the HMAC of the name under that. The key is not derived
from a password's verifier, since the salts would then let a stranger test guesses of that password at home.

A volume that an earlier build made has no key, and at first stayed open to this until it was dumped and restored. Now its next writer adds one,
as DDL and in the background, so that no login waits for a commit. Each node makes up its own salts only until that commit.

## Cost
The catalog's `Database` has a new field, which new volumes store at once. The wire version was already raised for such fields.

## Test
`nodes_agree_on_the_salt_of_a_role_that_does_not_exist` and
`a_volume_without_a_key_for_made_up_salts_is_given_one_by_its_next_writer`, in `crates/server/tests/server/login.rs`.
