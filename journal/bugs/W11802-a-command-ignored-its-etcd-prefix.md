# A command ignored `--etcd-prefix`, and acted on the other cluster

Found by a model testing upgrades and the operator's tools.

## How it showed
`remove db-2 --config production.toml --etcd-prefix /staging/` removed production's node.

## Cause
clap excuses an option that another requires if it conflicts with a third that is present. `--config` conflicts with `--etcd`, so the prefix passed without it, and was never read. `--secrets`, `--no-tls` and `--insecure` were ignored beside a file too.

## Fix
They are refused beside `--dir` and `--config`. `LEDGERLINE_SECRETS` is only a default, so it is still allowed there. The same cause gave [W13300](W13300-a-check-with-accept-loss-opened-the-source.md).

## Test
`no_option_excuses_another_from_what_it_requires` tries every pair of options of every command. It found eight more pairs after the first fix.
