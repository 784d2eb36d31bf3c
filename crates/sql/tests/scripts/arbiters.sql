-- ON CONFLICT finds a partial index by any condition that implies the index's predicate.
create table t (k int, state varchar, live bool, n int);
create function finds(predicate text, condition text) returns bool language plpgsql as $$
begin
    truncate t;
    execute format('create unique index arbiter on t (k) where %s', predicate);
    execute format('insert into t (k) values (1) on conflict (k) where %s do nothing', condition);
    drop index arbiter;
    return true;
exception when invalid_column_reference then
    return false;
end $$;
select predicate, condition, finds(predicate, condition) from (values
    ($$state in ('new', 'held')$$, $$state = 'new'$$),
    ($$state in ('new', 'held')$$, $$state in ('held', 'new')$$),
    ($$state in ('new', 'held')$$, $$state = 'new' or state = 'held'$$),
    ($$state in ('new', 'held')$$, $$((state)::text = ANY ((ARRAY['new'::character varying, 'held'::character varying])::text[]))$$),
    ($$state in ('new', 'held')$$, $$state in ('new', 'done')$$),
    ($$state = 'new' or state = 'held'$$, $$state in ('new', 'held')$$),
    ($$state = 'new' or state = 'held'$$, $$state in ('new', 'done')$$),
    ($$state = 'new'$$, $$((state)::text = 'new'::text)$$),
    ($$state not in ('done', 'lost')$$, $$state = 'new'$$),
    ($$state not in ('done', 'lost')$$, $$state <> 'done'$$),
    ($$state not in ('done', 'lost')$$, $$state <> 'done' and state <> 'lost'$$),
    ($$state not in ('done', 'lost')$$, $$not (state in ('lost', 'done'))$$),
    ($$state <> 'done'$$, $$not state = 'done'$$),
    ('live', 'live = true'), ('live = true', 'live'), ('live', 'not live'), ('live', 'live is not null'),
    ('not live', 'live = false'), ('live = false', 'not live'), ('not live', 'live <> true'), ('not live', 'live'),
    ('n > 0', 'n > 5'), ('n > 0', '0 < n'), ('n > 0', 'n >= 0'), ('n > 0', 'not n <= 0'), ('n > 0', 'not n < 0'),
    ('n > 0', 'n between 1 and 2'), ('n > 0', 'n > 0 or live'), ('n > 0', 'k > 0'),
    ('n is not null', 'n = 1'), ('n is not null', 'n = 1 or n = 2'), ('n is not null', 'n is null'),
    ('n is null', 'n is null and live'), ('n is null', 'not n is not null'), ('n is null', 'n = 1'),
    ('live and n > 0', 'n = 1 and live'), ('live and n > 0', 'live'),
    ('(live and n > 0) or n < -5', 'n = 1 and live'), ('(live and n > 0) or n < -5', 'n = 1'),
    ('live', '(live and n = 1) or (live and n = 2)'), ('live', '(live and n = 1) or n = 2')
) cases (predicate, condition);
truncate t;
create unique index on t (k) where state in ('new', 'held');
insert into t values (1, 'new') on conflict (k) where state = 'new' do nothing returning k;
insert into t values (1, 'held') on conflict (k) where state = 'new' do update set n = 7 returning k, state, n;
