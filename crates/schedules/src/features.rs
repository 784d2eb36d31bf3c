//! The SQL that schedules are made of. To add a feature, write a function that draws one action,
//! and list it in `FEATURES`.
//!
//! No function knows what the steps before it did, so many actions fail. That is wanted: errors are
//! compared too, and they are what makes savepoints and exception blocks undo things.

use crate::action::{
    Action, COLUMNS, DEFINITION, Effect, Predicate, Right, SCHEMA, STAFF, Table, USER, literal,
};
use crate::generate::Draw;

type Drawer = fn(&mut Draw) -> Action;

pub struct Feature {
    pub draw: Drawer,
    /// The share of schedules that use the feature.
    pub share: f64,
    /// How often it is drawn in those, relative to the others.
    pub weight: u32,
    pub place: Place,
}

/// Where a feature's statements are allowed.
#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    Anywhere,
    /// Not in PL/pgSQL.
    TopLevel,
    /// In a transaction block, and not in PL/pgSQL.
    InTransaction,
    /// As a request of its own, outside any transaction block.
    Alone,
}

const fn feature(draw: Drawer, share: f64, weight: u32, place: Place) -> Feature {
    Feature { draw, share, weight, place }
}

pub const FEATURES: &[Feature] = &[
    feature(select, 0.8, 8, Place::Anywhere),
    feature(select_locking, 0.25, 4, Place::Anywhere),
    feature(join, 0.15, 3, Place::Anywhere),
    feature(insert, 0.7, 6, Place::Anywhere),
    feature(upsert, 0.25, 4, Place::Anywhere),
    feature(merge, 0.15, 4, Place::Anywhere),
    feature(update, 0.7, 6, Place::Anywhere),
    feature(change_key, 0.45, 10, Place::Anywhere),
    feature(delete, 0.55, 4, Place::Anywhere),
    feature(write_with_join, 0.12, 4, Place::Anywhere),
    feature(write_through_view, 0.12, 5, Place::Anywhere),
    feature(user_aggregate, 0.05, 4, Place::Anywhere),
    feature(routine, 0.1, 6, Place::Anywhere),
    feature(balance, 0.2, 30, Place::Anywhere),
    feature(prepared_query, 0.1, 6, Place::TopLevel),
    feature(cursor, 0.2, 8, Place::InTransaction),
    feature(lock_table, 0.08, 2, Place::InTransaction),
    feature(set_constraints, 0.08, 2, Place::InTransaction),
    feature(index, 0.25, 3, Place::Anywhere),
    feature(index_concurrently, 0.2, 6, Place::Alone),
    feature(constraint, 0.15, 3, Place::Anywhere),
    feature(foreign_key, 0.12, 2, Place::Anywhere),
    feature(column, 0.15, 3, Place::Anywhere),
    feature(rewrite, 0.12, 2, Place::Anywhere),
    feature(empty, 0.12, 2, Place::Anywhere),
    feature(rename, 0.06, 2, Place::Anywhere),
    feature(sequence, 0.05, 4, Place::Anywhere),
    feature(enumeration, 0.05, 4, Place::Anywhere),
    feature(domain, 0.05, 5, Place::Anywhere),
    feature(composite_type, 0.05, 5, Place::Anywhere),
    feature(view, 0.1, 5, Place::Anywhere),
    feature(temporary_table, 0.15, 5, Place::Anywhere),
    feature(trigger, 0.12, 3, Place::Anywhere),
    feature(privilege, 0.03, 3, Place::Anywhere),
    feature(notify, 0.15, 8, Place::Anywhere),
];

/// Added to each schedule in which something runs with restricted rights.
pub const PRIVILEGES: Feature = feature(privilege, 1.0, 3, Place::Anywhere);

/// The features of a schedule that is about replacing an index under its readers. An index, a query
/// and a write must then line up, which hardly ever happens among all the other features.
pub const AROUND_AN_INDEX: &[Feature] = &[
    feature(select_by_index, 1.0, 3, Place::Anywhere),
    feature(update_own_table, 1.0, 5, Place::Anywhere),
    feature(replace_index, 1.0, 6, Place::Alone),
];

/// What a schedule may start with, and the share of schedules that do.
pub const BEGINNINGS: &[(Drawer, f64)] = &[
    (create_index, 0.7),
    (create_index, 0.5),
    (create_index, 0.3),
    (add_foreign_key, 0.4),
    (create_trigger, 0.15),
];

