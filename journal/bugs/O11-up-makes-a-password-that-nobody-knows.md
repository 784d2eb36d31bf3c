# O11: everyone could be locked out for good

## How it showed
With `secrets/` gone, `up` made a new password without a word, printed it and succeeded. No login worked.
`ALTER ROLE ledgerline NOLOGIN` or `PASSWORD NULL` on the only superuser was as final.

## Cause
`up` made whatever secrets were missing, whether or not the folder had data. Role statements allowed what PostgreSQL
allows, but PostgreSQL has a single-user mode to get back in by.

## Fix
`up` refuses if there is data and no password, and says where to put it. It still makes new keys.

`ALTER ROLE` and `DROP ROLE` fail with 0A000 if they would leave no superuser that has `LOGIN` and a password, and the hint
says to make another first. Statements that lock a superuser out share one claim, so two transactions cannot each count on
the superuser that the other is taking away.

Nothing resets a password that every superuser has forgotten. The operations guide says to back it up.

## Cost
PostgreSQL accepts these statements. A login role that is only a member of a superuser role does not count as one.

## Test
`up_makes_new_keys_but_no_new_password_for_a_volume_that_exists` in the cluster suite's `slips.rs`;
`the_last_superuser_who_can_log_in_keeps_that_right` and `two_superusers_cannot_be_locked_out_side_by_side` in the server suite's `login.rs`.
