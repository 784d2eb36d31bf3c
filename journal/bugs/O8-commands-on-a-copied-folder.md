# O8: commands on a copied folder acted on the original

## How it showed
A running local cluster's folder was copied. `up` on the copy started nothing and reported success, `DROP TABLE` in
`psql --dir COPY` dropped the original's table, and `down` on the copy stopped the original.

## Cause
A process was known by its id and start time, and a node by its name and address. A copy has all four.

## Fix
The folder's path, device and inode are recorded beside the start time, and given to the node, which repeats them in its
reports. A process or a report from another folder is not the cluster's own. `status --dir` says whose it is, and the
other tools refuse. The folder counts as the same if either its path or its inode is, so that it can be renamed.
A busy or paused original may not answer in time, so the tools also refuse if the copied records name a live process of
another folder and that node's ports are taken.

At first only `--dir` was guarded, and `--config COPY/cluster.toml` still led to the original. A file of that name is now held to the same
check if the folder's `run`, `data` or `logs` lies beside it, since a backup may well leave `run` out. A file that was copied out with only the secrets, to manage the cluster from elsewhere, is not.

## Cost
A tool that is given `--dir` asks the nodes once more before it begins, which takes 0.8 s if one is paused.

## Test
`commands_on_a_copied_folder_leave_the_original_alone` and `a_copied_folder_is_known_for_one_while_the_original_is_silent`
in the cluster suite's `slips.rs`, and the two tests after those for `--config`.
