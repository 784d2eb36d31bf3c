# Clients and connectors on faulty networks

A model that had not written the code tried 0.3.0 on real processes, with four cores of a busy machine. It found [W13100](../bugs/W13100-a-write-ran-long-after-its-08007.md), [W13106](../bugs/W13106-a-crash-of-the-source-took-the-move-back.md), [W13107](../bugs/W13107-import-changes-the-encoding-in-silence.md), [W13117](../bugs/W13117-a-renewed-gateway-outlived-its-revocation.md), [W13109](../bugs/W13109-nodes-never-reconnect-while-their-first-name-server-is-down.md), [W13102](../bugs/W13102-a-gateway-never-linked-with-a-slow-resolver.md), [W13111](../bugs/W13111-a-leader-that-vanishes-during-a-query-keeps-its-lock-for-a-quarter-hour.md), [W13112](../bugs/W13112-a-return-hangs-with-both-sides-closed-if-the-writer-freezes.md), [W13103](../bugs/W13103-a-link-that-worked-one-way-was-kept.md), [W13101](../bugs/W13101-a-switchover-failed-logins-under-way.md), [W13116](../bugs/W13116-a-cancel-overtook-its-request.md), [W13104](../bugs/W13104-changing-the-authority-stopped-logins-through-gateways.md), [W13114](../bugs/W13114-a-second-import-spoiled-the-return.md), [W13108](../bugs/W13108-import-leaves-the-sources-publications-behind-in-silence.md), [W13105](../bugs/W13105-strangers-filled-a-gateway.md), [W13118](../bugs/W13118-a-sessions-ghost-took-its-place.md), [W13110](../bugs/W13110-a-switchover-dropped-an-unnamed-statement.md), [W13115](../bugs/W13115-imported-tables-of-postgresql-18-refuse-writes-that-it-took.md), [W13113](../bugs/W13113-a-database-that-has-returned-refuses-changes-of-roles-and-databases.md).

## What held
- **Load through a gateway on its own network.** Two runs met 165 faults: cuts in one or both directions, 20% loss, resets, cut clients, kills, pauses, switchovers, and 29 renewals with revocations of the gateway's or the nodes' certificate.
  Of 200,644 acknowledged writes by psycopg (autocommit, transactions, pipelines, `COPY`), asyncpg and JDBC, none was lost, torn or repeated, and none that was refused landed. 122,927 reads were whole, fresh and never went backwards.
- **Streams in those runs.** A consumer behind the gateway started 119 times from its own position, and had each transaction exactly once and whole. In the second run `pg_recvlogical` missed nothing,
  and a PostgreSQL 18 subscriber and a Ledgerline subscription to that ended equal to the source, by counts, sums and balances. 15 advances into the middle of transactions of up to 100,000 rows skipped nothing.
- **Vanished machines.** In 11 cases a vanished client or gateway freed its row within 2.8 s. A stopped gateway and an idle client kept theirs, and so did outages of up to 1.6 s.
  A vanished gateway's slot was free after 60 s, and its advisory lock after 76 s.
- **Tickets.** 8 kinds of session moved when 75 minutes old by their nodes' clocks, one of them after a transaction of that length.
- **Expired certificates.** Open links went on. Once the writer was killed no other served, until a renewal cured that without a restart.
- **State.** A migration's lock held up no move. No prepared literal changed its value in silence, in 4 cases that Ledgerline accepts.

## Leads
Seen once:
- An outage of 2.0 s between gateway and writer ended a live lock holder, where the runbook gives 2.4 s. TCP's backoff probably lengthens the silence.
- A replica's stall of 0.8 s ended its idle readers that had a prepared `'now'`, though nothing failed over. Readers whose password was rotated should fare the same.
- A session that has lost its node outlives its `idle_session_timeout`.
- A `REVOKE CONNECT` ends idle sessions at the next switchover with `42501`, as in W11106.

By reading:
- etcd's client gives a connection 3 s, so W13109 probably stops failovers too. A gateway never tries a name's second address if the first is silent.
- A subscription's first copy and its opening queries have no deadline, so a frozen source stalls them with no alert. `import --finish` should keep the source closed for its full 60 s under a frozen writer.
- A vanished `SKIP LOCKED` worker with an unacknowledged reply keeps its job for 15 minutes, as in W13111.
- A gateway that is revoked and lacks the list redials ten times a second for each link, since its own side of the handshake succeeds.

Earlier leads that were not followed: a move that meets `53200` or `53000`; a failed switchover's hold; a cancel at a yielding writer; `--return` beside a synchronous standby, or after a one-sided `ATTACH`;
`--accept-loss` without `--database`; `--accept-locale-change` with `C` or a user's collation; Rails.
