# The manual, followed by a newcomer

A model that had read only the README and the manual carried out eight tasks, and then compared the rewritten pages with their former text at 1132dd57.
It found no loss and no wrong answer. The program was a release build of 1132dd57. Real clusters ran as plain processes of root in a network namespace, with three members of etcd 3.4.

| Task | Result |
|---|---|
| Getting started | As written |
| A cluster from `deploy/`, and psycopg through a gateway with `verify-full` | Worked, once etcd's members connected from an address in the certificate |
| Failover, switchover, an empty disk, `remove`, `adopt` | Worked. An idle session outlived the writer. A request sent at the instant of the kill got `08007`, as the page allows |
| An encrypted archive in S3; a read-only restore and a whole one, to the log's `started` | Both had the 1,992 rows from before the `DELETE` |
| Rolling upgrades from 24123688 and from 9a1d0d8e, with a directory archive, at 300 payments a second | Every acknowledged payment was found, and `verify` and `backups --verify` passed |
| A clone, a snapshot, a standby region, a planned move, a promotion after a kill, and `rejoin` | As written |
| Renewing and revoking the certificate, changing passwords, and the log | Worked. No planted secret reached the log |
| `import` from PostgreSQL 15, `--finish --way-back`, and `--return` | Worked |

## Faults of the program
None is fixed, and none has a script. The manual now describes each.

| Id | What happens | To see it |
|---|---|---|
| W10000 | DDL inside a routine leaves no line in the log, unless it changes a role. The page for auditors read as if all DDL did | `DO $$ BEGIN GRANT ALL ON u TO r; TRUNCATE y2; DROP TABLE y; END $$` |
| W10001 | After an upgrade, the old program reports `UNAVAILABLE` and every node as down, on a healthy cluster | `status --config` of 24123688 |
| W10002 | `restore` prints nothing for 60 s before it says that etcd's certificate is not trusted | `restore --config`, with new secrets and the old cluster's etcd |

## Faults of the pages
- Three steps gave `status --wait` without its seconds, which is a usage error.
- A restore may share the old etcd, but the steps did not say that it then needs `etcd-ca.pem`, `etcd.pem` and `etcd.key`.
- The upgrade from 0.2.0 never said to install the program, linked to the wrong page for `import`, and pointed to a statement that `--finish` no longer prints.
- The migration's example failed on a source with a private authority, and did not say that the database nodes connect to the source.
- `LEDGERLINE_MACHINE_ID` was said to overrule the machine's ids. It does so only once the name has been bound with it.
- A removed node counts as down until it leaves the file.

## Against the former text
The guarantees, backups, regions, runbook and operations kept every promise and limit, but for two. The page on power cuts had dropped "at most one old or damaged disk".
The regions' set-up no longer said that the source's database nodes need the setting `archive` themselves.

## Not tried
systemd, the Debian package, containers, separate machines or users, the console, HAProxy, PgBouncer, a change of the authority, PostgreSQL 18 as a source, and the commands of disaster recovery.
The added `ssh … mkdir` and the restart that starts the feed come from reading.
