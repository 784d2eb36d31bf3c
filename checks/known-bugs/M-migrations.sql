-- Cases for M-migrations.py.
--
-- Each case runs in a new session on an empty database, a line at a time, and stops at its first error.
-- "expect" is PostgreSQL 15.18's last answer. A line that begins with "! " may be refused with 0A000, and the case then passes.
-- "\restore" dumps the database with pg_dump, empties it and loads the dump.

-- case M10a: A key and the column that refers to it cannot be changed in one statement
create table node (id int primary key, parent int references node); insert into node values (1, null), (2, 1);
! alter table node alter id type text, alter parent type text;
select * from node order by id;
-- expect: 1|NULL / 2|1

-- case M10b: A statement's constraints are added in the order written, and not keys first
create table node (id int, parent int); insert into node values (1, 1);
! alter table node add foreign key (parent) references node (id), add primary key (id);
-- expect: ok

-- case M9b: An index keeps varchar_pattern_ops when its column becomes char(n)
create table t (v varchar(9)); create index on t (v varchar_pattern_ops);
alter table t alter v type char(9);
-- expect: ERROR 42804

-- case M13: No column's type can be changed under a check that passes the whole row to a function
create table t (id int primary key, a int);
create function is_sound(t) returns bool immutable language sql as 'select true';
alter table t add check (is_sound(t));
alter table t alter a type bigint;
-- expect: ok