/// Each index's name after its table's, whether it is unique, and the rest of its definition.
const INDEXES: &[(&str, &str, &str)] = &[
    ("k", "", "(k)"),
    ("k", "", "(k)"),
    ("u", "unique ", "(u)"),
    ("u", "unique ", "(u)"),
    ("tag", "", "(tag)"),
    ("ref", "", "(ref)"),
    ("k_u", "", "(k desc, u)"),
    ("partial", "unique ", "(u) where k = 1"),
    ("sum", "", "((k + u))"),
    ("terms", "", "using gin ((array[k, u]))"),
    ("terms", "", "using gin ((array[k, u]))"),
];

fn select(draw: &mut Draw) -> Action {
    let (table, predicate) = (draw.table(), draw.predicate());
    let sql = format!("select {COLUMNS} from {table}{predicate}");
    draw.action(sql, Effect::Reads(table, Some(predicate)))
}

/// Reads the table that other sessions write, through the index of [`create_index_on_k`].
fn select_by_index(draw: &mut Draw) -> Action {
    let (table, predicate) = (draw.own_and_other_table().1, Predicate::K(draw.k()));
    let sql = format!("select {COLUMNS} from {table}{predicate}");
    draw.action(sql, Effect::Reads(table, Some(predicate)))
}

fn select_locking(draw: &mut Draw) -> Action {
    let (table, predicate) = (draw.table(), draw.predicate());
    let mode = draw.one_of(&["update", "no key update", "share", "key share"]);
    let sql = format!("select {COLUMNS} from {table}{predicate} for {mode}");
    match draw.below(6) {
        0 => draw.action(sql + " skip locked", Effect::Reads(table, None)).not_replayed(),
        1 => draw.action(sql + " nowait", Effect::Reads(table, Some(predicate))),
        _ => draw.action(sql, Effect::Reads(table, Some(predicate))),
    }
}

fn join(draw: &mut Draw) -> Action {
    let sql = draw.one_of(&[
        "select p.history, c.history as child from p join c on c.ref = p.id",
        "select history from c where not exists (select from p where p.id = c.ref)",
        "select count(*), min(k), max(u) from p",
        "select history from p where k in (select k from c)",
    ]);
    draw.action(sql.into(), Effect::Shows)
}

fn insert(draw: &mut Draw) -> Action {
    let (table, id) = (draw.table(), draw.free_id());
    insert_row(draw, table, id)
}

pub fn insert_row(draw: &mut Draw, table: Table, id: i32) -> Action {
    let values = draw.new_row(table, id);
    let sql = format!("insert into {table} ({COLUMNS}) values {values} returning {COLUMNS}");
    draw.action(sql, Effect::Writes(table, None))
}

fn upsert(draw: &mut Draw) -> Action {
    let (table, id, label) = (draw.table(), draw.id(), draw.label());
    let values = draw.new_row(table, id);
    let append = format!("history = {table}.history || '.{label}'");
    let remedy = match draw.below(4) {
        0 => "nothing".to_owned(),
        1 => format!("update set id = {}, {append}", draw.id()),
        _ => format!("update set k = excluded.k, {append}"),
    };
    let sql = format!(
        "insert into {table} ({COLUMNS}) values {values} on conflict (id) do {remedy} \
         returning {COLUMNS}"
    );
    draw.action(sql, Effect::Writes(table, None))
}

/// `MERGE` has no `RETURNING`, so a query finds what it wrote.
fn merge(draw: &mut Draw) -> Action {
    let (table, id, label) = (draw.table(), draw.id(), draw.label());
    let (values, k) = (draw.new_row(table, id), draw.k());
    let sql = format!(
        "merge into {table} using (values ({id})) as s (n) on id = n \
         when matched then update set k = {k}, history = history || '.{label}' \
         when not matched then insert ({COLUMNS}) values {values}; \
         select {COLUMNS} from {table} where '.' || history like '%.{label}'"
    );
    draw.action(sql, Effect::Writes(table, None))
}

fn update(draw: &mut Draw) -> Action {
    // A unique column is set in one row at a time, as the order of rows is not defined.
    let table = draw.table();
    let (assignment, one_row) = match draw.below(5) {
        0 => (format!("u = {}", literal(draw.u())), true),
        1 => (format!("ref = {}", literal(draw.reference())), false),
        2 => ("k = (k + 1) % 3".to_owned(), true),
        _ => (format!("k = {}", draw.k()), false),
    };
    let predicate = if one_row { draw.one_row() } else { draw.predicate() };
    update_with(draw, table, &assignment, predicate)
}

