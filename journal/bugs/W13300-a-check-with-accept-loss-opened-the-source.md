# `import --check --accept-loss` was taken for a return with loss

Found by a model that was fixing W11802, as its kin.

## How it showed
The program of 0.3.0 accepts `--check --accept-loss`, though it refuses `--accept-loss` without `--return`. By the code it then opens a source that has moved, although `--check` is to change nothing. Only the acceptance was run.

## Cause
As in [W11802](W11802-a-command-ignored-its-etcd-prefix.md): `--check`, `--abort` and `--finish` each conflict with `--return`, which excused it.

## Fix
Each option of one step conflicts with the other steps.

## Test
`no_option_excuses_another_from_what_it_requires`.
