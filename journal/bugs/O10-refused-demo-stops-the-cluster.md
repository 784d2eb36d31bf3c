# O10: a `demo` that refused to run stopped the cluster in its folder

## How it showed
`demo --dir D` on a running cluster said that it ran with other settings, and then stopped all of it.

## Cause
The demo ended with `down`, whatever had happened.

## Fix
It notes the processes that run before it begins, and spares those.

## Test
`a_demo_that_refuses_to_run_leaves_the_cluster_in_its_folder_running` in the cluster suite's `slips.rs`.
