-- Cases for Q-answers.py, the likeliest in real use first.
--
-- Each case runs in a new session on an empty database, one statement to a line, and stops at its first error.
-- "> " gives a line of data to the COPY before it. "\restore" dumps the database with pg_dump, empties it and loads the dump.
-- "expect" is PostgreSQL 15.18's answer to the last statement. "also" is another answer that a fair mend could give;
-- "also: ERROR 0A000" marks something that no application would send.

-- case Q14a: Two columns that change type in one statement are checked when only one has
create table stay (starts timestamp, ends timestamp, check (starts < ends)); insert into stay values ('2024-01-01 10:00', '2024-01-01 11:00');
alter table stay alter starts type timestamptz using starts at time zone 'America/New_York', alter ends type timestamptz using ends at time zone 'America/New_York';
select (ends - starts)::text from stay;
-- expect: 01:00:00

-- case Q14b: And their check is bound when only one has
create table transfer (src text, dst text, check (src <> dst)); insert into transfer values ('1', '2');
alter table transfer alter src type int using src::int, alter dst type int using dst::int;
select * from transfer;
-- expect: 1|2

-- case Q27: A BEGIN ATOMIC body with ON CONFLICT does not come back from its dump
create table t (id int primary key);
create procedure put(x int) language sql begin atomic insert into t values (x) on conflict on constraint t_pkey do nothing; end;
\restore
call put(1);
-- expect: ok
