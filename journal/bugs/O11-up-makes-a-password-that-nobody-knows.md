# O11, in part: `up` made a password that the volume did not know

## How it showed
With `secrets/` gone, `up` made a new password without a word, printed it and succeeded. No login worked.

## Cause
`up` made whatever secrets were missing, whether or not the folder had data.

## Fix
It refuses if there is data and no password, and says where to put it. It still makes new keys. There is as yet no way
to reset a superuser's password that is lost for good.

## Test
`up_makes_new_keys_but_no_new_password_for_a_volume_that_exists` in the cluster suite's `slips.rs`.
