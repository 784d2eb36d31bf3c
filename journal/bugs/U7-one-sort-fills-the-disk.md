# U7: one sort could fill the disk

## How it showed
A large sort or cursor wrote to its temporary file until the disk was full. Other clients' statements then failed, and
so could a storage node on the same disk.

## Cause
Nothing looked at the free space.

## Fix
A temporary file looks at the disk each time that it has grown by 16 MB, and its statement fails with `53100` rather
than leave less than a twentieth of the disk, or 4 GB if that is less.

## Cost
A large sort cannot use the reserve.

## Test
`disk_reserve::tests::the_reserve_is_a_share_of_a_small_disk_and_fixed_on_a_large_one` checks the rule, and
`only_a_small_file_may_use_the_reserve` writes a real file with the whole disk as the reserve. No test fills a disk.
