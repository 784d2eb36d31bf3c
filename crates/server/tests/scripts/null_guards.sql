-- A row is dropped at its first condition that is false or null, so the later ones never see it.
create table bill (id int primary key, approved bool, ref text);
insert into bill values (1, true, '17'), (2, false, 'ch_x'), (3, null, 'pending');
create table calls (id int);
create function pay(int) returns bool language plpgsql as $$ begin insert into calls values ($1); return true; end $$;
create function made() returns text language sql as $$
  with gone as (delete from calls returning id) select coalesce(string_agg(id::text, ' ' order by id), 'none') from gone $$;
create function cleared(int) returns bool stable language plpgsql as $$ begin return (select approved from bill where id = $1); end $$;

update bill set ref = ref where id = 3 and approved and pay(id);
delete from bill where id = 3 and approved and pay(id);
select made();
select id from bill where cleared(id) and pay(id);
select made();
insert into bill values (3) on conflict (id) do update set ref = 'x' where bill.approved and pay(bill.id);
select made();
select id from bill group by id having bool_and(approved) and pay(min(id));
select made();
merge into bill using (values (1), (2), (3)) v (id) on bill.id = v.id when matched and approved and pay(v.id) then update set ref = ref;
select made();

-- The same keeps a cast from a row, in a scan, a write by key, a join and an index.
select id from bill where approved and ref::int > 5;
update bill set ref = ref where id = 3 and approved and ref::int > 5;
select a.id, b.id from bill a full join bill b on a.id = b.id and a.approved = (b.id > 0) and a.ref::int > b.id order by 1, 2;
create index on bill (id) where approved and ref::int > 5;
insert into bill values (4, null, 'pending') returning id;

-- Where the value of the AND is wanted, a null does not settle it.
select approved and pay(id) from bill where id = 3;
select made();
select count(*) filter (where approved and pay(id)) from bill where id = 3;
select made();
create table checked (a bool, b bool, check (a and b));
insert into checked values (null, false);
