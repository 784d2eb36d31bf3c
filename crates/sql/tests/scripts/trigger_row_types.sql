-- W616: NEW and OLD take the type of another table's row, and give it up again.
create table t (a int, b int);
create table alike (gone int, a int, b int);
alter table alike drop gone;
insert into alike values (1, 2);
create table unlike as select 3 b, 4 a;
create table log (n serial, seen text);
create function which(t) returns text return 't';
create function which(alike) returns text language plpgsql as $$ begin return 'alike ' || $1.b; end $$;
create function which(unlike) returns text return 'unlike ' || ($1).b;
create function f() returns trigger language plpgsql as $$
declare
    own t := new;
    copy record;
begin
    if own.a = 1 then
        new := (select alike from alike);
        new.b := 5;
        insert into log (seen) values (pg_typeof(new) || ': ' || which(new));
        copy := new;
        new := copy;
        execute 'insert into log (seen) values (which($1))' using new;
        old := (select unlike from unlike);
        insert into log (seen) values (pg_typeof(old) || ': ' || which(old));
    else
        copy := new;
        new := copy;
        insert into log (seen) values (pg_typeof(new) || ': ' || which(new));
        new := (select alike from alike);
        new := own;
        insert into log (seen) values (pg_typeof(new) || ': ' || which(new));
    end if;
    return new;
end $$;
create trigger f before insert on t for each row execute function f();
insert into t values (1, 0), (2, 0), (1, 0) returning *;
select seen from log order by n;
