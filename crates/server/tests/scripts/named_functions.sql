-- Npgsql knows an array type by the name of its receive function, in pg_proc.
select t.typname, f.proname, f.prorettype::regtype from pg_type t join pg_proc f on f.oid = t.typreceive
where t.typname in ('_int8', '_text', '_uuid', 'int8', 'uuid') order by 1;

-- Each function that a catalog names is in pg_proc, once.
create type mood as enum ('calm');
create table logged (feeling mood);
create trigger quiet before update on logged for each row execute function suppress_redundant_updates_trigger();
with named (function) as (
    select unnest(array[typinput, typoutput, typreceive, typsend, typmodin, typmodout, typanalyze, typsubscript])::oid from pg_type
    union select tgfoid from pg_trigger
    union select amhandler::oid from pg_am
    union select prosupport::oid from pg_proc
    union select unnest(array[lanplcallfoid, laninline, lanvalidator]) from pg_language)
select count(*) > 100 as many, count(*) filter (where (select count(*) from pg_proc where oid = function) <> 1) as missing
from named where function <> 0;
select t.typname, i.proname, s.proname, s.proargtypes[0]::regtype, s.prorettype::regtype
from pg_type t join pg_proc i on i.oid = t.typinput join pg_proc s on s.oid = t.typsend
where t.typname in ('mood', 'logged', '_logged', 'numeric') order by 1;
