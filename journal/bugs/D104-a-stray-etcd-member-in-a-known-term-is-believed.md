# D104: an etcd member that becomes a cluster of its own in a term that nodes know is believed, and there is no failover

Found by a model testing what the deployment assumes.

## How it showed
**Promise:** docs/design.md: we "use no etcd endpoint that is not one cluster with the others". P75. **Needs:** a rare mixture.
**Shows:** one member's folder is copied, and etcd later holds one election. The member is started from the copy with `--force-new-cluster`, out of its peers' reach, as in the crate's own test. The other two pause for 6 s, and are well from then on. No node logs "is not used". The nodes move to the stray member and stay: `status` calls the store an old copy, and sends the operator to a runbook section that ends in emptying it. The writer is killed, and nobody takes over in 30 s, while the two real members take writes (3 of 3, on etcd 3.4 and 3.7; one more run on 3.7 was undecided, as the stray member did not answer). The stray member took no write.
**Control:** the copy is made after the election. All three nodes refuse the member, and a replica takes over.

## Cause
`check_unity` in crates/meta/src/etcd/unity.rs skips the survey for a cluster id, member id and term that it has trusted before. It takes a new election to give a new term, but a copy of term 2 elects itself into term 3 again. `trusted` also outlives the connection on which it was earned. operator.md has this as a lead.

## Fix
Each read asks for the list of members too, at the same time and on the same channel, and an endpoint is trusted only with the list for which it was surveyed. A stray member lists only itself. Tying the trust to a connection was weighed, but the channel redials unseen. The cost is one more small request for each read, which etcd answers from memory.

## Test
`a_stray_member_is_not_believed_in_a_term_in_which_it_was_trusted`, in `crates/meta/tests/store/etcd.rs`.
