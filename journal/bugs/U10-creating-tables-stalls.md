# U10: creating thousands of tables could take over a minute

## How it showed
`isolation::a_schema_of_thousands_of_tables_is_dropped` failed in CI. Alone it took a few seconds. Among the server's
other tests on a busy machine, its first statement, which makes 3,000 tables, gave no reply within the tests' 60 s.

## Cause
There were two. `CREATE TABLE` saves its table more than once, and each later save went through the whole catalog to
link types, so the work was quadratic. That was most of the processor time, but mending it did not stop the failure.

The other was the kernel's one lock on the process's mappings. Each stored expression mapped and unmapped two stacks of
64 MB, and the system's allocator, which only the tests used, called `mprotect` as each thread's heap grew. That came to
some 30,000 calls, each of which queued behind the other tests' page faults, whose threads had often lost their cores.
Samples of the threads showed them waiting in `mprotect`, `mmap` and `munmap`.

## Fix
A save links types only if it changes the table's row type, or mentions a user's type. A small expression is walked on
the stack that the thread has. The server's tests use the product's allocator.

## Test
`only_a_change_to_its_row_type_makes_a_saved_table_relink_the_catalog`, and the test that failed, whose statements and
deadline are as they were.