fn update_own_table(draw: &mut Draw) -> Action {
    let (table, id) = (draw.own_and_other_table().0, 1 + draw.below(2));
    update_with(draw, table, "k = (k + 1) % 3", Predicate::Id(id))
}

fn change_key(draw: &mut Draw) -> Action {
    let (table, predicate, id) = (draw.table(), draw.one_row(), draw.free_id());
    draw.expect_move(predicate, Some(id));
    update_with(draw, table, &format!("id = {id}"), predicate)
}

fn update_with(draw: &mut Draw, table: Table, assignment: &str, predicate: Predicate) -> Action {
    let label = draw.label();
    let sql = format!(
        "update {table} set {assignment}, history = history || '.{label}'{predicate} \
         returning {COLUMNS}"
    );
    draw.action(sql, Effect::Writes(table, Some(predicate)))
}

fn delete(draw: &mut Draw) -> Action {
    let table = draw.table();
    let predicate = if draw.chance(0.7) { draw.one_row() } else { draw.predicate() };
    draw.expect_move(predicate, None);
    let sql = format!("delete from {table}{predicate} returning {COLUMNS}");
    draw.action(sql, Effect::Deletes(table, Some(predicate)))
}

fn write_with_join(draw: &mut Draw) -> Action {
    let (table, label, k) = (draw.table(), draw.label(), draw.k());
    let chosen = format!("(select id as n from p{}) as s", draw.predicate());
    let (sql, effect) = if draw.chance(0.7) {
        let set = format!("k = {k}, history = history || '.{label}'");
        (format!("update {table} set {set} from {chosen}"), Effect::Writes(table, None))
    } else {
        (format!("delete from {table} using {chosen}"), Effect::Deletes(table, None))
    };
    draw.action(format!("with w as ({sql} where id = n returning {COLUMNS}) table w"), effect)
}

/// The view has the condition, so it is the view's that is tested again after a wait.
fn write_through_view(draw: &mut Draw) -> Action {
    let (table, label, k) = (draw.table(), draw.label(), draw.below(2));
    let (name, predicate) = (format!("{table}_with_{k}"), Predicate::K(k));
    if !draw.remember(&name) {
        let option = draw.one_of(&["", "with (security_barrier)", "with (check_option = local)"]);
        let query = format!("select {COLUMNS} from {table}{predicate}");
        return draw.action(format!("create view {name} {option} as {query}"), Effect::Defines);
    }
    let (sql, effect) = if draw.chance(0.8) {
        let set = format!("k = {}, history = history || '.{label}'", draw.k());
        (format!("update {name} set {set}"), Effect::Writes(table, Some(predicate)))
    } else {
        (format!("delete from {name}"), Effect::Deletes(table, Some(predicate)))
    };
    draw.action(format!("{sql} returning {COLUMNS}"), effect)
}

/// An aggregate with a polymorphic step, either of which may be replaced or dropped under its readers.
fn user_aggregate(draw: &mut Draw) -> Action {
    let sql = match (draw.remember("pick"), draw.below(6)) {
        (false, _) | (_, 0) => format!(
            "create or replace function better(anyelement, anyelement) returns anyelement \
             language sql immutable as 'select {}($1, $2)'; \
             create or replace aggregate pick(anyelement) (sfunc = better, stype = anyelement)",
            draw.one_of(&["least", "greatest"])
        ),
        (_, 1) => "drop function better cascade".to_owned(),
        _ => {
            let sql = format!("select k, pick(u), pick(history) from {} group by k", draw.table());
            return draw.action(sql, Effect::Shows);
        }
    };
    draw.action(sql, Effect::Defines)
}

/// Writes through a function, whose plan the session keeps from one call to the next.
fn routine(draw: &mut Draw) -> Action {
    let (table, label) = (draw.table(), draw.label());
    let name = format!("update_{table}");
    if draw.remember(&name) {
        let (id, k) = (draw.id(), draw.k());
        let sql = format!("select * from {name}({id}, {k}, '.{label}')");
        return draw.action(sql, Effect::Writes(table, Some(Predicate::Id(id))));
    }
    let update = format!(
        "update {table} set k = $2, history = history || $3 where id = $1 \
         returning tag, id::int, k::int, u::int, ref::int, history"
    );
    let body = match draw.below(2) {
        0 => format!("sql as $${update}$$"),
        _ => format!("plpgsql as $$begin return query {update}; end$$"),
    };
    let result = "table (o1 int, o2 int, o3 int, o4 int, o5 int, o6 text)";
    let sql = format!("create function {name}(int, int, text) returns {result} language {body}");
    draw.action(sql, Effect::Defines)
}

