-- A cursor that has failed keeps its name until it is closed, and holds no table.
create table t (id int);
insert into t values (1), (0);
begin;
declare c cursor for select 1 / id from t;
declare d scroll cursor for select 1 / id from t;
declare h cursor with hold for select 1 / id from t;
savepoint s;
move all c;
rollback to s;
fetch last d;
rollback to s;
move all h;
rollback to s;
fetch c;
rollback to s;
move first d;
rollback to s;
declare c cursor for select 1;
rollback to s;
select name from pg_cursors order by 1;
close c;
declare c cursor for select 1;
fetch c;
alter table t add note text;
commit;
select count(*) from pg_cursors;
-- One that is newer than the savepoint goes with it.
begin;
savepoint s;
declare c cursor for select 1 / id from t;
move all c;
rollback to s;
fetch c;
rollback;
-- So does one that fails in the commit.
declare h cursor with hold for select 1 / id from t;
fetch h;
