-- Cases for Q-answers.py, the likeliest in real use first.
--
-- Each case runs in a new session on an empty database, one statement to a line, and stops at its first error.
-- "> " gives a line of data to the COPY before it. "\restore" dumps the database with pg_dump, empties it and loads the dump.
-- "expect" is PostgreSQL 15.18's answer to the last statement. "also" is another answer that a fair mend could give;
-- "also: ERROR 0A000" marks something that no application would send.

-- case Q27: A BEGIN ATOMIC body with ON CONFLICT does not come back from its dump
create table t (id int primary key);
create procedure put(x int) language sql begin atomic insert into t values (x) on conflict on constraint t_pkey do nothing; end;
\restore
call put(1);
-- expect: ok
