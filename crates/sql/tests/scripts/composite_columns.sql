set client_min_messages = warning;
create type unit as enum ('EUR', 'USD');
create domain positive as numeric(6, 2) check (value > 0);
create type cash as (amount positive, unit unit);
create type line_item as (note varchar(5), price cash, tags text[]);
create table bill (id int primary key, total cash unique, top line_item, items line_item[]);
insert into bill values (1, row(1.234, 'EUR'), ('a b', (2, 'USD'), '{x,y}'), array[('c', (3, 'EUR'), null)::line_item]);
insert into bill values (2, '(5,USD)', '(,,)', '{"(d,\"(4,USD)\",{z})",NULL}'), (3, null, null, null);
insert into bill (id, total.amount, total.unit, items[1].price.amount) values (4, 7, 'EUR', 8), (5, 7.5, null, 9);
insert into bill (id, total, total.unit) values (6, null, 'EUR');
insert into bill values (6, (5, 'USD'));
insert into bill values (6, (-5, 'USD'));
insert into bill values (6, '(-5,USD)');
insert into bill values (6, null, ('too long', null, null));
select * from bill order by id;
select id, (total).amount, (top).price.unit, items[1].note, (total).*, total is null, top is null, total is not null from bill order by total, id;
select id from bill where total = '(5,USD)'::cash;
select id from bill where total > (5, 'EUR')::cash order by 1;
select (total).unit, sum((total).amount) from bill group by 1 order by 1;
select distinct top from bill order by 1;
select id, i.* from bill, unnest(items) i order by 1, 2;
select to_jsonb(bill) from bill where id = 1;
select (jsonb_populate_record(null::bill, to_jsonb(bill))).* from bill where id = 1;
update bill set total.amount = (total).amount + 1, total.unit = 'USD', top.price.amount = 10, top.tags[3] = 'w' where id in (1, 3);
update bill set items[1].note = 'new', items[2].price = (1, 'EUR') where id = 1 returning items;
update bill set total.amount = 0;
update bill set total.nothing = 0;
update bill set id.nothing = 0;
update bill set total.amount = default;
update bill set top.note = 'too long';
copy bill (id, total) from stdin;
6	(6.666,EUR)
\.
copy bill (id, total) from stdin;
7	(-6,EUR)
\.
copy (select * from bill order by id) to stdout;
create index on bill (((total).amount));
alter table bill add check ((total).amount < 100);
create view amounts as select id, total, (total).amount from bill;
create materialized view totals as select id, total from bill;
create function doubled() returns trigger language plpgsql as $$
declare c cash := new.total;
begin c.amount := c.amount * 2; new.total := c; return new; end $$;
create trigger doubled before insert on bill for each row execute function doubled();
insert into bill values (7, (20, 'EUR')) returning total;
insert into bill values (8, (60, 'EUR'));
\d bill
-- ALTER TYPE.
alter type unit add value 'CHF' before 'EUR';
update bill set top.price.unit = 'CHF' where id = 2 returning top;
alter type cash add attribute rate int, add attribute source text;
alter type cash add attribute rate int;
select * from bill order by id;
select id from bill where total = '(5,USD,,)'::cash;
update bill set total = '(5,USD,,)' where id = 1;
update bill set total.source = 'bank', total.rate = 2 where id = 1;
alter type cash drop attribute rate;
alter type cash drop attribute if exists rate;
alter type cash rename attribute source to origin;
select id, total, (total).origin from amounts order by id;
select * from totals order by id;
begin;
alter type line_item drop attribute price;
select top, items from bill where id = 1;
rollback;
select top, items from bill where id = 1;
alter type cash alter attribute origin type varchar(10);
alter type cash add attribute again line_item[];
create type spare as (a int);
create type outer_spare as (s spare);
alter type spare alter attribute a type text;
select '("(x)")'::outer_spare;
create function wrapped() returns setof outer_spare language sql as $$select '(x)'::spare$$;
select wrapped(), * from wrapped();
alter type cash rename to price;
\d price
-- A table's row type.
create table account (id int, name text);
create table audit (old account, plain spare default row('d'));
insert into account values (1, 'a');
insert into audit select a from account a;
alter table audit add later account default null, add filled spare default '(f)';
alter table account add balance int;
alter table account drop name;
alter table account alter id type bigint;
alter table account add own account;
create table kept as select a from account a;
select * from audit, kept;
drop table account;
drop table account cascade;
table audit;
drop type unit cascade;
select * from bill order by id;
drop type price;
