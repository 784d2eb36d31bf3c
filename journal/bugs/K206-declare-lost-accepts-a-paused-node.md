# `declare-lost --config` takes a paused node whose queue of connections is full for a dead one

Found by a model that tried the admitted bugs on real processes.

## How it showed
After 4,097 abandoned connections to a paused node's HTTP port, `declare-lost --config` accepts it. With `--dir` it refuses. It needs: a full queue of connections.

## Cause
`is_held` in `commands/running.rs` takes a timeout for no process.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K206-declare-lost-accepts-a-paused-node.py) is expected to fail.
