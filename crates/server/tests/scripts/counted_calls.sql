-- How often a volatile function is called, as a sequence shows it.
create sequence s;
create table t (id int primary key);
insert into t values (1), (2);
create function strict_sum(int8, int8) returns int8 strict language plpgsql as $$ begin return $1 + $2; end $$;

-- A constant null decides a strict operation, and no other.
select null + nextval('s'), nextval('s') = null, strict_sum(null, nextval('s')), nextval('s') from t;
select concat(null, nextval('s')), nullif(nextval('s'), null), array[nextval('s')] || null::int8[];

-- A subquery runs once if only an unread output has an outer column.
select (select nextval('s') from (select t.id) unread) from t;
select (select nextval('s') from (select t.id) a, lateral (select a.id) unread) from t;
select (select nextval('s') from (select t.id) a, lateral (select a.id) b where b.id > 0) from t;
select (select nextval('s') from (select distinct t.id) a) from t;

-- A new column is complete before the next is added.
create function largest() returns int stable language plpgsql as $$ begin return (select max(a) from t); end $$;
alter table t add a int default 7, add b int default largest();
select * from t order by id;
alter table t add check (t is not null);
alter table t add c serial, add d int;
create table u ();
alter table u add a int constraint u_pkey unique, add b int primary key;

-- A null does not spare the arguments of a function that returns a record.
create function pair(int8, int8, out a int8, out b int8) strict language plpgsql as $$ begin end $$;
select pair(null, nextval('s')), nextval('s');
