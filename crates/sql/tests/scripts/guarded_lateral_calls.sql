-- The conditions on a table are tested before a lateral function that may write is called for its row.
create table due (id int primary key, amount int);
insert into due values (1, 10), (2, 10), (3, 30);
create table paid (id int primary key);
insert into paid values (1), (2);
create table calls (id int);
create function pay(int) returns int language plpgsql as $$ begin insert into calls values ($1); return $1; end $$;
create function made() returns text language sql as $$
  with gone as (delete from calls returning id) select coalesce(string_agg(id::text, ' ' order by id), 'none') from gone $$;

select * from due, pay(due.id) where not exists (select from paid where paid.id = due.id);
select made();
select * from due, lateral (select pay(due.id)) p where not exists (select from paid where paid.id = due.id);
select made();
select * from due left join pay(due.id) on true where not exists (select from paid where paid.id = due.id);
select made();
select * from due, pay(due.id) where due.id + random() > 3;
select made();
select * from due join pay(due.id) on due.id + random() > 3;
select made();
select * from due, pay(due.id) p where not exists (select from paid where paid.id = p);
select made();
insert into paid select p from due, pay(due.id) p where not exists (select from paid where paid.id = due.id) returning id;
select made();
select count(*) from due, paid, pay(due.id) where due.id + random() > 3;
select made();

-- A join's condition still comes before the division that it guards.
select * from due join pay(due.id) on due.amount <> 10
  where 60 / (due.amount - 10) > 1 and not exists (select from calls where calls.id = due.id);
select made();

-- Two tables that share only a tenant are not paired before the table that links them is joined.
create table payer (id int primary key, tenant int);
create table payee (id int primary key, tenant int);
create table link (payer int primary key, payee int unique);
insert into payer select i, 1 from generate_series(1, 4) i;
insert into payee select i, 1 from generate_series(1, 4) i;
insert into link select i, i from generate_series(1, 4) i;
select count(*) from payer, payee, pay(payer.id), link
  where payer.tenant = payee.tenant and link.payer = payer.id and link.payee = payee.id and pay(-payer.id) < 0;
select made();

-- A join that is written after the call still drops its rows before the call.
create table customer (id int primary key, name text);
create table bill (id int primary key, customer int);
create table receipt (bill int primary key);
create index on bill (customer);
insert into customer select i, 'c' || i from generate_series(1, 500) i;
insert into bill select i, i % 500 + 1 from generate_series(1, 1000) i;
insert into receipt select generate_series(1, 1000);
analyze customer, bill, receipt;
select count(*) from bill, pay(bill.id), receipt, customer
  where receipt.bill = bill.id and customer.id = bill.customer and customer.name = 'c5' and bill.id + random() > 0;
select count(*) from calls;
