-- Cases for M-migrations.py.
--
-- Each case runs in a new session on an empty database, a line at a time, and stops at its first error.
-- "expect" is PostgreSQL 15.18's last answer. A line that begins with "! " may be refused with 0A000, and the case then passes.
-- "\restore" dumps the database with pg_dump, empties it and loads the dump.

-- case M4a: After ADD COLUMN, a materialized view of SELECT * FROM f() can never be refreshed
create table account (id int primary key, balance int); insert into account values (1, 10);
create function accounts() returns setof account language sql as 'select * from account';
create materialized view summary as select * from accounts();
! alter table account add note text;
refresh materialized view summary;
select * from summary;
-- expect: 1|10

-- case M4b: After a dump and a restore, such a view shows the column that was added
create table account (id int primary key, balance int); insert into account values (1, 10);
create function accounts() returns setof account language sql as 'select * from account';
create view shown as select * from accounts();
! alter table account add pin text default 'secret';
\restore
select * from shown;
-- expect: 1|10

-- case M6a: DROP TYPE … CASCADE breaks a view that never read the column
create type kind as enum ('a'); create table account (id int primary key, bal int, kind kind); insert into account values (1, 10, 'a');
create view balances as select id, bal from account;
alter table account rename bal to balance;
! drop type kind cascade;
select * from balances;
-- expect: 1|10

-- case M6b: It also shifts the values that a BEGIN ATOMIC body inserts
create type kind as enum ('a'); create table payment (id int, kind kind, amount int, fee int);
create procedure post(x int) language sql begin atomic insert into payment values (1, null, x); end;
! drop type kind cascade;
call post(500);
select amount, fee from payment;
-- expect: ERROR 42883

-- case M7a: After int becomes bigint under a check that calls an overloaded function, no row can be written
create function ok(int) returns bool immutable language sql as 'select $1 > 0'; create function ok(bigint) returns bool immutable language sql as 'select $1 > 0';
create table t (id int primary key, a int check (ok(a))); insert into t values (1, 1);
! alter table t alter a type bigint;
insert into t values (2, 2) returning a;
-- expect: 2

-- case M7b: After numeric becomes int, the check goes on calling the old type's function
create function ok(numeric) returns bool immutable language sql as 'select $1 > 0'; create function ok(int) returns bool immutable language sql as 'select $1 > 10';
create table t (id int primary key, a numeric check (ok(a))); insert into t values (1, 20);
! alter table t alter a type int;
insert into t values (2, 5);
-- expect: ERROR 23514

-- case M7c: A check is not tested again when int becomes bigint, though its meaning changes
create table t (id int primary key, a int check (length(to_hex(a)) <= 8)); insert into t values (1, -1);
! alter table t alter a type bigint;
select count(*) from t where length(to_hex(a)) > 8;
-- expect: ERROR 23514

-- case M10a: A key and the column that refers to it cannot be changed in one statement
create table node (id int primary key, parent int references node); insert into node values (1, null), (2, 1);
! alter table node alter id type text, alter parent type text;
select * from node order by id;
-- expect: 1|NULL / 2|1

-- case M10b: A statement's constraints are added in the order written, and not keys first
create table node (id int, parent int); insert into node values (1, 1);
! alter table node add foreign key (parent) references node (id), add primary key (id);
-- expect: ok

-- case M12a: RENAME COLUMN misses (new).a, so a trigger watches another column
create table t (id int primary key, a int, b int); create table log (id int); insert into t values (1, 1, 1);
create function note() returns trigger language plpgsql as 'begin insert into log values (new.id); return new; end';
create trigger watch after update on t for each row when ((old).a <> (new).a) execute function note();
! alter table t rename a to old_a; alter table t rename b to a;
update t set old_a = 2;
select count(*) from log;
-- expect: 1

-- case M12b: After a rename to "system_user" under a check, no row can be written
create table t (id int primary key, a text check (a <> ''));
! alter table t rename a to "system_user";
insert into t values (1, 'bob');
-- expect: ok

-- case M12c: A new column with the table's name takes the place of the whole row in a check
create table item (id int primary key, a int, check (item is not null));
! alter table item add item text;
insert into item values (1, null, 'x');
-- expect: ERROR 23514

-- case M12d: ADD COLUMN breaks a view that casts a row to the table's type
create table t (id int, a int); create view v as select (row(1, 2)::t).a;
! alter table t add b int;
select * from v;
-- expect: 2
