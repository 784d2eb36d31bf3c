# D101: after etcd's machines hang and are reset, nodes wait for ever in a TLS handshake, and there is no failover

Found by a model testing what the deployment assumes.

## How it showed
**Promise:** docs/promises.md: "A replica takes over by itself". The runbook's MetadataUnreachable: "Restore two of etcd's three members, and restart no Ledgerline node until then." checks/PROMISES 43: "One etcd member is never missed." P73, P343. **Needs:** an ordinary fault (a pause, then a power cut).
**Shows:** three etcd members on mutual TLS, as shipped, are paused for 30 s and then lose power, so that no reset reaches their clients. All three come back and take writes. No database node has reached etcd 30 s later. The writer is then killed, and nobody takes over in 30 s; `status` says only "A replica takes over once it can claim the epoch" (3 of 3, on etcd 3.4 and 3.7). One run with a hang of only 18 s recovered.
It can also lie hidden. With only two members hung and reset, `status` is healthy and every node's metric says reachable. The later loss of the third member alone then ends failover (1 of 1, and its control passed). A restart of a replica cured that.
**Control:** the members hang as long, but are killed with their machines alive, so their connections are reset. A replica takes over.

## Cause
`connect` and `Tls::options` in crates/meta/src/etcd.rs take `with_connect_timeout` to cover the whole dial. In tonic 0.14 it covers only TCP's part (`set_connect_timeout` in transport/channel/endpoint.rs). The handshake has a limit only if `ClientTlsConfig::timeout` is set. TCP keepalive is off, and HTTP/2's pings begin only after the handshake. Between 13 and 20 s into the hang the pings end the old connections, and the channels dial again. The hung machine's kernel accepts, and acknowledges the ClientHello (`ss` shows 891 bytes sent and none received). The client never sends again, so it never learns that the socket is gone. Each later call queues behind that dial, and `Member.connection` is replaced only for a new certificate. Storage nodes use the same client and have no `metadata_reachable`.

## Fix
A handshake has five seconds, after which the channel dials again.

## Test
`a_handshake_that_is_never_answered_is_given_up`, in `crates/meta/tests/store/etcd.rs`.
