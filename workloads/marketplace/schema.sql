-- A marketplace's ledger, for scripts/benchmark_plans.py: a million payments and two million entries. The same statements give the same rows on any server.
create table merchant (id int primary key, name text not null, country text not null);
insert into merchant select g, 'shop ' || g, (array['DE','PL','JP','US'])[g % 4 + 1] from generate_series(1, 2000) g;
create table payment (
    id bigint primary key, tenant int not null, merchant int not null, payer int not null, payee int not null,
    amount numeric(18,2) not null, currency text not null, status text not null,
    made timestamptz not null, settled timestamptz, reference text not null, extra jsonb);
insert into payment
select g, g % 8, case when g % 5 < 2 then 1 else g * 7919 % 1999 + 2 end, g * 104729 % 50000, g * 15485863 % 50021,
       (g * 31 % 20000) / 100.0, (array['EUR','PLN','JPY','USD'])[g % 4 + 1],
       case when g % 20000 = 7 then 'disputed' when g > 990000 and g % 2 = 0 then 'pending' else 'settled' end,
       timestamptz '2026-01-01 00:00+00' + g * interval '30 s',
       case when g % 10000 <> 3 then timestamptz '2026-01-02 00:00+00' + g * interval '30 s' end,
       'R-' || md5(g::text), jsonb_build_object('order', 'o' || g)
from generate_series(1::bigint, 1000000) g;
create index on payment (made, id);
create index on payment (merchant, made);
create index on payment (payer);
create index on payment (payee);
create index on payment (settled);
create index on payment (status);
create unique index on payment (tenant, reference);
create table entry (id bigint primary key, payment bigint not null, account int not null, amount bigint not null, booked timestamptz not null);
insert into entry
select g, (g + 1) / 2, case when g % 10 = 0 then 0 else g * 7919 % 20000 + 1 end, case when g % 2 = 0 then 1 else -1 end * ((g + 1) / 2 * 31 % 20000),
       timestamptz '2026-01-01 00:00+00' + (g + 1) / 2 * interval '30 s'
from generate_series(1::bigint, 2000000) g;
create index on entry (account, booked, id);
create index on entry (payment);
create table balance (account int, currency text, amount bigint not null, primary key (account, currency));
insert into balance select a, c, a from generate_series(0, 99999) a, unnest(array['EUR','PLN','JPY','USD']) c;
create table rate (currency text, since timestamptz, until timestamptz not null, rate numeric(12,6) not null, primary key (currency, since));
insert into rate select c, t, t + interval '1 h', 1 + extract(doy from t at time zone 'UTC') / 1000.0
from unnest(array['EUR','PLN','JPY','USD']) c, generate_series(timestamptz '2026-01-01 00:00+00', '2026-12-31 23:00+00', '1 h') t;
