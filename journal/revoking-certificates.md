# Revoking a certificate

**Decision.** `certs --revoke` signs an X.509 revocation list. A node adds each list that it sees to a set that only grows. A link is checked against that set
after its handshake, and a task of its own shuts its socket when a certificate of either end joins the set.

**Problem.** A copy of a replaced certificate could still order a switchover ([N110](bugs/N110-a-replaced-certificate-still-opens-the-cluster.md)). The only cure was a new authority and a restart of everything.

| Option | Verdict |
|---|---|
| Give the list to rustls's verifiers | Not built. They judge only at the handshake and only by the present file, so open links and older lists would each need a second mechanism |
| A set of serial numbers in the process | **Chosen.** One mechanism refuses new links, ends open ones and outlasts a bad file |
| Keep the list in etcd | Not built. Whoever has the leaked key can write there, and nodes must work while etcd is down |
| A renewal revokes the old certificate | Not built. Files reach machines one at a time, so each renewal would cut off those that come last |
| Wait for the revocation in the link's own task | Not built. Each wake-up for a message would poll that wait too |

One shared certificate does not make revocation useless: renew, and then revoke the old one, which `replaced.pem` keeps for the purpose. The nodes' links then end once and are dialled again.
But that touches every machine, so `--machine` issues certificates that can be revoked alone. All certificates still have the same rights.

The list is in DER, and its signature is checked only to find damage. A list by an authority that is no longer in `ca.pem` counts unchecked, or the documented change of authority would need another step.

`deploy/etcd.env` first named the list by default. etcd then refused everybody wherever the file had not been installed ([W8552](bugs/W8552-the-shipped-etcd-settings-need-a-list.md)).
The settings are now turned on at the first revocation, which restarts etcd anyway.

**Left open.** etcd checks the list only for new connections, so its members must be restarted. Clients of SQL and HTTPS, and the nodes' etcd client, do not check a server against the list.
