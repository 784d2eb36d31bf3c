# W143, W144: etcd's proxies were refused, and parts could stay behind

## How it showed
- **W143.** With two or more of etcd's gRPC proxies as endpoints, every call failed with "etcd gave no header". That came with the
  fix of [O3](O3-two-stores-granted-one-epoch.md). An endpoint that was listed twice also counted twice, so a stray member could outvote a sound one.
- **W144.** The parts of a large write that was given up stayed in etcd for good, if the key's later values were small.

## Cause
An endpoint is held against the others by its list of members. A proxy answers that question itself, with no ids and no header.

A small write deleted parts only if the key held their index.

## Fix
A proxy is judged by the header of a read, which has the cluster's id and that of the member behind it. A repeated URL is dropped.

Every write deletes all parts that it does not need.

## Cost
Behind proxies, a stray member that has kept the cluster's id is not noticed. Storage nodes still serve only one claim in an epoch.
Each write has one more operation in its transaction. Parts still gather for as long as every write of a key fails.

## Test
`proxies_serve_as_endpoints`, `a_member_that_has_become_a_cluster_of_its_own_is_not_believed` and
`a_write_removes_the_parts_of_one_that_never_ended`, in `crates/meta/tests/store/etcd.rs`. The test before the last races three writers of
large values, while calls are given up and members are killed.
