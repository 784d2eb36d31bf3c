# W9822: `pgp_sym_encrypt` takes an empty password

No release had it.

## How it showed
`pgp_sym_encrypt(card, '')` returned a message that anybody can read, and that PostgreSQL cannot. A key that comes from `current_setting` is empty once a `SET LOCAL` has ended.

## Fix
It fails with `39000`, as in PostgreSQL.

## Test
`random_messages_pass_between_the_servers`.
