# PostgreSQL's security advisories, each tried here

The tests are in `crates/sql/tests` and `crates/server/tests/server`. A name that ends in `.sql` is a script whose expected output was
recorded from PostgreSQL 15, and the others are Rust files. A star marks an attack, or a close
relative, that worked here until it was tried. The list runs to PostgreSQL 15.18.

| CVE | What it is | Test |
|---|---|---|
| 2007-6600, 2009-3230, 2022-1552, 2024-0985 * | An owner's function runs as, or resets its role to, whoever maintains the table | `owners_code.sql`, `security.rs` |
| 2009-4136 * | That function leaves a setting or a temporary table in the session | `owners_code.sql` |
| 2020-25695 * | That function defers a trigger to the caller's commit | `owners_code.sql`, `schedules/security.txt` |
| 2007-2138, 2018-1058, 2019-10208, 2020-14349 * | An object on the search path or in `pg_temp` captures a name | `name_capture.sql` |
| 2006-0553, 2024-10978 * | `SET ROLE` or `SET SESSION AUTHORIZATION` ends at the wrong role | `advisories.sql`, `security.rs` |
| 2016-2193, 2023-2455, 2024-10976 | A cached plan outlives a change of role | `advisories.sql` |
| 2014-8161, 2021-3393 | A constraint's error quotes a row that the role may not read | `advisories.sql` |
| 2017-15099, 2018-10925, 2023-39418 * | A part of a write, such as `ON CONFLICT` or `MERGE`, skips a privilege | `advisories.sql`, `privileges.sql` |
| 2021-32028, 2021-32029 | A multiple assignment returns other columns' memory | `advisories.sql` |
| 2017-7484, 2019-10130, 2025-8713 | A leaky function sees hidden rows, through the planner's statistics | There are no statistics. `view_security.sql` tries it on the rows themselves |
| 2024-7348 * | `pg_dump` is sent through a view that replaced a table | `view_security.sql` |
| 2014-0060 | A member of a role grants it without `ADMIN OPTION` | `privileges.sql` |
| 2012-0866 | A trigger is made without `EXECUTE` on its function | `privileges.sql` |
| 2020-1720, 2025-12817, 2026-6472 * | A form of DDL lacks its check of the owner or the schema | Those forms are refused. `privileges.sql` tries the ones that exist |
| 2014-0062 | DDL looks a name up twice, and finds two tables | DDL claims the table that it found, and starts again if that has changed. `schedules/security.txt` tries it from within |
| 2023-5870 | `pg_signal_backend` reaches a superuser's process | `predefined_roles.sql`, `security.rs` |
| 2017-7546 * | An empty password is accepted | `advisories.sql`, `security.rs` |
| 2019-10164 | A long SCRAM verifier overruns a buffer | `advisories.sql` |
| 2021-23214 | Plaintext sent before the TLS handshake passes for encrypted | `login.rs` |
| 2026-6479 | Endless requests for encryption overflow the stack | `security.rs` |
| 2013-1899 | A database name that begins with `-` is read as an option | It is only compared: `login.rs` |
| 2015-0244 | After an error, part of a message is read as the next one | Messages are read whole: `bad_input.rs` |
| 2026-6478 | Secrets are compared in variable time | Not tested. The SCRAM library does so, but with a hash of the client's proof, which a client cannot steer. There is no MD5 login |
| 2014-0064, 2021-32027, 2023-5869, 2026-6473 | Sizes and array subscripts overflow | `advisories.sql`, and `crates/value/tests/hostile.rs` |
| 2014-0063, 2015-0241, 2026-6474 | Long dates, `to_char` templates and zone names overrun a buffer | The same |
| 2015-5289, 2016-0773 | Deep JSON exhausts the stack, or a wide range in a regular expression overflows | The same |
| 2006-2313, 2009-0922, 2025-1094, 2025-4207, 2026-2006 | Invalid multibyte text is accepted | `advisories.sql`. UTF-8 is the only encoding |

The rest concern what Ledgerline does not have.

| Absent | CVEs |
|---|---|
| Extension scripts other than the two built in, and `CREATE SCHEMA` with objects inside | 2020-14350, 2022-2625, 2023-2454, 2023-39417 |
| Other languages, their validators, and calling internal functions | 2010-1169, 2010-1170, 2010-3433, 2012-2655, 2013-0255, 2014-0061, 2024-10979 |
| XML, large objects, foreign servers, extended statistics, custom operators | 2012-3488, 2012-3489, 2017-7486, 2017-7547, 2017-7548, 2024-4317, 2026-2004 |
| `pgcrypto`'s ciphers and `crypt`, and other `contrib` modules | 2012-2143, 2013-1900, 2015-0243, 2015-5288, 2018-1115, 2026-2005, 2026-6637 |
| Server files and programs, and backup functions | 2013-1901, 2019-9193 |
| Clients and tools, which are PostgreSQL's own and need its updates | 2012-0868, 2016-5424, 2018-10915, 2020-25694, 2020-25696, 2021-23222, 2022-41862, 2024-10977, 2025-8714, 2025-8715, 2025-12818, 2026-6475, 2026-6477 |
