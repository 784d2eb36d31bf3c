-- Only tables and materialized views have system columns.
create type extent as (xmin float8, ymin float8);
alter type extent add attribute xmax float8;
select (row(1, 2, 3)::extent).xmin;
create view lowest as select 1 as x;
alter view lowest rename x to xmin;
select xmin from lowest;
create table taken as select 1 as xmin;
create table taken (like lowest);
create materialized view taken as select 1 as ctid;

-- Functions of plain times are immutable.
create table ride (id int primary key, began timestamp, ended timestamp, slot time, zoned timestamptz);
alter table ride add took interval generated always as (age(ended, began)) stored;
create index on ride (id) where (began, interval '1 hour') overlaps (ended, interval '1 hour');
create index on ride ((slot::text));
create index on ride (age(began));
create index on ride (id) where (zoned, interval '1 day') overlaps (zoned, interval '1 day');
insert into ride values (1, '2020-01-31', '2020-03-01 02:00', '10:30') returning took;
select id from ride where slot::text = '10:30:00';

-- A domain's test does not make its value vary.
create domain past as date check (value <= current_date);
create table dated (k int, a past, b date, c past generated always as (b::past) stored);
create unique index on dated (k, coalesce(a, '2000-01-01'::past));
insert into dated values (1, null, '2001-01-01');
insert into dated values (1, '2000-01-01');
insert into dated values (2, null, '9999-01-01');
create index on dated ((current_date::past));

-- A domain serves where its base type does.
create domain title as text;
create domain place as int;
create table book (name title, words tsvector, j jsonb, i place);
create trigger g before insert on book for each row execute function tsvector_update_trigger(words, 'pg_catalog.english', name);
insert into book values ('cats', null, '[1, 2]', 1) returning words;
update book set j[i] = '5' returning j[i];
do $$ declare j jsonb := '[1, 2]'; i place := 0; begin j[i] := '7'; raise notice '%', j; end $$;
create aggregate total(place) (sfunc = int4pl, stype = int);
create function longer(text, text) returns text strict language sql as 'select $1 || $2';
create aggregate joined(varchar) (sfunc = longer, stype = text);
select total(x::place), joined(x::varchar) from generate_series(1, 3) x;

-- An aggregate's step takes a variadic parameter as an array.
create function step(int, variadic int[]) returns int language sql as 'select $1 + cardinality($2)';
create function step(text, text) returns text language sql as 'select $1';
create aggregate items(variadic int[]) (sfunc = step, stype = int, initcond = 0);
select items(x, x), items(variadic array[x]) from generate_series(1, 3) x;

-- A recursive term may subtract or intersect, where more rows of its own can only give more.
create table road as select * from (values (1, 2), (2, 3), (3, 4)) v (a, b);
with recursive r(n) as (select 1 union (select b from r join road on a = n except select 3)) table r;
with recursive r(n) as (select 1 union all (select a from road intersect select b from r join road on a = n)) table r;
with recursive r(n) as (select 1 union (select b from road except select n from r)) table r;
with recursive r(n) as (select 1 union (select n from r except all select 3)) table r;
with recursive r(n) as (select 1 union (select n from r intersect all select 3)) table r;
with recursive r(n) as (select 1 union select max(n) from r) table r;

-- A stored array of names keeps its objects.
create schema closed;
create table closed.a (id serial, x int);
create table closed.b (id int generated always as identity, x int);
set search_path = public, closed;
create view listed as select relname from pg_class where oid = any ('{a,b}'::regclass[]);
reset search_path;
create view a as table closed.a;
create view b as table closed.b;
select count(*) from listed join pg_class using (relname) where relkind = 'r';

-- A stored name needs no right to its schema.
create view named as select 'closed.a'::regclass::text as class, 'closed.a'::regtype::text as type;
create role definitions_reader;
grant all on a, b, named, listed to definitions_reader;
grant usage on all sequences in schema closed to definitions_reader;
set role definitions_reader;
insert into a (x) values (1) returning id;
insert into b (x) values (1) returning id;
table named;
table listed order by 1;
select 'closed.a'::regclass;
create temporary view peek as select 'closed.a'::regclass::text;
reset role;
drop owned by definitions_reader;
drop role definitions_reader;

-- A scalar subquery has the name of the column that its star stands for.
create table t (a int, b int);
insert into t values (1, 10), (2, 30);
select (select * from (select -t.b as b) i) from t order by b limit 1;
select b from (select (select * from (select 5 as b) i)::text) s;
create view starred (first) as select (select * from (select -t.b as b) i) from t order by b limit 1;
alter view starred rename first to other;
table starred;
drop view starred;

-- A whole row stays one when a column takes its table's name.
create view whole as select to_json(t), a from t;
alter table t rename b to t;
delete from whole where a = 1 returning *;

-- A partitioned table has no storage parameters, and a partition's key can be its part of a unique index.
create table bills (id int not null, month int not null) partition by list (month);
alter table bills set (fillfactor = 50);
create table bills_1 partition of bills for values in (1);
alter table bills_1 add primary key (id, month);
insert into bills values (1, 1);
create unique index bills_key on only bills (id, month);
alter index bills_key attach partition bills_1_pkey;
create table lines (id int, month int, foreign key (id, month) references bills (id, month));
insert into lines values (7, 1);
insert into lines values (1, 1);
insert into bills values (1, 1) on conflict (id, month) do nothing;
delete from bills;
drop index bills_key cascade;
insert into bills values (1, 1);
table bills;

-- A dump restores a partition's trigger after its original.
create function fee() returns trigger language plpgsql as 'begin return new; end';
create trigger fee before insert on bills for each row execute function fee();
select deptype, refclassid::regclass from pg_depend join pg_trigger t on objid = t.oid and classid = 'pg_trigger'::regclass
    where tgrelid = 'bills_1'::regclass and deptype in ('P', 'S') order by 1;

-- A superuser may name a membership's grantor, as a dump does.
create role definitions_manager createrole;
create role definitions_team;
create role definitions_clerk;
grant definitions_team to definitions_clerk granted by definitions_manager;
select grantor::regrole from pg_auth_members where member = 'definitions_clerk'::regrole;
set role definitions_manager;
grant definitions_team to definitions_manager granted by definitions_clerk;
reset role;
drop role definitions_clerk, definitions_team, definitions_manager;

-- A database's owner inherits from pg_database_owner as from any other role.
create role definitions_keeper noinherit;
select current_database() as db \gset
alter database :"db" owner to definitions_keeper;
select pg_has_role('definitions_keeper', 'pg_database_owner', 'usage'), pg_has_role('definitions_keeper', 'pg_database_owner', 'member');
alter database :"db" owner to current_user;
drop role definitions_keeper;

-- A name in a string is cut as one in a statement is.
create table n23456789012345678901234567890123456789012345678901234567890123 ();
select 'n234567890123456789012345678901234567890123456789012345678901234567890'::regclass;

-- A partition that was detached while its triggers were disabled is attached with its keys enforced.
create table accounts (id int primary key) partition by range (id);
create table rest partition of accounts default;
create table charges (account int references accounts);
alter table accounts disable trigger all;
alter table accounts detach partition rest;
alter table accounts enable trigger all;
alter table accounts attach partition rest default;
insert into accounts values (1);
insert into charges values (1);
delete from accounts;
