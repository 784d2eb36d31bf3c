set client_min_messages = warning;
-- Casts.
create domain cents as bigint check (value >= 0);
create domain currency as varchar(3) not null default 'EUR' constraint capitals check (value ~ '^[A-Z]{3}$');
create domain small as cents constraint a_limit check (value < 100);
create domain rate as numeric(4, 2);
create domain pair as int[] check (cardinality(value) = 2 and value[1] <= value[2]);
create domain code as text collate "C" check (case length(value) when 2 then value = upper(value) else value = lower(value) end);
create domain cents as int;
create domain bad as record;
create domain bad as int unique;
create domain bad as int null not null;
create domain bad as int default 1 default 2;
create domain bad as int default 'x';
create domain bad as int check (other > 0);
create domain bad as int check (value);
create domain bad as int check (value in (select 1));
create domain bad as int constraint a check (true) constraint a check (true);
select 5::cents, '7'::cents, null::cents, 1.239::rate, 'USDX'::currency, 'DE'::code, 'abc'::code;
select (-1)::cents;
\echo :LAST_ERROR_MESSAGE
select null::currency;
\echo :LAST_ERROR_MESSAGE
select (-1)::small;
\echo :LAST_ERROR_MESSAGE
select 100::cents::small;
select 'de'::code;
select 100::rate;
select 5::cents(3);
select pg_typeof(5::cents), pg_typeof(5::cents + 1), pg_typeof(-(5::small)), pg_typeof(coalesce(5::cents, 6::cents)), pg_typeof(coalesce(5::cents, '-1')), pg_typeof(nullif(5::cents, 5));
select case when false then 'EUR'::currency end, 5::cents = '-5', 5::cents in ('-1', '5'), 'EUR'::currency || 'x', lower('EUR'::currency), 'EUR'::currency like 'E%';
select pg_typeof(x) from (select 1::cents union select 2::cents) t (x) limit 1;
select (array[1, 2]::pair)[2], 2 = any ('{1,2}'::pair), '{1,2}'::pair || 3, array_length('{1,2}'::pair, 1), '{1,2}'::pair = '{1,2}';
select unnest('{1,2}'::pair);
select array[2, 1]::pair;
select '{1,2}'::cents[], pg_typeof(array[1::cents]), pg_typeof(('{1}'::cents[])[1]), '{1,2}'::cents[]::int[], array[1.234]::rate[], '{1.234}'::numeric[]::rate[];
select '{1,-2}'::cents[];
select array[1, -2]::cents[];
select '{1,-2}'::bigint[]::cents[];
select '{EUR,NULL}'::currency[];
-- Columns.
create table pay (id cents primary key, amount cents, unit currency, fees cents[], span pair, r rate default 1.005);
insert into pay (id, amount) values (1, 10), (2, null) returning *;
insert into pay values (3, -1);
insert into pay values (3, 1);
insert into pay values (4, -1);
insert into pay values (4, 1, 'usd');
insert into pay values (4, 1, null);
insert into pay values (4, 1, 'USDX');
insert into pay values (4, 1, 'USD', '{-1}');
insert into pay select 4, n from generate_series(-1, -1) n;
update pay set amount = amount - 11;
update pay set fees[1] = 5, span = '{1,2}' where id = 1;
update pay set fees[2] = -5 where id = 1;
update pay set span[1] = 5 where id = 1;
update pay set span[1] = 5, span[2] = 6 where id = 1 returning span;
insert into pay values (1, 1) on conflict (id) do update set amount = excluded.amount - 2;
merge into pay using (select 1 as k) s on id = k when matched then update set amount = -k;
select sum(amount), max(amount), pg_typeof(max(amount)), array_agg(id order by id), pg_typeof(array_agg(id)), string_agg(unit, ',') from pay;
select id, sum(amount) over (order by id range 1 preceding), lag(amount) over (order by id) from pay order by id;
select unit, count(*) from pay group by unit;
select to_jsonb(pay) from pay where id = 1;
select a.id, b.unit from pay a left join pay b on b.id = a.id + 2 order by 1;
create index on pay (unit varchar_pattern_ops, amount);
select id from pay where unit = 'EUR' and amount > 5;
create table refund (pay small references pay on update cascade, plain int references pay on update cascade, unit currency default null, twice cents generated always as (plain * 2 - 3) stored);
insert into refund values (2, 2, 'EUR');
insert into refund values (9, 2, 'EUR');
insert into refund values (2, 1, 'EUR');
insert into refund values (2, 2);
update pay set id = 200 where id = 2;
update pay set id = 20 where id = 2;
table refund;
copy pay (id, amount, unit, r) from stdin;
5	5	GBP	2.345
\.
copy pay (id, amount) from stdin;
6	5
7	5
8	5
9	5
10	5
11	5
12	-5
\.
copy pay (id, unit) from stdin;
6	\N
\.
copy pay (id, fees) from stdin;
6	{1,-1}
\.
select * from pay order by id;
select * from jsonb_populate_record(null::pay, '{"id": 1, "unit": "USD", "span": [1, 2], "r": 1.234}');
select jsonb_populate_record(null::pay, '{"id": -1, "unit": "USD"}');
select * from jsonb_populate_recordset(null::pay, '[{"id": 1}]');
select * from json_to_record('{"a": -1}') as t (a cents);
select * from json_to_recordset('[{"a": 1}, {"a": -1}]') as t (a cents);
select '(-1,1,EUR,,,)'::pay;
select row(-1, 1, 'EUR', null, null, null)::pay;
alter table pay add other currency;
create domain needed as int not null;
alter table pay add n needed;
create table empty ();
alter table empty add n needed;
insert into empty default values;
alter table pay alter amount type small using amount * 10;
alter table pay alter amount type small;
create table parts (id cents, unit currency) partition by list (unit);
create table parts_eur partition of parts for values in ('EUR') partition by hash (id);
create table parts_0 partition of parts_eur for values with (modulus 2, remainder 0);
create table parts_1 partition of parts_eur for values with (modulus 2, remainder 1);
insert into parts select generate_series(1, 4);
select tableoid::regclass, * from parts order by id;
select * from parts where unit = 'EUR' and id = 3;
create view paid as select id, amount, 1::cents as one from pay;
create table copied as table paid;
insert into copied values (1, 1, -1);
-- Parameters.
prepare put as insert into pay (id) values ($1);
prepare declared (currency) as select $1;
select parameter_types from pg_prepared_statements order by name;
execute put (-1);
execute put (30);
execute declared (null);
-- Routines.
create function half(a cents) returns cents language sql as 'select a / 2 - 1';
select half(10);
select half(-10);
select half(0);
create function kind(cents) returns text language sql as $$select 'cents'$$;
create function kind(bigint) returns text language sql as $$select 'bigint'$$;
select kind(1::cents), kind(1::bigint), kind(1::small);
create function down(n int) returns setof cents language sql as 'select generate_series(1, n, -1)';
select down(0);
select * from down(-1);
create function outs(n int, out a cents, out b int) language sql as 'select n, n';
select * from outs(-1);
create function less(a cents, b int) returns cents language plpgsql as $$ begin return a - b; end $$;
select less(5, 1);
select less(5, 6);
create function kept() returns setof cents language plpgsql as $$
declare a cents := 1; b cents[]; p pay; s pair := '{1,2}';
begin
  begin a := -1; exception when check_violation then return next a; end;
  begin select -1 into a; exception when check_violation then return next a + 1; end;
  begin b[1] := -1; exception when check_violation then return next coalesce(b[1], 3); end;
  begin p.id := -1; exception when check_violation then return next 4; end;
  begin return next -1; exception when check_violation then return next 5; end;
  begin for a in select -1 loop end loop; exception when check_violation then return next 6; end;
  begin s[1] := 9; exception when check_violation then return next s[1] + 6; end;
  begin select -1, 1, 'EUR' into p; exception when check_violation then return next 8; end;
  begin execute 'select -1' into a; exception when check_violation then return next 9; end;
  begin foreach a in array array[-1] loop end loop; exception when check_violation then return next 10; end;
