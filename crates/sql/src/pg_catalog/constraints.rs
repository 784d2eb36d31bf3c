//! `pg_constraint` and `pg_trigger`.

use ledgerline_catalog::{
    Catalog, Check, ColumnId, ForeignKey, Index, Oid, ReferentialAction, Relation, Trigger,
};
use ledgerline_value::Value;
use pg_query::TriggerType;

use super::classes::is_primary;
use crate::Context;
use crate::ddl::dependency::{Item, original_of};
use crate::system_object::relation::{Row, attnum, list, vector};
use crate::system_object::{Key, SystemRelation, row};

pub(super) const PG_CONSTRAINT: Oid = 2606;
pub(super) const PG_TRIGGER: Oid = 2620;

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::by_key(
            PG_CONSTRAINT,
            "pg_constraint",
            "oid oid, conname name, connamespace oid, contype char, condeferrable bool, \
             condeferred bool, convalidated bool, conrelid oid, contypid oid, conindid oid, \
             conparentid oid, confrelid oid, confupdtype char, confdeltype char, \
             confmatchtype char, conislocal bool, coninhcount int4, connoinherit bool, \
             conkey _int2, confkey _int2, conpfeqop _oid=null, conppeqop _oid=null, \
             conffeqop _oid=null, confdelsetcols _int2=null, conexclop _oid=null, \
             conbin pg_node_tree",
            constraint_rows,
        ),
        SystemRelation::new(
            PG_TRIGGER,
            "pg_trigger",
            "oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2, \
             tgenabled char, tgisinternal bool=f, tgconstrrelid oid=0, tgconstrindid oid=0, \
             tgconstraint oid, tgdeferrable bool, tginitdeferred bool, tgnargs int2, \
             tgattr int2vector, tgargs bytea, tgqual pg_node_tree, tgoldtable name=null, \
             tgnewtable name=null",
            trigger_rows,
        ),
    ]
}

/// A constraint of any kind.
#[derive(Clone, Copy)]
pub(super) struct Constraint<'a> {
    pub table: &'a Relation,
    pub oid: Oid,
    pub name: &'a str,
    pub kind: Kind<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Kind<'a> {
    Primary(&'a Index),
    Unique(&'a Index),
    Check(&'a Check),
    Foreign(&'a ForeignKey),
}

pub(super) fn all(catalog: &Catalog) -> Vec<Constraint<'_>> {
    catalog.user_relations().flat_map(|table| of(table)).collect()
}

pub(super) fn of(table: &Relation) -> Vec<Constraint<'_>> {
    let mut all = Vec::new();
    if let Some(parts) = table.table() {
        let mut add = |oid, name, kind| all.push(Constraint { table, oid, name, kind });
        for index in parts.all_indexes() {
            let kind =
                if is_primary(table, index) { Kind::Primary(index) } else { Kind::Unique(index) };
            if let Some(oid) = index.constraint {
                add(oid, &index.name, kind);
            }
        }
        for check in &parts.checks {
            add(check.oid, &check.name, Kind::Check(check));
        }
        for key in &parts.foreign_keys {
            add(key.oid, &key.name, Kind::Foreign(key));
        }
    }
    all
}

pub(super) fn triggers(catalog: &Catalog) -> impl Iterator<Item = (&Relation, &Trigger)> {
    catalog
        .user_relations()
        .flat_map(|table| table.triggers().iter().map(|trigger| (&**table, trigger)))
}

impl<'a> Constraint<'a> {
    pub fn columns(&self) -> Vec<ColumnId> {
        match self.kind {
            Kind::Primary(index) | Kind::Unique(index) => index.key_columns().unwrap_or_default(),
            Kind::Check(check) => check.expression.columns.clone(),
            Kind::Foreign(key) => key.columns.clone(),
        }
    }

    pub fn foreign_key(&self) -> Option<&'a ForeignKey> {
        if let Kind::Foreign(key) = self.kind { Some(key) } else { None }
    }

    pub fn comment(&self) -> Option<&'a str> {
        let comment = match self.kind {
            Kind::Primary(index) | Kind::Unique(index) => &index.constraint_comment,
            Kind::Check(check) => &check.comment,
            Kind::Foreign(key) => &key.comment,
        };
        comment.as_deref()
    }
}

/// Returns the action's code in `pg_constraint`, and its keywords.
pub(super) fn spelling(action: ReferentialAction) -> (&'static str, &'static str) {
    match action {
        ReferentialAction::NoAction => ("a", "NO ACTION"),
        ReferentialAction::Restrict => ("r", "RESTRICT"),
        ReferentialAction::Cascade => ("c", "CASCADE"),
        ReferentialAction::SetNull => ("n", "SET NULL"),
        ReferentialAction::SetDefault => ("d", "SET DEFAULT"),
    }
}

