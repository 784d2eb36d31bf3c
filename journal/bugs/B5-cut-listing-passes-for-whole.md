# B5: an S3 listing that was cut short passed for whole

A model testing backups found it.

## How it showed
One page was answered with 200 and an error document. `restore` succeeded with 3 of 8 rows.

## Cause
The `object_store` crate reads any XML document as a last, empty page.

## Fix
The HTTP client checks each page first. It must be a listing, whose `IsTruncated` agrees with its token. Any other
answer is retried.

## Test
`a_page_must_say_that_it_is_the_last_or_name_the_next` in `crates/host/src/real/listings.rs`.
