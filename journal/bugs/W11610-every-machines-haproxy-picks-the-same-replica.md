# With the shipped `haproxy.cfg`, every application's machine sends all its reads to the same replica

Found by a model testing what the product assumes of its surroundings.

## How it showed
- **Promise:** port 5433 goes "to the fresh replicas", and "run it on each application's machine" (docs/operate/proxies.md). "Add more to scale reads" (docs/operate/deploy.md).
- **Needs:** plain use.
- **Shows:** twelve HAProxy processes, each with a client from 127.0.0.1, chose one replica of two twelve times. 2 of 2.
- **Control:** with twelve different addresses of clients, 7 and 5.
- **Cause:** `balance source` hashes the client's address (HAProxy's manual, `balance`), which is 127.0.0.1 on every machine. The stick table already keeps a client's connections together, so the first choice could be random.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11610-every-machines-haproxy-picks-the-same-replica.py) is expected to fail.