/// Increments of a commutative column, and what needs its exact value.
fn balance(draw: &mut Draw) -> Action {
    let (id, amount) = (draw.one_of(&[1, 1, 1, 2]), draw.one_of(&[-8, -5, -3, -1, 1, 3, 5, 8]));
    let (add, adds) =
        (format!("update b set n = n + {amount}"), Effect::Adds { id: Some(id), amount });
    let (sql, effect) = match draw.below(16) {
        0 => (add, Effect::Adds { id: None, amount }),
        1 => (format!("{add} where id = {id} and note >= 0"), adds),
        2 => (format!("{add} from (values ({id}), ({id})) as v (i) where id = i"), adds),
        3 => (format!("{add}, note = note + 1 where id = {id}"), adds),
        4 => {
            let mode = draw.one_of(&["update", "share", "key share"]);
            (format!("select id, n from b where id = {id} for {mode}"), Effect::ShowsBalances)
        }
        5 | 6 => (format!("select id, n from b where id = {id}"), Effect::ShowsBalances),
        7 => ("select id, n from b where id > 0".to_owned(), Effect::ShowsBalances),
        _ => (format!("{add} where id = {id}"), adds),
    };
    draw.action(sql, effect)
}

/// A rollback does not undo `PREPARE`, so a replay without the undone work could not follow it.
fn prepared_query(draw: &mut Draw) -> Action {
    let table = draw.table();
    let name = format!("{table}_query_{}", draw.session_name());
    if draw.remember(&name) {
        let k = draw.k();
        let effect = Effect::Reads(table, Some(Predicate::K(k)));
        return draw.action(format!("execute {name}({k})"), effect).not_replayed();
    }
    let sql = format!("prepare {name}(int) as select {COLUMNS} from {table} where k = $1");
    draw.action(sql, Effect::Nothing).not_replayed()
}

fn cursor(draw: &mut Draw) -> Action {
    let table = draw.table();
    let name = format!("{table}_cursor_{}", draw.session_name());
    if !draw.remember(&name) || draw.chance(0.1) {
        let (predicate, order) = (draw.predicate(), draw.one_of(&["id", "id", "k, id", "tag"]));
        let kind = draw.one_of(&["cursor", "cursor", "scroll cursor", "cursor with hold"]);
        let query = format!("select {COLUMNS} from {table}{predicate} order by {order}");
        return draw.action(format!("declare {name} {kind} for {query}"), Effect::OpensCursor);
    }
    let count = draw.one_of(&["1", "1", "2", "all"]);
    draw.action(format!("fetch {count} from {name}"), Effect::Fetches(table))
}

fn lock_table(draw: &mut Draw) -> Action {
    let mode = draw.one_of(&["row exclusive", "share", "exclusive", "access exclusive"]);
    let sql = format!("lock table {} in {mode} mode", draw.table());
    draw.action(sql, Effect::Nothing).not_replayed()
}

fn set_constraints(draw: &mut Draw) -> Action {
    let sql = format!("set constraints all {}", draw.one_of(&["immediate", "deferred"]));
    draw.action(sql, Effect::Nothing)
}

fn create_index(draw: &mut Draw) -> Action {
    create_index_with(draw, "")
}

pub fn create_index_on_k(draw: &mut Draw, table: Table) -> Action {
    let sql = format!("create index if not exists {table}_k on {table} (k)");
    draw.action(sql, Effect::Defines).not_replayed()
}

fn replace_index(draw: &mut Draw) -> Action {
    let (table, option) = (draw.own_and_other_table().0, draw.one_of(&["", "concurrently "]));
    let sql = match draw.below(4) {
        0 => return create_index_on_k(draw, table),
        1 => format!("drop index {option}if exists {table}_k"),
        _ => format!("reindex index {option}{table}_k"),
    };
    draw.action(sql, Effect::Defines).not_replayed()
}

