# Certificates that expire, and how they are reloaded

**Decision.** One thread in each process compares the files' contents every second, checks the authority, the certificate and the key as a set, and swaps one pointer.
Links, SQL, HTTP and the etcd client read that pointer for each new connection. A new real cluster's certificate lasted a year, until [N120](bugs/N120-a-default-certificate-stops-the-cluster.md). Now none has an end unless one is asked for.

**Problem.** Certificates were valid until the year 4096, so a leaked `node.key` was good for ever. A renewal needed a rolling restart, which nobody does every year.

## Noticing new files
None of these is on a hot path, so they were weighed and not measured.

| Option | Verdict |
|---|---|
| `SIGHUP`, as in PostgreSQL | A second step on a thousand machines, and one that is forgotten shows only at the expiry. |
| inotify | Needs more code to follow a mounted secret, whose symbolic link is swapped. |
| Read the files for each handshake, as etcd does | A slow disk would hold up a failover's connections, and each half-copied moment would fail some. |
| rustls's certificate resolvers | They cover neither the authority, nor the etcd client, nor SCRAM's channel binding, which must use the certificate that this very client saw. |
| Compare contents each second | Chosen. It costs three small reads. |

Files count once two looks agree, since the first half of a list of two authorities is a valid file. A certificate must also be acceptable to the authority that the process trusted
until now. Otherwise another cluster's folder, copied to one machine, would be taken up in silence, and cut that node off at its next reconnection.

Open connections are left alone. Closing them would make each renewal a small outage on every node at once. The price is that a leak still needs restarts.

## Who gets an end
| Folder | Life | Why |
|---|---|---|
| New, from `certs` | 365 days | The authority's key stays off the nodes, so a leak from a node runs out. For the same reason a renewal has a new key. |
| Made by 0.1.0 | No end, until `--valid-for` | Adding a host by the old guide must not start a clock that nobody watches. |
| Made by `up` | No end | The authority's key lies beside it, so an end protects nothing. Nodes that renewed it themselves would need to write to the folder, and to agree on who does. |

## What it costs
An end is a date, so **a machine whose clock is past it can open no connection.** Until now any date would do. It costs that node's time, and never an answer.
The beginning stays in 1975, so a clock that is behind, which is the usual fault after a reboot, does no harm. Ignoring dates between nodes would have kept
the old freedom, but the node port is the one place where a leaked key matters.
