# A return left both sides open, or unequal

Found by a model that tried the admitted bugs on real processes.

## How it showed
`--return --skip-comparison` opened a source with 12.34 where Ledgerline had retyped the column and held 1234. And after `--accept-loss` both sides took payments.

## Cause
Only the columns' names were compared. `--accept-loss` never closed Ledgerline, since nothing on the source said which database it had moved to.

## Fix
Types are compared too. The source's note now has the cluster's id and the database's OID, so `--accept-loss` closes that one if it answers, and refuses another of that cluster. The first fix noted only the name, and a model that tested it had staging's database closed in place of production's (W13403). It also waited for ever for a Ledgerline that let it in and could not commit (W13404), and now gives that 10 s. One that does not answer cannot be closed, and nor is one that 0.3.0 moved to. The command says so.
A one-sided rewrite that keeps the type is still missed by `--skip-comparison`, which reads no row.

## Test
`a_source_that_lacks_anything_stays_closed_and_ledgerline_stays_in_use` and `a_return_with_loss_closes_the_database_that_the_source_first_moved_to_and_opens_the_source`. Both fail with the program of 0.3.0. `a_return_with_loss_closes_no_namesake_in_another_cluster` is for W13403, and `a_return_with_loss_opens_the_source_though_ledgerline_cannot_be_closed` for W13404.