fn create_index_with(draw: &mut Draw, option: &str) -> Action {
    let (table, (name, unique, definition)) = (draw.table(), draw.one_of(INDEXES));
    draw.indexes.push(format!("{table}_{name}"));
    let sql = format!(
        "create {unique}index {option}if not exists {table}_{name} on {table} {definition}"
    );
    draw.action(sql, Effect::Defines).not_replayed()
}

fn index(draw: &mut Draw) -> Action {
    index_with(draw, "")
}

fn index_concurrently(draw: &mut Draw) -> Action {
    index_with(draw, "concurrently ")
}

fn index_with(draw: &mut Draw, option: &str) -> Action {
    if draw.indexes.is_empty() || draw.chance(0.35) {
        return create_index_with(draw, option);
    }
    let at = draw.below(draw.indexes.len() as i32) as usize;
    let sql = match draw.below(4) {
        0 => format!("reindex table {option}{}", draw.table()),
        1 => format!("reindex index {option}{}", draw.indexes[at]),
        _ => format!("drop index {option}if exists {}", draw.indexes[at]),
    };
    draw.action(sql, Effect::Defines).not_replayed()
}

fn constraint(draw: &mut Draw) -> Action {
    let table = draw.table();
    let change = match draw.below(11) {
        0 => format!("add constraint {table}_check check (k < 2)"),
        1 => format!("add constraint {table}_check check (k < 2) not valid"),
        2 => format!("validate constraint {table}_check"),
        3 => format!("drop constraint if exists {table}_check"),
        4 => format!("add constraint {table}_unique unique (u)"),
        5 => format!("drop constraint if exists {table}_unique"),
        6 => "alter u set not null".to_owned(),
        7 => format!("add constraint {table}_apart unique (u) deferrable"),
        // Rows with equal keys always overlap, so that PostgreSQL has them wait for one another too.
        8 => format!(
            "add constraint {table}_apart exclude using gist \
             (int8range(u, u + 1) with =, int8range(k, null) with &&) where (u is not null)"
        ),
        9 => format!("drop constraint if exists {table}_apart"),
        _ => "alter u drop not null".to_owned(),
    };
    draw.action(format!("alter table {table} {change}"), Effect::Defines).not_replayed()
}

fn add_foreign_key(draw: &mut Draw) -> Action {
    let (options, effect) = draw.one_of(&[
        ("", Effect::Defines),
        ("", Effect::Defines),
        (" on update restrict on delete restrict", Effect::Defines),
        (" deferrable initially deferred", Effect::Defines),
        (" not valid", Effect::Defines),
        (" on update cascade on delete cascade", Effect::Cascades),
        (" on update cascade on delete set null", Effect::Cascades),
    ]);
    let sql =
        format!("alter table c add constraint c_parent foreign key (ref) references p{options}");
    draw.action(sql, effect)
}

fn foreign_key(draw: &mut Draw) -> Action {
    let change = match draw.below(5) {
        0 => "validate constraint c_parent",
        1 | 2 => "drop constraint if exists c_parent",
        _ => return add_foreign_key(draw),
    };
    draw.action(format!("alter table c {change}"), Effect::Defines)
}

fn column(draw: &mut Draw) -> Action {
    let (table, name) = (draw.table(), draw.one_of(&["x", "y"]));
    let change = match draw.below(7) {
        0 => format!("add if not exists {name} int default {}", draw.label()),
        1 => format!("add if not exists {name} text default 'text'"),
        2 => format!("add if not exists {name} int"),
        3 => {
            let column = format!("{name} int generated always as (tag + id) stored");
            let sql = format!("alter table {table} add if not exists {column}");
            return draw.action(sql, Effect::Rewrites);
        }
        4 => return draw.action(format!("select * from {table}"), Effect::Shows),
        _ => format!("drop if exists {name}"),
    };
    draw.action(format!("alter table {table} {change}"), Effect::Defines)
}

fn rewrite(draw: &mut Draw) -> Action {
    let table = draw.table();
    let change = if draw.chance(0.25) {
        format!("drop constraint {table}_pkey, add primary key (id)")
    } else {
        let column = draw.one_of(&["id", "k", "u", "ref"]);
        format!("alter {column} type {}", draw.one_of(&["bigint", "smallint", "int"]))
    };
    draw.action(format!("alter table {table} {change}"), Effect::Rewrites)
}

