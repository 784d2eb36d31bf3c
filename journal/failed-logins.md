# A line for every failed login

**Decision.** Each failed SQL login writes one line, with the address, the role, the SQLSTATE and a reason in the server's own words.

**Problem.** One wrong password in 10 s was logged, and no other kind of failure. A guess at one role could hide behind a failure of another.

- The old limit kept strangers from filling the log's queue. The lines now have a share of that queue between the sessions' and the node's own, and nobody waits for them.
  As session lines they could have been crowded out by `log_statement`, and as the node's own they would have made logins wait for the disk.
- PostgreSQL logs whatever name was given. We log it only if it is a role's, since a password that is typed as the name would otherwise be stored. The price is that a guess at a name is recorded without the name.
- Errors' messages quote settings and names of databases, so the reason is chosen by the SQLSTATE.
- A wrong console token leaves the same line, without the token. The page used to send an empty or wrong token at every poll, which would have been a line a second from each open tab. It now sends none until it has one, and forgets one that is refused.
- The first version also logged a client that left when asked for its password. That was wrong: the node's own health check does so twice a second.
