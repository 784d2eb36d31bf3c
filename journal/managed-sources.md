# Moving in without a superuser

**Decision.** `import` takes a login that has the owners' rights. It closes the source by revoking `CONNECT`, lists what the login lacks before it changes anything,
and leaves out, by name, whatever Ledgerline cannot carry without giving a role more than it had.

## The problem
The likeliest users are on Aurora or RDS, which give no superuser. `import` had refused other logins because one had shut itself out with `CONNECTION LIMIT 0`.

## Closing the source
| Option | Verdict |
|---|---|
| Only the read-only setting and the triggers | Clients that were left behind would go on reading old rows. |
| `CONNECTION LIMIT 1`, with the command's session in the one seat | A command that is killed loses the seat to a client, and can never open the source. |
| **Revoke `CONNECT` from all but the owner** | The owner's logins then stand where superusers stood before: they can connect, and the triggers refuse their writes. |

The login cannot end autovacuum or the provider's sessions. The triggers' locks outwait their writes, so the pause needs only to wait a `deadlock_timeout` longer for each lock.

## What a provider's roles do to the rules
No list of providers' names is kept. Each rule goes by a fact.

| Met | Rule |
|---|---|
| The provider's superuser has settings that Ledgerline refuses, and is exempt from read-only | A login that is no superuser carries no superuser's settings |
| The customer's login has `CREATEROLE`, and a membership in each role that it made, which it cannot revoke | Both are left out and named. Refusing them would have left no remedy |
| `pg_file_settings` cannot be read, and the command's own settings hide the server's | One more session, which sets nothing, reads `pg_settings` |

The roles in the tests are modelled on those of RDS from memory. No managed service was tried.

## PostgreSQL 18's dumps
They are reworded by their tokens, in `import/dialect.rs`. Teaching the server each form would have meant storing options that mean nothing here.
The first version never ended: it turned `NOT NULL c NOT VALID` into a check that ends in `NOT NULL) NOT VALID`, and matched that again.

## Keeping up with 60,000 payments a second is not shown
`scripts/benchmark_import.py` made a backlog of 200,000 payments among 500,000 riders on PostgreSQL 15. This is its one run, on a release build and 32 cores at a load average near 140, so the rates say little.

| | Payments a second | CPU for each, µs |
|---|---|---|
| PostgreSQL's sender, read by `pg_recvlogical` | 11,300 | Not taken |
| PostgreSQL's sender, read by Ledgerline | 13,300 | 69.5 |
| Ledgerline's writer | | 62.3 |
| Of that, its busiest thread | | 20.3 |

The target allows each single thread 16.7 µs. The source's one sender took over three times as long as Ledgerline's busiest thread, so a faster worker would have gained nothing here, and none was built.
Passing the sender needs several slots, each for some of the tables. A transaction would then arrive in parts, and Ledgerline would show half a transfer until the move. That was not tried.

The test that moves Farepath in under load cannot pass in the `edit` profile on a crowded machine. Its payers made about 5,000 payments a second, and the unoptimised worker fell ever further behind.
