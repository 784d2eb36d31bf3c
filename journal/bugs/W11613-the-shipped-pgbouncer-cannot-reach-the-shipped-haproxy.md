# With Debian's usual `/etc/hosts`, the shipped PgBouncer file never reaches the shipped HAProxy

Found by a model testing what the product assumes of its surroundings.

## How it showed
- **Promise:** 62 and 96, and docs/operate/proxies.md.
- **Needs:** the line `::1 localhost`, which Debian installs, and IPv6 on loopback.
- **Shows:** PgBouncer dials only `[::1]:5432`, three times a second, and its client's login hangs until it times out. HAProxy itself works. 2 of 2, with both files' own listening addresses and ports, in a private network.
- **Control:** without that line it works.
- **Cause:** deploy/pgbouncer.ini has `host=localhost`, for which Debian's PgBouncer, with c-ares, tried only the IPv6 address. deploy/haproxy.cfg has `bind :5432`, and "if unset, all IPv4 addresses of the system will be listened on" (HAProxy's manual, `bind`). Nodes' certificates have 127.0.0.1 too.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11613-the-shipped-pgbouncer-cannot-reach-the-shipped-haproxy.py) is expected to fail.
