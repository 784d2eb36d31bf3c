-- `new` and `old` keep the names and types of a row that they are given.
create table t (a int, b int, price numeric(5, 2));
create table wide (b int, a int, price numeric(5, 2), note text);
insert into t values (0, 2, 3);
insert into wide values (5, 6, 7.25, 'wide');
create function f() returns trigger language plpgsql as $$
declare held record; typed t;
begin
  case new.a
    when 1 then new := (new.a, 1.5, new.price);
    when 2 then new := (new.a, new.b, 1.555);
    when 3 then select * into new from wide;
    when 4 then select a into new from t where false;
    when 5 then new := (new.a, 1.5, new.price); held := new; new := held;
    when 6 then new := row(new.*); new.a := 1;
    when 7 then select * into old from wide; return old;
    when 8 then new := row(1); begin return new; exception when others then return old; end;
    when 9 then return (new.a, new.b, 1.555);
    when 10 then select new.b, new.a, new.price into new; new.b := 0;
    when 11 then new := row(new.*); new.f2 := new.f2 + 1;
    when 12 then select * into old from wide; new.b := old.b + length(old.note);
    when 13 then old := row(null);
    when 14 then select * into new from wide; held := new; new := old; new.b := to_json(held) ->> 'a';
    when 15 then new := (new.a, 1.5); typed := new; new := typed;
    when 16 then for old in select 0.4 b union all select 0.4 loop new.price := new.price + old.b; end loop;
    when 17 then old := (0, 1.5, 1); if new is distinct from old and new <> old then new.b := 17; end if;
    when 18 then select 1.5 a into new; return null;
    when 19 then select 1.555 price into old; old.price := old.price + 0.001; new.b := old.price * 1000;
    when 20 then new.price := 1.555;
    when 21 then new := (new.a, new.b, 1.555); return new::t;
    when 22 then
      new := (new.a, new.b, 1.555);
      begin new := coalesce(new, old); exception when datatype_mismatch or cannot_coerce then return null; end;
  end case;
  return new;
end $$;
create trigger f before update on t for each row execute function f();
update t set a = 1, price = 3 returning *;
update t set a = 2, price = 3 returning *;
update t set a = 3, price = 3 returning *;
update t set a = 4, price = 3 returning *;
update t set a = 5, price = 3 returning *;
update t set a = 6, price = 3 returning *;
update t set a = 7, price = 3 returning *;
update t set a = 8, price = 3 returning *;
update t set a = 9, price = 3 returning *;
update t set a = 10, price = 3 returning *;
update t set a = 11, price = 3 returning *;
update t set a = 12, price = 3 returning *;
update t set a = 13, price = 3 returning *;
update t set a = 14, price = 3 returning *;
update t set a = 15, price = 3 returning *;
update t set a = 16, price = 3 returning *;
update t set a = 17, price = 3 returning *;
update t set a = 18, price = 3 returning *;
update t set a = 19, price = 3 returning *;
update t set a = 20, price = 3 returning *;
update t set a = 21 returning *;
update t set a = 22 returning *;
-- One statement reads rows of both kinds.
create or replace function f() returns trigger language plpgsql as $$
begin
  if new.a % 2 = 0 then select new.b, new.a, new.price into new; end if;
  new.b := new.a * 10;
  return new;
end $$;
create trigger g before insert on t for each row execute function f();
insert into t select g, 7 from generate_series(1, 4) g returning *;
-- Such a row cannot be given to a procedure that takes the table's.
create procedure p(inout given t) language plpgsql as 'begin end';
create or replace function f() returns trigger language plpgsql as $$
begin new := row(new.*); call p(new); return new; end $$;
insert into t values (1);