fn empty(draw: &mut Draw) -> Action {
    let (sql, tables): (String, &[Table]) = match draw.below(4) {
        0 => ("truncate p".into(), &[Table::Parent]),
        1 => ("truncate c".into(), &[Table::Child]),
        2 => ("truncate p, c".into(), &Table::BOTH),
        _ => (format!("drop table c cascade; create table c {DEFINITION}"), &[Table::Child]),
    };
    draw.action(sql, Effect::Empties(tables))
}

/// Each name is given back at once, so that later statements still have something to work on.
fn rename(draw: &mut Draw) -> Action {
    let table = draw.table();
    let sql = match draw.below(4) {
        3 => format!(
            "alter table {table} set schema public; alter table public.{table} set schema {SCHEMA}"
        ),
        0 => format!("alter table {table} rename to other; alter table other rename to {table}"),
        1 => {
            format!("alter table {table} rename k to other; alter table {table} rename other to k")
        }
        _ => format!("comment on table {table} is 'comment'"),
    };
    draw.action(sql, Effect::Defines).not_replayed()
}

fn sequence(draw: &mut Draw) -> Action {
    let (sql, effect) = match (draw.remember("n"), draw.below(6)) {
        (false, _) | (_, 0) => ("create sequence if not exists n", Effect::Defines),
        (_, 1) => ("alter sequence n restart", Effect::Defines),
        (_, 2) => ("drop sequence n", Effect::Defines),
        _ => ("select nextval('n')", Effect::Shows),
    };
    draw.action(sql.into(), effect).not_replayed()
}

fn notify(draw: &mut Draw) -> Action {
    draw.action(notification(draw.label()), Effect::Shows).not_replayed()
}

/// The statement by which the action with this label tells the runner's observer of itself.
pub fn notification(label: i32) -> String {
    format!("select count(pg_notify('{SCHEMA}', '{label}'))")
}

fn enumeration(draw: &mut Draw) -> Action {
    let table = draw.table();
    let sql = match (draw.remember("e"), draw.below(6)) {
        (false, _) => "create type e as enum ('one', 'two')".to_owned(),
        (_, 0) => format!("alter type e add value 'v{}' before 'two'", draw.label()),
        (_, 1) => "alter type e rename value 'one' to 'first'".to_owned(),
        (_, 2) => "drop type e cascade".to_owned(),
        (_, 3) => return draw.action(format!("select * from {table}"), Effect::Shows),
        _ => format!("alter table {table} add if not exists x e default 'one'"),
    };
    draw.action(sql, Effect::Defines)
}

fn domain(draw: &mut Draw) -> Action {
    let table = draw.table();
    let sql = match (draw.remember("dom"), draw.below(8)) {
        (false, _) => "create domain dom as bit(2) default '01'".to_owned(),
        (_, 0) => format!("alter domain dom set default '{}'", draw.one_of(&["01", "10"])),
        (_, 1) => "alter domain dom add constraint low check (value < '10')".to_owned(),
        (_, 2) => "alter domain dom drop constraint if exists low".to_owned(),
        (_, 3) => "drop domain dom cascade".to_owned(),
        (_, 4) => return draw.action(format!("select * from {table}"), Effect::Shows),
        _ => {
            let sql = format!("alter table {table} add if not exists x dom");
            return draw.action(sql, Effect::Rewrites);
        }
    };
    draw.action(sql, Effect::Defines)
}

fn composite_type(draw: &mut Draw) -> Action {
    let table = draw.table();
    let (sql, effect) = match (draw.remember("pair"), draw.below(6)) {
        (false, _) => ("create type pair as (a int, b int)".to_owned(), Effect::Defines),
        (_, 0) => ("alter type pair add attribute a int".to_owned(), Effect::Rewrites),
        (_, 1) => ("alter type pair drop attribute a".to_owned(), Effect::Rewrites),
        (_, 2) => (format!("select * from {table}"), Effect::Shows),
        _ => {
            let add = format!("alter table {table} add y pair default '(1,2)'");
            (format!("{add}; alter table {table} alter y drop default"), Effect::Defines)
        }
    };
    draw.action(sql, effect)
}

fn view(draw: &mut Draw) -> Action {
    let (table, predicate) = (draw.table(), draw.predicate());
    let query = format!("select tag, history from {table}{predicate}");
    let (kind, name) = draw.one_of(&[("view", "v"), ("materialized view", "m")]);
    if !draw.remember(name) {
        return draw.action(format!("create {kind} {name} as {query}"), Effect::Defines);
    }
    let sql = match draw.below(6) {
        0 => format!("drop {kind} {name}"),
        1 | 2 if name == "v" => format!("create or replace view v as {query}"),
        1 | 2 => "refresh materialized view m".to_owned(),
        _ => return draw.action(format!("select * from {name}"), Effect::Shows),
    };
    draw.action(sql, Effect::Defines)
}

