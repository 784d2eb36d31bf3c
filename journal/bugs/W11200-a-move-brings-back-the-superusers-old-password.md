# W11200: a move between regions brings back the superuser's old password

## How it showed
A model testing standby regions rotated the password as the manual says, and moved to another region. After `rejoin` only the old password worked, and the move back stored it in the volume.

## Cause
A database node read the password's file once, at its start. It used that value for the superuser's logins in a standby region, and at every promotion.

## Fix
The node follows the file, as it does its certificates. The server's configuration holds a value that can change, so no user of it can keep an old copy by accident.

## Test
`a_rotated_password_holds_through_a_move_there_and_back`, in `crates/ledgerline/tests/cluster/regions.rs`.
