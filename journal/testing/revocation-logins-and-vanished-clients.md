# Revocation, logins and vanished clients

The code of 811f45ee was tried on real clusters, mostly with a network namespace for each node. The builds have the `edit` profile, and the machine's 32 cores had loads of 80 to 330.

## What broke
| Bug | Outcome |
|---|---|
| [W8550: a leader loses its advisory lock in a brief outage](../bugs/W8550-a-leader-loses-its-lock-in-a-brief-outage.md) | Mended |
| [W8551: a lossy link passes for a dead machine](../bugs/W8551-a-lossy-link-passes-for-a-dead-machine.md) | Mended in part |
| [W8552: the shipped etcd settings need a revocation list](../bugs/W8552-the-shipped-etcd-settings-need-a-list.md) | Mended |
| [W8553: a cancel waits behind a crowd that fills the port](../bugs/W8553-a-cancel-waits-behind-a-crowd-that-fills-the-port.md) | Open |
| A wrong console token left no line | Mended |
| The set-up said to copy the whole secrets directory, which may now hold every machine's key | The guide and `certs` now except `machines/` |

## What held
- **Revocation.** A cluster and secrets of 24123688 were upgraded halfway, renewed, revoked and upgraded fully, under load. All 15,053 acknowledged payments were found.
  The leaked certificate reached only the old nodes, and then none. HTTPS connections ended only if they had it. etcd refused it on both ports. `up` opened an old directory, and a revocation worked there.
- **Bad lists.** Running nodes reported an older or missing list. A node refused to start on a damaged one. As the manual says, a node that restarted on an older list admitted the leaked certificate again.
- **Failed logins.** Of 27 ways to fail, 26 left exactly one line. The other sent half a startup packet and left, which the manual counts as no login. Quotes, backslashes, control codes and direction marks in names were escaped.
- **Live holders.** None was ended while idle, busy, not reading or stopped by `SIGSTOP`, nor when the writer ran for a tenth of the time or was stopped for 4 s.
- **Crowds.** Beside 12,000 silent connections or half handshakes, a login took at most 0.1 s. With 9,600 and 12,600 clients on a starved writer no login failed, and all 96 health checks passed at a load of 156.
  At a load of 330, three of 70 failed, and the cause was not traced.
- **The two `unsafe` blocks** in `server/src/tcp.rs` were read, and stay. The handle is emptied before every close. None of socket2, rustix and nix reads `TCP_INFO`, and a safe borrow would need a second descriptor for each client.

## Not tried
`deploy/compose`, whose etcd is given no list; `scripts/rehearse.sh`; and cancels over TLS during a crowd, which wait their turn by design.

## The suites
The 43 cluster tests of access, certificates, logins, the console, HAProxy and health passed. Of the `server` suite's 799, 796 passed. Two tests of `cold_keys` and
`writes_and_queued_triggers_that_do_not_fit_go_to_disk` failed at loads of 145 to 330, and passed when run by themselves.
