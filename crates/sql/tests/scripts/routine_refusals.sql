-- `RETURN QUERY` does not run a write that has no `RETURNING`.
create table t (id int);
insert into t values (1);
create sequence s;
create function run(statement text) returns setof int language plpgsql as $$
begin return query execute statement; end $$;
select run('insert into t values (nextval(''s''))');
select run('update t set id = nextval(''s'')');
select run('delete from t where id = nextval(''s'')');
select run('merge into t using (select 1) q on true when matched then update set id = nextval(''s'')');
select run('select 1; insert into t values (nextval(''s''))');
select run('insert into missing values (1)');
select run('insert into t values (nextval(''s'')) returning id');
create function lost() returns setof int language plpgsql as $$
begin return query delete from missing; end $$;
select lost();
-- A row that has its function's name hides the parameters, and any other variable does not.
create function f(a int) returns int language plpgsql as $$
declare f t; begin return f.a; end $$;
select f(3);
create function g(a int) returns int language plpgsql as $$
declare g record; begin select 1 id into g; return g.a; end $$;
select g(3);
create function h(a int) returns int language plpgsql as $$
declare h int; begin return h.a; end $$;
select h(3);
create function i(i t, a int) returns int language sql as 'select i.a';
select i(null, 3);
create function j(a int) returns int language plpgsql as $$
declare before int := j.a; j t; begin return before; end $$;
select j(3);
create function k(k t, a int) returns int language plpgsql as $$ begin return k.a; end $$;
select k(null, 3);
create function l(a int) returns int language plpgsql as $$
declare l t; begin declare l int; begin return l.a; end; exception when others then return -1; end $$;
select l(3);
create function m(a int) returns int language plpgsql as $$
<<m>> declare m t; b int := 4; begin return m.b; end $$;
select m(3);
create function n(a int) returns int language plpgsql as $$
declare n t; begin <<n>> declare b int := 4; begin return n.b; end; end $$;
select n(3);
create function p(a int) returns int language plpgsql as $$
declare p record; begin return p.a; end $$;
select p(3);
