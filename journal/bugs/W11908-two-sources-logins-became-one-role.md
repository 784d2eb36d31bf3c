# The logins of two managed sources became one role

Found by a model testing imports and change streams.

## How it showed
Two servers each had a login `app`. After both were imported into one cluster, the shop's password could update the payroll.

## Cause
A managed server hides every verifier, and two empty ones counted as equal. The role's noted origin was used only to excuse a difference.

## Fix
Where a verifier is hidden or absent, origins that differ refuse the import. The first fix demanded an origin on both sides, and a model that tested it showed that a hidden password then still passed for an absent one (W13400). That also stops two providers' `master` logins, so the operator renames one, or sets `ledgerline.imported_from` as the message says, to say that they are one.

## Test
`a_login_whose_password_is_hidden_is_not_taken_for_another_of_its_name`. It fails with the program of 0.3.0.
