# D105: the documented change of authority stops all traffic through the shipped HAProxy

Found by a model testing what the deployment assumes.

## How it showed
**Promise:** docs/security.md, "Change the authority": "Append its `ca.pem` to everyone's, clients' too, and restart etcd's members in turn. Then install its `node.*`." P307, P181. **Needs:** an operator's step.
**Shows:** the steps as written, with the new authority appended to HAProxy's `ca.pem` too. Once the nodes take up the new certificate, every check fails with "SSL handshake failure". HAProxy closes the open session, and 30 s later still refuses new ones on both ports. `status` is healthy (2 of 2).
**Control:** HAProxy is restarted along with etcd. No session is lost when the certificate changes.

## Cause
deploy/haproxy.cfg checks with `ca-file`, which HAProxy reads only at a start or reload. The procedure restarts etcd alone. "Recover from a leak" leaves HAProxy out too, and both leave out PgBouncer, which is also given `ca.pem` (neither tried). If the cure is a reload, see D102.

## Fix
The procedure was wrong, since HAProxy cannot be made to read the file again by itself. Both procedures now restart HAProxy and PgBouncer wherever they restart etcd. Checking without `ca-file` would have needed no step, but would let anyone on the path answer the checks.

## Test
The script that showed it followed the document, and passed with the new steps. It was then removed, and no test is left: only the document changed, so a test of the programs would pass without the fix. PgBouncer was not tried.
