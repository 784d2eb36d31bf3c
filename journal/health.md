# Health as a client sees it

**Decision.** A database node counts as serving only if a login through its own SQL port gets as far as
the password, and, on the writer, no commit has waited 2 s. A replica must also reach storage, and refuses
logins with `57P03` while it does not. `status`, `/writer`, `/replica` and the alerts all use these.

**The problem.** Health was the sum of what the parts said of themselves. One large insert stopped every
commit for 336 s while `status` said healthy, since the stall lay before the log. A cold replica without
storage was "fresh"; a login there hung for 10 s and ended without an error, after which libpq does not try
its next host.

**The probe.** We weighed three.

- *A real commit* tests the most. But it makes an idle volume write for ever, and a replica cannot do it.
- *A whole login and a query* needs a password. The superuser's can be changed by SQL, and the node would
  then call itself ill.
- *A login as far as the request for a password,* as `pg_isready` does, takes the listener, an event loop and
  the catalog, and needs no secret. We chose this, and measure commits by those that clients make.

It does not see a firewall outside the node, a full table of sessions, or a stall on a writer that nobody is
writing to.

**The oldest commit.** Stamping each commit would cost the commit path. Instead the engine's counts of ordered
and durable commits are sampled every 100 ms by another thread, which also works when the applier is stuck.

**Reaching storage.** Waiting for a page read to fail would leave a warm replica looking well until it was
needed. So every node asks the six copies of the first group twice a second, and a replica that has heard none
for about 2 s closes its door, also on logins that are waiting. A login that cannot read the catalog for any
other reason gets the same error after 5 s. With the replica first in the connection string and cut off from
storage, `psql` reached the writer in 62 ms (one trial, on a busy machine).