fn constraint_rows(cx: &Context, wanted: Key<'_>) -> Vec<Row> {
    let namer = cx.namer();
    let describe = |constraint: &Constraint| {
        let (code, validated, index, expression) = match constraint.kind {
            Kind::Primary(index) => ("p", true, index.oid, None),
            Kind::Unique(index) => ("u", true, index.oid, None),
            Kind::Check(check) => (
                "c",
                check.validated,
                0,
                Some(cx.shown(constraint.table.oid, &check.expression, &namer)),
            ),
            Kind::Foreign(key) => ("f", key.validated, key.parent_index, None),
        };
        let key = constraint.foreign_key();
        let parent = match constraint.kind {
            Kind::Primary(index) | Kind::Unique(index) => {
                index.inherits.and_then(|oid| cx.catalog.index(oid)?.1.constraint)
            }
            Kind::Foreign(key) => key.inherits,
            Kind::Check(_) => None,
        };
        let as_check = Item::Check(constraint.table.oid, constraint.oid);
        let is_inherited = parent.is_some() || original_of(&cx.catalog, as_check).is_some();
        row![
            constraint.oid,
            constraint.name,
            constraint.table.schema,
            code,
            key.is_some_and(|key| key.deferrable),
            key.is_some_and(|key| key.initially_deferred),
            validated,
            constraint.table.oid,
            0,
            index,
            parent.unwrap_or(0),
            key.map_or(0, |key| key.parent),
            key.map_or(" ", |key| spelling(key.on_update).0),
            key.map_or(" ", |key| spelling(key.on_delete).0),
            key.map_or(" ", |key| if key.match_full { "f" } else { "s" }),
            !is_inherited,
            i32::from(is_inherited),
            code != "c" && !is_inherited,
            list(constraint.columns().into_iter().map(attnum)),
            list(key.into_iter().flat_map(|key| &key.parent_columns).map(|id| attnum(*id))),
            expression,
        ]
    };
    // Constraint triggers have rows here too.
    let tables = || wanted.user_relations(&cx.catalog);
    let triggers = tables().flat_map(|table| table.triggers().iter().map(move |it| (table, it)));
    let of_triggers = triggers.filter_map(|(table, trigger)| {
        let it = trigger.constraint?;
        let null = || Value::Null;
        let named =
            row![it.oid, &*trigger.name, table.schema, "t", it.deferrable, it.initially_deferred];
        Some(
            [
                named,
                row![
                    true,
                    table.oid,
                    0,
                    0,
                    0,
                    0,
                    " ",
                    " ",
                    " ",
                    true,
                    0,
                    true,
                    null(),
                    null(),
                    null()
                ],
            ]
            .concat(),
        )
    });
    let of_domains = cx.catalog.domain_checks().map(|(domain, it)| {
        let named = row![it.oid, &*it.name, domain.schema, "c", false, false, it.validated];
        let links = row![0, domain.oid, 0, 0, 0, " ", " ", " ", true, 0, false];
        let condition = super::definitions::domain_condition(cx, domain, it, false);
        [named, links, row![Value::Null, Value::Null, condition]].concat()
    });
    let of_tables: Vec<_> = tables().flat_map(|table| of(table)).collect();
    // A domain's constraint has zero for its table.
    let of_domains = wanted.allows(0, "").then_some(of_domains).into_iter().flatten();
    of_tables.iter().map(describe).chain(of_triggers).chain(of_domains).collect()
}

fn trigger_rows(cx: &Context) -> Vec<Row> {
    let namer = cx.namer();
    let describe = |(table, trigger): (&Relation, &Trigger)| {
        let bits = [
            (trigger.for_each_row, TriggerType::Row),
            (trigger.before, TriggerType::Before),
            (trigger.instead, TriggerType::Instead),
            (trigger.on_insert, TriggerType::Insert),
            (trigger.on_delete, TriggerType::Delete),
            (trigger.on_update, TriggerType::Update),
            (trigger.on_truncate, TriggerType::Truncate),
        ];
        let arguments = trigger.arguments.iter().flat_map(|argument| argument.bytes().chain([0]));
        row![
            trigger.oid,
            table.oid,
            trigger.inherits.unwrap_or(0),
            &*trigger.name,
            trigger.function,
            bits.iter().filter(|(set, _)| *set).map(|(_, bit)| *bit as i32).sum::<i32>(),
            if trigger.enabled { "O" } else { "D" },
            trigger.constraint.map_or(0, |it| it.oid),
            trigger.constraint.is_some_and(|it| it.deferrable),
            trigger.constraint.is_some_and(|it| it.initially_deferred),
            trigger.arguments.len() as i64,
            vector(trigger.update_columns.iter().map(|id| attnum(*id))),
            Value::Bytea(arguments.collect()),
            trigger.when.as_ref().map(|when| cx.shown(table.oid, when, &namer)),
        ]
    };
    triggers(&cx.catalog).map(describe).collect()
}