end $$;
select kept();
do $$ declare c currency; begin end $$;
do $$ declare c currency := 'ABCD'; begin end $$;
create procedure charge(inout a cents) language plpgsql as $$ begin a := a - 1; end $$;
call charge(1);
call charge(0);
call charge(-1);
create function spoil() returns trigger language plpgsql as $$ begin new.one := new.one - 1; return new; end $$;
create trigger spoil before insert on copied for each row execute function spoil();
insert into copied values (1, 1, 1);
insert into copied values (1, 1, 0);
create function is_even(int) returns bool language plpgsql stable as $$ begin return $1 % 2 = 0; end $$;
create domain even as int check (is_even(value));
select 2::even, '{2,4}'::even[];
select '{2,3}'::even[];
do $$ declare e even := 2; begin e := e + 1; end $$;
alter function is_even rename to divides;
select 3::even;
drop function divides;
drop function divides cascade;
select 3::even;
-- ALTER DOMAIN.
alter domain small add check (value < 10);
alter domain small add check (value < 10) not valid;
select 10::small;
alter domain small validate constraint small_check;
update pay set r = 2 where id = 1;
alter domain small rename constraint small_check to a_limit;
alter domain small rename constraint small_check to digit;
comment on constraint digit on domain small is 'one digit';
comment on domain small is 'not much';
alter domain small drop constraint nothing;
alter domain small drop constraint if exists nothing;
alter domain small set not null;
alter domain rate set not null;
update pay set r = null;
alter domain rate drop not null;
alter domain cents add check (value < 1000);
alter domain currency set default 'CHF';
insert into pay (id) values (31);
select unit from pay where id = 31;
alter domain currency drop default;
insert into pay (id) values (32);
alter domain currency set default 'CHF';
alter domain pay drop default;
alter type cents add value 'x';
create schema money;
alter domain cents set schema money;
alter domain money.cents rename to pence;
select * from paid where id = 1;
select (-1)::small;
-- The catalogs.
\dD+ (currency|even|needed|rate|small)
\dD money.*
\d pay
\dd
select typname, typtype, typcategory, typlen, typbasetype::regtype, typtypmod, typndims, typnotnull, typdefault, typinput, typoutput, typelem, typcollation from pg_type where typname in ('currency', 'pair', 'small', 'code') order by 1;
select conname, contypid::regtype, convalidated, pg_get_constraintdef(oid) from pg_constraint where contypid in ('small'::regtype, 'currency'::regtype) order by 1;
select domain_name, data_type, character_maximum_length, numeric_scale, collation_name, domain_default, udt_name from information_schema.domains where domain_schema = 'public' order by 1;
select column_name, is_nullable, data_type, character_maximum_length, domain_name, udt_name from information_schema.columns where table_name = 'pay' order by ordinal_position;
select constraint_name, domain_name, check_clause from information_schema.domain_constraints natural join information_schema.check_constraints where domain_name = 'small' order by 1;
select table_name, column_name from information_schema.column_domain_usage where domain_name = 'small' order by 1, 2;
create type mood as enum ('low');
create domain feeling as mood;
create table moods (f feeling);
alter type mood add value 'high';
insert into moods values ('high') returning *;
drop type mood;
drop type mood cascade;
drop domain small;
drop domain rate cascade;
drop domain if exists rate;
drop type even;
select * from pay where id = 1;
