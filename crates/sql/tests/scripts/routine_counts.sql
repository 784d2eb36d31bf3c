-- What FOUND and ROW_COUNT say after a statement whose INTO has failed, and after an expression.
create table accounts (id int primary key, owner text);
insert into accounts values (1, 'ann'), (2, 'ann'), (3, 'bob');

create function ensure(wanted int) returns text language plpgsql as $$
declare name text;
begin
    perform from accounts;
    begin
        select owner into strict name from accounts where id = wanted;
    exception when no_data_found then null;
    end;
    if not found then
        insert into accounts values (wanted, 'new') returning owner into name;
    end if;
    return name;
end $$;
select ensure(3), ensure(4);
select * from accounts order by id;

-- Runs a step once after a query that found nothing, and once after one that found seven rows.
create function after_step(step text) returns setof text language plpgsql as $outer$
begin
    execute format($body$
        create or replace function probe(before int) returns text language plpgsql as $$
        declare v int; a int[]; n int; state text := 'ok';
        begin
            perform from generate_series(1, before);
            begin %s; exception when others then state := sqlstate; end;
            get diagnostics n = row_count;
            return concat_ws(' ', state, found, n);
        end $$ $body$, step);
    return query execute 'select probe(0) union all select probe(7)';
end $outer$;
select after_step('select id into strict v from accounts where id = 9');
select after_step('select id into strict v from accounts');
select after_step('select id into strict v from accounts where id = 1');
select after_step('select id into v from accounts');
select after_step('select id from accounts');
select after_step('update accounts set owner = owner into v');
select after_step('select owner into v from accounts');
select after_step('select 1 / (id - id) into strict v from accounts');
select after_step('update accounts set owner = owner returning id into v');
select after_step('update accounts set owner = owner where id = 1 returning owner into v');
select after_step('delete from accounts where id = 9 returning id into strict v');
select after_step($$execute 'select id from accounts' into strict v$$);
select after_step($$execute 'select id from accounts where false' into strict v$$);
select after_step($$execute 'select owner from accounts' into v$$);

-- An expression that needs a query counts its row, and leaves FOUND alone.
select after_step('v := 1 + length(state)');
select after_step('v := (select count(*) from accounts)');
select after_step('v := (select id from accounts where false)');
select after_step('v := id from accounts where false');
select after_step('if exists (select from accounts where id = 9) then null; end if');
select after_step('if v in (1, 2) then null; end if');
select after_step('case (select 1) when 1 then null; end case');
select after_step('a[abs(1)] := abs(2)');
select after_step('a[abs(1)] := (select 2)');
select after_step('for i in 1..(select 2) loop null; end loop');
select after_step('v := length(ensure(1))');

-- An inner DO is not counted, unless it is executed.
select after_step('do $inner$ begin perform 1; end $inner$');
select after_step($$execute 'do $inner$ begin perform 1; end $inner$'$$);

-- An assignment whose value does not convert counts nothing. A query of too many rows counts them all.
select after_step('v := (select owner from accounts where id = 1)');
select after_step('declare w int not null := 0; begin w := (select null::int); end');
select after_step('v := id from accounts');
select after_step('set local plpgsql.extra_errors = too_many_rows; select id into v from accounts');
select after_step('declare line text; begin explain select 1 into line; end');
