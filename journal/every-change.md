# Every change in 0.3.0 and 0.2.0

**Decision.** [The changelog](../CHANGELOG.md) has about 400 words for a release, and [the manual](../docs/operate/upgrading-from-0.2.md) has what an upgrade needs.
The changelog had grown to 7,000 words, in which the steps that matter could not be found. Its lists of single changes and fixes are kept here.

## 0.3.0
### A standby region
- `restore --follow` makes [a standby](../docs/operate/regions.md) that keeps applying its source's archive, and serves reads. The writer feeds it through that archive ten times a second. `promote` makes it the writer, and stops the source. With `--planned` no commit is lost, and `rejoin` then has the old region follow without a new copy. Install `alerts.yml` again.

### Clones and snapshots
- [`ledgerline clone`](../docs/operate/clones.md) opens a writable volume in seconds, which shares its parent's archived pages until it changes them.
  `snapshot create` keeps a moment beyond the retention without the log since, and `restore` and `clone` take `--snapshot`.

### Moving in
- `import` works [from a managed PostgreSQL](../docs/operate/migrate.md#from-a-managed-postgresql), through a login that is no superuser. It takes PostgreSQL 18's dumps, and names what it does not carry. A `CREATEROLE` role of PostgreSQL 16 or later now moves without that attribute, and is no longer refused. `uuidv7()` and `uuidv4()` are built in.
- A database can have [the locale](../docs/develop/locales.md#locales) `en_US.UTF-8`, `en_GB.UTF-8`, `de_DE.UTF-8` or `fr_FR.UTF-8`, with its order in queries, indexes and partitions.
- Publications take `publish_via_partition_root` and column lists.
- New in SQL: [`jsonpath`](../docs/develop/types.md#json-paths), [`pgp_sym_encrypt` and `pgp_sym_decrypt`](../docs/develop/types.md#encrypted-values), [`pg_trgm`'s index and `similarity`](../docs/develop/search.md#trigrams), `TABLESAMPLE`, `aclexplode`, `parse_ident`, `nameconcatoid`, `inet_client_port`, `toast_tuple_target`, and dates in quotes.

### The gateway
- [`ledgerline gateway`](../docs/operate/gateway.md) runs beside an application, and carries its connections over a few links, with many requests in a packet. It gives one address for the writer and one for the replicas.
  Clients notice no switchover, and idle ones no crash. A node takes 60,000 such sessions. `up --gateway` starts one, and `certs --gateway NAME` issues its certificate.

### Wrong answers in SQL
- After a site's disks are restored from snapshots, a consumer that has undone commits is no longer accepted by chance. One that skips ahead on purpose, just after all storage machines have restarted, must now [advance its slot](../docs/operate/change-streams.md) first.
- A change to a row type's fields builds again the indexes that compute with it, and tests such checks, or is [refused](../docs/develop/types.md#composite-types). Run `ledgerline verify` if you have changed a field's type before. A migration that changes a type and then corrects an indexed function must drop the index first.
- A routine no longer cuts or pads a row of the wrong width, except in an assignment to a whole row variable. Correct a function that now gets `42846` or `42804`, and review what it stored.
- An upsert through any view fails with `55000` if the view hides the row in its way. To revive hidden rows, upsert into the table.
- A dump never has a sequence behind its rows, and a revocation ends the role's own session that holds it up.
- A partial index whose function was replaced no longer gives a deleted row's values, or a row twice.

### Faster queries
- `FOR UPDATE` and tables under policies are [planned with statistics](../docs/develop/query-performance.md), so a job queue no longer sorts its backlog for each claim. A rare value no longer gets the plan of a common one, and `plan_cache_mode` is followed.
- Indexes serve `(a, b) IN (…)` at any length, two `IN` lists, a second key alone, and the first keys of a page's `ORDER BY`. A join by a range searches its rows. Rows whose order a query leaves open may come in another order.
- Sliding windows take linear time, and finding one table, function or type in the catalogs no longer computes them whole.

### Speed
- [Grouped calls](../docs/develop/grouped-calls.md#busy-rows) commit with far less waiting for each other, and those that keep a running balance or draw ids under a lock now use many cores.
  A call's time in a group counts against its `statement_timeout`, and `ON CONFLICT DO NOTHING` takes no lock there. A grouped call no longer keeps a right whose revocation it has seen.
- Storage nodes save their key filters, so inserts of random keys do not wait for disks after a restart. An idle node finishes at once the merges that a load has left it.
- Inserts under random keys cost the writer less: a group's probes leave together, and inner pages keep their place in a full cache. A writer with a UUID index, or one that has just taken over, no longer falls back to reading a leaf for each insert.
- A replica fetches a prepared look-up's cold pages while it waits for the writer's word. `ledgerline_engine_freshness_wait_seconds` shows that wait.
- A query on the writer is confirmed while it runs, and the `COMMIT` of a transaction that has only read no longer waits for storage. A large `DELETE` takes less time and memory.
- The writer turns commits into pages with less CPU and less waiting, and sends each batch to a quorum of the copies first. Under load, batches are up to twice as large if storage is slow to answer.
- On hundreds of storage nodes a commit takes a round trip less, and batches regain their pace at once after a stall. Commits wait less for the writer's review of a healthy fleet.
- A volume ends at 32 TiB. Writes that need more now [fail with `54000`](../docs/reference/limits.md#sizes), where they would have stopped the writer.
- Under load, many connections' short calls [run as one commit](../docs/internals/design.md#transactions), with the same answers. So do the calls that one connection has pipelined, whose cold rows are then fetched together.
  `SET ledgerline.group_calls = off` turns that off, and the view `ledgerline_grouped_statements` says [why a routine is not grouped](../docs/develop/grouped-calls.md).

### Sick parts
- Urgent repair ends on a congested link, and sooner where messages between storage nodes are lost. A pause of the object store no longer makes every storage node repeat the archive's merges, and a node that archives gives its memory back.
- While DDL on a partition waits for an older transaction, the writers of other partitions go on.
- Commits no longer wait minutes for slow storage nodes, whether the disk, link or CPU is slow: the seats that they wait for move within about a second of having a copy to move to. `status` names the slow part. Install `alerts.yml` again for the new `SlowVoters` alert.
- A writer that is starved of CPU, or whose link is narrow or lossy, [hands over](../docs/operate/monitoring.md#sick-machines) to a replica that is clearly better, and such a replica fails `/replica`. `status` and the alert `NodeSick` name the node and its sign.
- `status` does not advise `declare-lost` while new copies are being made or seated. HAProxy closes a writer's connections only once another node is the writer: install `haproxy.cfg` and `alerts.yml` again.

### Keys in any order
- Inserts under random keys, or under several ranges, no longer queue for storage. Their probes share messages and use every storage node's filters, which a failover keeps. A retry of an old key takes one round trip.
- A pipelined connection sends for the cold rows of its later prepared statements, on replicas too.
- **`storage_cache_mb` now defaults to a third of a storage machine's memory,** where it was 256, if the node can spare that and knows that it has the machine ([operations](../docs/operate/deploy.md)). Set it if other programs share the machine.
- `bench --keys servers` and `--keys random` make such keys, in the history too.

### Certificates, logins and clients
- `certs --revoke` [revokes a certificate](../docs/operate/security.md#revoking) and ends its links, and `certs --machine` issues one for a single machine. For etcd to refuse it too, install `revoked.crl` there, and then turn on the two `CRL_FILE` settings of `deploy/etcd.env`.
- [Every failed login](../docs/operate/security.md#failed-logins), to SQL or the console, is logged, and no longer appears among the recent events of `status`. A crowd of logins is served in order, and no longer times out together.
- A client whose machine is silent for 2.4 s while another session waits for its transaction loses its session. A wait for a session's advisory lock does not count, so a leader that is elected by one still has 75 s.

### Locales
A database can have [the locale `C.UTF-8`](../docs/develop/locales.md#locales). Earlier releases took that option and made a database of the locale C, which it stays. To change it, restore its dump into a new database.

### Fixed
These come besides [the bugs that stored wrong data](../docs/operate/upgrading-from-0.2.md#what-020-may-have-stored-wrongly).

**Commits and transactions**
- A function that `ledgerline verify` calls stays read-only after its exception block. It could draw from a sequence there.
- No reply rests on a commit that a failover can take back, and early results are never stale. So rows that follow a write to a hot row wait for its last commit.
- A connection that a failover ends gets `57P01`, and not `40001`. A notification waits for its commit. Statements that cannot run in a block commit at once in a pipeline.
- `SERIALIZABLE` gives `40001` if a function or a type that it uses is altered meanwhile, or a name that it called gains a function, even with `READ ONLY DEFERRABLE`.
- A cancel ends any wait for storage, and large writes obey timeouts while it stalls. A closed connection is noticed behind any pipelined input, for which the client may get a `DEBUG` notice.
- Temporary files have checksums.

**Failover and repair**
- Commits go on past a copy that makes no progress or gets no log, a slow link and a relay that reaches nobody.
- With three usable nodes in each zone, a zone and a node need no operator. For that a volume may once gain as many empty groups as it has.
- Failover works while etcd is slow, hung or split. A writer with three copies, or a node that is taking over, puts an emptied store back.
- While the metadata store is down, a commit that fits in free pages succeeds, and those that outrun the volume's groups get `53000` without holding others up.
- A stall of storage and the store ends no session for 30 s, but for listeners and holders of advisory locks, whose sessions a failover ends too. A replica's snapshot waits out a failover of up to 10 s, also between a routine's queries.
- Once every database node is upgraded, a session on a replica no longer sees a sequence go back at a switchover.
- A former writer that cannot serve ends its sessions, and one that can sends slots' consumers away.

**Disks and metadata**
- Old metadata is reported as such, where nodes reported lost commits or told you to empty their folders, and `acknowledge-loss` erases no disk for it. Nodes keep their disks under metadata that is newer than those.
- Data files that are overwritten in place, or chowned while their node is stopped, count as a copy, and so does a restore of only the changed files, unless it is from the node's last 30 s of writes. A disk whose journal has lost frames is kept, and raises `DiskSetAside`.
- On full disks a write waits up to 20 s for standbys' room, many partitions can be dropped at once, and a table that was dropped under a snapshot gives its room back.
- A nearly full storage node gives its segments to neighbours once writes are refused for it, and balancing no longer fills a small one.
- One damaged table stops neither `pg_dump` nor, once dropped, the writer. Nor does a damaged map of free pages halt it.

**Backups**
- A listing that fails in part is an error, where `restore` left out the newest commits. `restore` says when a cluster already has a volume. A read-only restore lists no temporary objects.
- One refused write no longer ends snapshots or leaves a gap. A late archive keeps its log until half of the free disk has gone. Bases land over slow links.
- A copy of the disks gets a timeline of its own. If the archive's store fails over to an older copy, the backup goes on from where that ends.
- The archive's veto asks nodes that start late, and leftovers in a mount point are not believed once the volume has gone on from the real archive.
- Retention leaves out the time in which nothing is archived, and a restore holds its moment.
- Storage scrubs the archive and replaces damaged bases, reading up to 24 MB/s, which some stores bill for. `--verify` reports a deleted oldest object, and a lost window between two gaps.

**Imports and change streams**
- A slot moves when the cursor or loop that reads it has ended, so a procedure that fails in such a loop gets the whole batch again. Confirmations are heard under a backlog.
- A slot's bound counts its tables' descriptions. A slot may use all but 4 GB of the free room. After a volume's first epoch, LSNs start at a random number.
- A first copy passes forced row security and `NOT VALID` checks, and obeys `stop_lsn`. A PostgreSQL subscriber goes on if the writer fails as one ends. `disable_on_error` commits what precedes the error.
- An old snapshot's write to a streamed table gets `40001` after `RENAME VALUE`.
- A hangup in `--finish` opens the source.
- **`import --return` fails back to PostgreSQL,** and `--finish` no longer prints a statement that opens the source. That could open one which was behind, and guessed its sequences. Use the command also for a source that an earlier release closed, once every node is upgraded. Such a source gets the connection limit of Ledgerline's database.
- Commits in a change stream lie at least 64 positions apart, so a consumer that restarts from a position plus a message's length skips none. A source without its timeline's history file can be followed.
- `--finish` notices a migration during the schema's copy or after a shared one, and changed aggregates, views' defaults, domains' types and default revokes. `import` stores the source server's settings for the database, and warns of its locale's letters.

**Security**
- A partition's or a domain's code no longer runs with another role's rights. An upsert cannot reach a row that a `security_barrier` view hides.
- Errors quote no hidden row from a key's action, an index build or a barrier view's cast. Neither the log nor the console has a subscription's rows or a subscriber's `RAISE`.
- A new certificate has no end unless `--valid-for` gives one.

**Schema changes and dumps**
- Concurrent builds, rebuilds and drops of indexes hold up no reader or writer, lock no row, end on a growing table, and obey `lock_timeout`. They and DDL on partitions give way in a deadlock. A cancelled rebuild or drop can leave an invalid `NAME_ccold`.
- `RENAME VALUE` waits for the enum's writers, and a routine sees DDL that committed during its last statement. `LOCK` obeys `ONLY`, and takes new partitions.
- Views follow renamed and added columns without a subquery. A view that 0.2.0 stored gets its columns' collations when it is replaced.
- A routine or a view that 0.1.0 or 0.2.0 bound to a system relation keeps its columns and types.
- Dumps restore with `-j` and `--disable-triggers`, and with what relies on a partitioned table's key. `system_user` and `json_value` are plain names.

**Queries**
- A condition guards later ones though it has a call, and guards an index's search value. A duplicate key does not wait for a mere row lock.
- Nested subqueries and CTEs no longer take exponential time, and `EXPLAIN` shows a shared part once. It, decoding, GIN searches and the catalog's views are charged, and so can get `53200`.
- More sorts, groups and joins spill. `COPY` reads lines of up to 1 GB. Many old snapshots no longer hold 2 MB each outside the memory budgets.
- These work as in PostgreSQL: `GRANTED BY`, variadic aggregates, `EXCEPT` in a recursive term, stored `regclass` arrays, a field named `xmin`, indexes on `age` and on casts to domains, inserts through a view into a closed schema,
  `ts_headline`, an `xid8` in JSON, and the name that a scalar subquery takes from its star.

**Drivers**
- JDBC logs in through the shipped PgBouncer file, and its `CallableStatement` works. Binary arrays and rows may carry another database's OIDs.
- Arrays of users' types have their names, views' columns are described as theirs, and `pg_locks` has transactions' ids.
- A pause within a request is not idleness, unless it holds others up.

**Commands and alerts**
- `status` and `psql` take no other cluster's node for their own, and `psql` ignores `PGSERVICE`. `remove` waits until the node has stopped.
- `verify` goes on past a table that it cannot check, and `--table` takes a partitioned one.
- `MetadataMemberMissing` and `CopyMissing` are new alerts, and `NodeDown` counts a node that waits for `adopt`. A subscription's error and the archive's lag outlast a change of writer.
- While a rolling restart changes `archive`, `status --wait` lets it go on until the new archive is in use, and from then on only if that can be restored.

## 0.2.0
### Added
- [Partitioned tables](../docs/develop/partitions.md).
- [Backups](../docs/operate/backup.md) to S3 or a folder, and `restore` to any moment.
  `down` waits up to 8 s for the archive.
  A site that is put back to copies older than its archive does not open until `overrule-archive`.
- [Standby copies](../docs/operate/sizing.md#sizing-the-storage-fleet), which use spare disk while a zone is out, or always with `standbys = "always"`.
- [Logical replication](../docs/operate/change-streams.md) in both directions, with slots that outlive a failover, and `ledgerline import`, which moves a live PostgreSQL in. `pg_lsn`, `xid8`, `pg_xact_status` and the snapshot functions.
- [More databases than one](../docs/develop/sql-support.md#databases), with templates. `VALID UNTIL` and `CONNECTION LIMIT`.
- [Monitoring](../docs/operate/monitoring.md): `status` names a transaction that others wait behind. `pg_blocking_pids`, wait events, `pg_stat_statements` and its kin, all of `EXPLAIN`'s options, and a Grafana dashboard.
- Plans by statistics, with `ANALYZE` and `pg_stats`. [Parallel](../docs/develop/query-performance.md) scans, joins, index builds, `verify` and `COPY`. `VACUUM FULL` frees space, and so locks its table.
- [GIN indexes and text search](../docs/develop/search.md). [Domains, composite columns, `bit` and unlogged tables](../docs/develop/types.md). Row security, column privileges and grant options.
  Writable views, `INSTEAD OF` triggers, append-only rules, polymorphic functions and `CREATE AGGREGATE`.
- `COPY`'s `ENCODING` and `WHERE`, and day-first dates.
- `make package` builds a Debian package and a tarball. Remove a hand-installed program and unit first. `--version` names the commit and formats.
- [Upgrades without a stop](../docs/operate/upgrade.md#upgrading), from this release on.
- [Transactions larger than memory](../docs/reference/limits.md#large-transactions).
- [`LISTEN` and `NOTIFY`](../docs/develop/transactions.md#notifications), and [exported snapshots](../docs/develop/transactions.md#exported-snapshots), and so `pg_dump -j`.
- `information_schema`, the index-property functions, and `int4send` and its kin.
- Quicker reads, and inserts into a ledger larger than the cache.
- The commands `adopt` and `declare-lost`, the setting `relays_above_nodes`, and new metrics and alerts.
- `deploy/haproxy.cfg`, `deploy/pgbouncer.ini`, a `Dockerfile` with a compose file, `make build-pgo` and `make check`.

### Fixed
- `CREATE TABLE AS`, `ADD PRIMARY KEY` and rewrites ended their own snapshots, so a restore could leave a large table without its key.
- One large `DELETE` overran the memory budget.
- On an upgraded volume, a stranger could tell which roles exist.
- Npgsql found no array types, pgjdbc and asyncpg did not prepare again after DDL, and `sslnegotiation=direct` failed.
- A moment without file descriptors removed every time zone.
- A replica accepted a password just after it was changed.