fn temporary_table(draw: &mut Draw) -> Action {
    let (table, name) = (draw.table(), format!("temp_{}", draw.session_name()));
    let query = format!("select tag, history from {table}{}", draw.predicate());
    if !draw.remember(&name) || draw.chance(0.2) {
        let rest = match draw.below(4) {
            0 => format!("as {query}"),
            1 => "(tag int, history text) on commit delete rows".to_owned(),
            2 => "(tag int, history text) on commit drop".to_owned(),
            _ => "(tag int primary key, history text)".to_owned(),
        };
        let sql = format!("create temp table if not exists {name} {rest}");
        return draw.action(sql, Effect::Defines);
    }
    match draw.below(5) {
        0 => draw.action(format!("drop table if exists {name}"), Effect::Defines),
        1 | 2 => draw.action(format!("insert into {name} {query} returning *"), Effect::Shows),
        _ => draw.action(format!("select * from {name}"), Effect::Shows),
    }
}

/// Sets `k` in the rows that a statement writes itself, and leaves those of a cascade alone.
fn stamp_function(draw: &mut Draw) -> String {
    format!(
        "create or replace function stamp() returns trigger language plpgsql as $$begin \
         if new.history is distinct from old.history then new.k = {}; end if; return new; end$$",
        draw.k()
    )
}

fn create_trigger(draw: &mut Draw) -> Action {
    let table = draw.table();
    if draw.chance(0.5) {
        let sql = format!(
            "{}; create or replace trigger t before insert or update on {table} \
             for each row execute function stamp()",
            stamp_function(draw)
        );
        return draw.action(sql, Effect::ReplacesFunction);
    }
    let (kind, timing) = draw.one_of(&[("", ""), ("constraint ", " initially deferred")]);
    let sql = format!(
        "create table if not exists log (old text, new text); \
         create or replace function note() returns trigger language plpgsql security definer \
         as $$begin insert into log values (old.history, new.history); return null; end$$; \
         drop trigger if exists t on {table}; \
         create {kind}trigger t after insert or update or delete on {table}{timing} \
         for each row execute function note()"
    );
    draw.action(sql, Effect::Defines)
}

fn trigger(draw: &mut Draw) -> Action {
    let table = draw.table();
    let sql = match draw.below(8) {
        0 => format!("drop trigger if exists t on {table}"),
        1 => format!("alter table {table} {} trigger user", draw.one_of(&["disable", "enable"])),
        2 => return draw.action("select * from log".into(), Effect::Shows),
        3 | 4 => {
            let sql = stamp_function(draw);
            return draw.action(sql, Effect::ReplacesFunction);
        }
        _ => return create_trigger(draw),
    };
    draw.action(sql, Effect::Defines)
}

pub fn grant(draw: &mut Draw) -> Action {
    let table = draw.table();
    let (what, right) = match draw.below(2) {
        0 => (format!("all on {table}"), Right::On(table)),
        _ => (STAFF.to_owned(), Right::MemberOfStaff),
    };
    draw.action(format!("grant {what} to {USER}"), Effect::Grants(right)).not_replayed()
}

/// The policy passes every row, so all the rules still hold. It reads a column that each write changes,
/// and so is tested again after every wait.
pub fn policy(draw: &mut Draw) -> Action {
    let table = draw.table();
    let condition = draw.one_of(&[
        "history is distinct from current_user",
        "(select history is null or history <> '?')",
    ]);
    let sql = format!(
        "alter table {table} enable row level security; \
         create policy everything on {table} using ({condition})"
    );
    draw.action(sql, Effect::Defines).not_replayed()
}

fn privilege(draw: &mut Draw) -> Action {
    let table = draw.table();
    let (sql, effect) = match draw.below(8) {
        0 | 1 => (format!("revoke all on {table} from {USER}"), Effect::Revokes(Right::On(table))),
        2 | 3 => (format!("revoke {STAFF} from {USER}"), Effect::Revokes(Right::MemberOfStaff)),
        4 => (format!("alter table {table} owner to {STAFF}"), Effect::Defines),
        _ => return grant(draw),
    };
    draw.action(sql, effect).not_replayed()
}
