# K102: the checker did not restart a node that it had stopped

Found by a model running the outside check on a fresh seed.

## How it showed
`together-rolling` ended a storage node, never started it again, and gave up after 60 s.

## Cause
The checker asked `/proc` whether the process ran. While a process ends, a listing of its threads can miss those that are left. So `terminate` saw it gone, and `start` then saw it running. `status` plays no part in that, so the product is not at fault. `kill` had been given a wait for the same reason.

## Fix
A networked cluster asks for its child's exit status, which changes once. A local cluster's nodes are not the checker's children, so their threads are counted. [A review](../reviewed-tests.md) saw the misreading in 1 of 300 stops.

## Test
`together-rolling`, with the seed 165764005, and `checks/promises/test_cluster.py`.
