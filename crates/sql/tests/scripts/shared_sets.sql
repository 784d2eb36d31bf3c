-- W640: the fields of a volatile set's row come from one call.
create table jobs (id int primary key, task text);
insert into jobs select n, 'task ' || n from generate_series(1, 6) n;
create function pop() returns setof jobs language sql as 'delete from jobs where id = (select min(id) from jobs) returning *';
select (pop()).*;
select (pop()).id, (pop()).task;
select (pop()).*, 'a' collate "C" order by 2;
select count(*) from jobs;

create sequence s;
create function two(text default 'x') returns table (a int8, b int8) language plpgsql as $$ begin a = nextval('s'); b = a; return next; end $$;
select (two('x')).a, two('x');
select (two()).a, (two()).b;
select unnest(array[nextval('s')]) + 0, unnest(array[nextval('s')]) + 100;

-- These are two calls.
select two('x'), two('x');
select (two('x')).a, (two('y')).b;
select (two('x' collate "C")).a, (two('x')).b;
select (two((select 'x'))).*;
select (two()).a, (two('x')).b;
select two('x'), two('x'), generate_series(1, 1) + 1 order by 1, 2;

-- A statement that is repeated with other literals keeps its meaning.
select (two('a')).a, (two('a')).b;
select (two('b')).a, (two('b')).b;
select (two('c')).a, (two('c')).b;
select (two('d')).a, (two('d')).b;
select (two('e')).a, (two('e')).b;
select (two('f')).a, (two('f')).b;
select (two('g')).a, (two('g')).b;
select (two('h')).a, (two('h')).b;
select (two('i')).a, (two('j')).b;
select (two('k')).a, (two('k')).b;
