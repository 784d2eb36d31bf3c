//! What depends on what. Nothing is stored for this: it is read off the objects themselves, so it
//! cannot fall out of step with them.

use ledgerline_catalog::{
    Catalog, ColumnId, DatabaseId, Domain, Function, Namer, Object, Oid, Relation, RelationKind,
    StoredSql, Table,
};
use ledgerline_value::Type;
use ledgerline_value::gin::Class;

/// Anything that DDL can name. A part of a table comes with the table's oid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Item {
    Database(DatabaseId),
    Role(Oid),
    Publication(Oid),
    Subscription(Oid),
    Schema(Oid),
    Enum(Oid),
    Domain(Oid),
    /// A domain, and one of its checks.
    DomainCheck(Oid, Oid),
    Function(Oid),
    Relation(Oid),
    Column(Oid, ColumnId),
    Default(Oid, ColumnId),
    /// An index, together with the key constraint that it enforces, if any.
    Index(Oid, Oid),
    Check(Oid, Oid),
    ForeignKey(Oid, Oid),
    Trigger(Oid, Oid),
    Policy(Oid, Oid),
    Rule(Oid, Oid),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Link {
    /// Goes without a word when what it depends on goes.
    Automatic,
    /// Goes only with `CASCADE`.
    Normal,
    /// A partition's copy of a part of its parent, which goes with that.
    Inherited,
}

/// One item that depends on another.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Edge {
    pub dependent: Item,
    pub on: Item,
    pub link: Link,
}

impl Item {
    /// Returns the relation that the item is, or is a part of.
    pub fn relation(self) -> Option<Oid> {
        use Item::*;
        match self {
            Relation(oid) | Column(oid, _) | Default(oid, _) | Policy(oid, _) | Rule(oid, _) => {
                Some(oid)
            }
            Index(oid, _) | Check(oid, _) | ForeignKey(oid, _) | Trigger(oid, _) => Some(oid),
            _ => None,
        }
    }

    /// Names the item as PostgreSQL's messages do: "constraint c on table t".
    pub fn describe(self, namer: &Namer) -> String {
        self.try_describe(namer).unwrap_or_else(|| format!("{self:?}"))
    }

    fn try_describe(self, namer: &Namer) -> Option<String> {
        let catalog = &namer.catalog;
        let relation = self.relation().and_then(|oid| catalog.relation(oid));
        let whole = relation.map(|r| format!("{} {}", r.noun(), namer.relation(r)));
        let table = relation.and_then(|relation| relation.table());
        Some(match self {
            Item::Database(id) => {
                format!("database {}", catalog.database_with(id).map_or("", |it| &it.name))
            }
            Item::Role(oid) => format!("role {}", catalog.role(oid)?.name),
            Item::Publication(oid) => format!("publication {}", catalog.publication(oid)?.name),
            Item::Subscription(oid) => format!("subscription {}", catalog.subscription(oid)?.name),
            Item::Schema(oid) => format!("schema {}", catalog.schema(oid)?.name),
            Item::DomainCheck(domain, oid) => {
                let check = catalog.domain(domain)?.checks.iter().find(|it| it.oid == oid)?;
                format!("constraint {}", check.name)
            }
            Item::Enum(oid) | Item::Domain(oid) => {
                format!("type {}", namer.ty(&catalog.type_by_oid(oid)?, -1))
            }
            Item::Function(oid) => {
                format!("function {}", namer.function_with_types(catalog.function(oid)?))
            }
            Item::Relation(_) => whole?,
            Item::Column(_, id) => format!("column {} of {}", relation?.columns[id].name, whole?),
            Item::Default(oid, id) => {
                format!("default value for {}", Item::Column(oid, id).describe(namer))
            }
            Item::Index(_, oid) => match catalog.index(oid)?.1 {
                key if key.constraint.is_some() => format!("constraint {} on {}", key.name, whole?),
                _ => format!("index {}", namer.class(oid)?),
            },
            Item::Check(_, oid) => {
                format!(
                    "constraint {} on {}",
                    table?.checks.iter().find(|c| c.oid == oid)?.name,
                    whole?
                )
            }
            Item::ForeignKey(_, oid) => {
                let key = table?.foreign_keys.iter().find(|key| key.oid == oid)?;
                format!("constraint {} on {}", key.name, whole?)
            }
            Item::Policy(_, oid) => {
                let policy = relation?.policies().iter().find(|it| it.oid == oid)?;
                format!("policy {} on {}", policy.name, whole?)
            }
            Item::Rule(_, oid) => {
                let rule = relation?.rules().iter().find(|it| it.oid == oid)?;
                format!("rule {} on {}", rule.name, whole?)
            }
            Item::Trigger(_, oid) => {
                format!(
                    "trigger {} on {}",
                    relation?.triggers().iter().find(|t| t.oid == oid)?.name,
                    whole?
                )
            }
        })
    }
}

/// Returns the part of a partitioned table of which this part of a partition is a copy.
pub(crate) fn original_of(catalog: &Catalog, part: Item) -> Option<Item> {
    let relation = catalog.relation(part.relation()?)?;
    let (table, parent) = (relation.table()?, catalog.parent_of(relation)?);
    Some(match part {
        Item::Column(_, id) => {
            Item::Column(parent.oid, parent.column_id(&relation.columns[id].name)?)
        }
        Item::Index(_, oid) => Item::Index(parent.oid, catalog.index(oid)?.1.inherits?),
        Item::Check(_, oid) => {
            let name = &table.checks.iter().find(|it| it.oid == oid)?.name;
            Item::Check(parent.oid, parent.table()?.checks.iter().find(|it| it.name == *name)?.oid)
        }
        Item::ForeignKey(_, oid) => {
            let key = table.foreign_keys.iter().find(|it| it.oid == oid)?;
            Item::ForeignKey(parent.oid, key.inherits?)
        }
        Item::Trigger(_, oid) => {
            Item::Trigger(parent.oid, table.triggers.iter().find(|it| it.oid == oid)?.inherits?)
        }
        _ => return None,
    })
}

/// Returns what depends directly on `item`, other than its copies in partitions.
pub(super) fn dependents(catalog: &Catalog, item: Item) -> Vec<(Item, Link)> {
    let edges =
        edges(catalog).into_iter().filter(|edge| edge.on == item && edge.link != Link::Inherited);
    edges.map(|edge| (edge.dependent, edge.link)).collect()
}

/// Returns every dependency among users' objects, but for that of a table's parts on the table
/// itself.
pub(crate) fn edges(catalog: &Catalog) -> Vec<Edge> {
    let mut graph = Graph { catalog, edges: Vec::new() };
    for ty in catalog.enum_types() {
        graph.add(Item::Enum(ty.oid), Item::Schema(ty.schema), Link::Normal);
    }
    for domain in catalog.domains() {
        graph.domain(domain);
    }
    for function in catalog.functions() {
        graph.function(function);
    }
    for relation in catalog.user_relations() {
        graph.relation(relation);
    }
    graph.edges
}

struct Graph<'a> {
    catalog: &'a Catalog,
    edges: Vec<Edge>,
}

impl Graph<'_> {
    fn add(&mut self, dependent: Item, on: Item, link: Link) {
        self.edges.push(Edge { dependent, on, link });
    }

    fn object(&mut self, dependent: Item, oid: Oid) {
        let on = match self.catalog.object(oid) {
            Some(Object::Function(_)) => Item::Function(oid),
            Some(Object::Enum(_)) => Item::Enum(oid),
            Some(Object::Domain(_)) => Item::Domain(oid),
            Some(Object::Schema(_)) => Item::Schema(oid),
            // No `CASCADE` follows a role, and `DROP ROLE` looks in every database.
            Some(Object::Role(_)) => return,
            Some(_) => Item::Relation(oid),
            None => match self.catalog.index(oid) {
                Some((table, _)) => Item::Index(table.oid, oid),
                None => return,
            },
        };
        self.add(dependent, on, Link::Normal);
    }

    fn ty(&mut self, dependent: Item, ty: &Type) {
        if let Some(definition) = self.catalog.type_definition(ty.oid()) {
            self.object(dependent, definition.oid());
        }
    }

    fn sql(&mut self, dependent: Item, sql: &StoredSql) {
        for oid in &sql.uses {
            self.object(dependent, *oid);
        }
    }

    fn columns(&mut self, dependent: Item, table: Oid, columns: &[ColumnId], link: Link) {
        for id in columns.iter() {
            self.add(dependent, Item::Column(table, *id), link);
        }
    }

    fn domain(&mut self, domain: &Domain) {
        let item = Item::Domain(domain.oid);
        self.add(item, Item::Schema(domain.schema), Link::Normal);
        self.ty(item, &domain.under);
        if let Some(default) = &domain.default {
            self.sql(item, default);
        }
        for check in &domain.checks {
            let part = Item::DomainCheck(domain.oid, check.oid);
            self.add(part, item, Link::Automatic);
            self.sql(part, &check.expression);
        }
    }

    fn function(&mut self, function: &Function) {
        let item = Item::Function(function.oid);
        self.add(item, Item::Schema(function.schema), Link::Normal);
        function.types().for_each(|ty| self.ty(item, ty));
        for oid in function.aggregate.iter().flat_map(|it| it.routines()) {
            self.object(item, oid);
        }
        function.bound.iter().flat_map(|body| &body.uses).for_each(|oid| self.object(item, *oid));
        for parameter in &function.parameters {
            if let Some(default) = &parameter.default {
                self.sql(item, default);
            }
        }
    }

    fn partitioning(&mut self, relation: &Relation, table: &Table) {
        let (oid, whole) = (relation.oid, Item::Relation(relation.oid));
        if let Some(key) = &table.partition_key {
            self.columns(whole, oid, &key.columns().collect::<Vec<_>>(), Link::Normal);
            for expression in key.expressions() {
                self.sql(whole, expression);
            }
        }
        for key in table.foreign_keys.iter().filter(|key| key.inherits.is_none()) {
            for partition in self.catalog.descendants(key.parent) {
                self.add(Item::ForeignKey(oid, key.oid), Item::Relation(partition), Link::Normal);
            }
        }
        let Some(place) = &table.partition_of else { return };
        self.add(whole, Item::Relation(place.parent), Link::Automatic);
        let parts = (relation.live_columns().map(|(id, _)| Item::Column(oid, id)))
            .chain(table.all_indexes().map(|it| Item::Index(oid, it.oid)))
            .chain(table.checks.iter().map(|it| Item::Check(oid, it.oid)))
            .chain(table.foreign_keys.iter().map(|it| Item::ForeignKey(oid, it.oid)))
            .chain(table.triggers.iter().map(|it| Item::Trigger(oid, it.oid)));
        for part in parts {
            if let Some(original) = original_of(self.catalog, part) {
                self.add(part, original, Link::Inherited);
            }
        }
    }

    fn relation(&mut self, relation: &Relation) {
        // Add the dependencies of the relation as a whole, and those of a composite type or a view.
        let oid = relation.oid;
        let item = Item::Relation(relation.oid);
        self.add(item, Item::Schema(relation.schema), Link::Normal);
        if let Some((table, id)) = relation.sequence().and_then(|sequence| sequence.owned_by) {
            self.add(item, Item::Column(table, id), Link::Automatic);
        }
        if relation.kind == RelationKind::Composite {
            for (id, it) in relation.live_columns() {
                self.ty(Item::Column(oid, id), &it.ty);
            }
        }
        if let Some(view) = relation.definition() {
            self.sql(item, &view.query);
            for column in &relation.columns {
                self.ty(item, &column.ty);
            }
            for source in view.sources.iter().chain(&view.row_sources) {
                self.columns(item, source.relation, &source.read, Link::Normal);
            }
        }
        for trigger in relation.triggers() {
            let item = Item::Trigger(oid, trigger.oid);
            self.object(item, trigger.function);
            self.columns(item, oid, &trigger.update_columns, Link::Normal);
            if let Some(when) = &trigger.when {
                self.sql(item, when);
                self.columns(item, oid, &when.columns, Link::Normal);
            }
        }
        for (id, column) in relation.live_columns().filter(|_| relation.view().is_some()) {
            if let Some(default) = &column.default {
                self.sql(Item::Default(oid, id), default);
            }
        }
        // Each column, index and constraint of a table has dependencies of its own.
        let Some(table) = relation.table() else { return };
        self.partitioning(relation, table);
        for (id, column) in relation.live_columns() {
            self.ty(Item::Column(oid, id), &column.ty);
            if let Some(default) = &column.default {
                let whole = column.generated || column.identity.is_some();
                let item = if whole { Item::Column(oid, id) } else { Item::Default(oid, id) };
                self.sql(item, default);
                self.columns(item, oid, &default.columns, Link::Normal);
            }
        }
        for index in table.all_indexes() {
            let item = Item::Index(oid, index.oid);
            let read: Vec<_> = (0..relation.columns.len()).filter(|id| index.reads(*id)).collect();
            self.columns(item, oid, &read, Link::Automatic);
            for expression in index.expressions() {
                self.sql(item, expression);
            }
            if index.gin_keys().iter().any(|key| key.class == Class::Trigram)
                && let Some((extension, _)) = super::extension::TRIGRAMS.installed(self.catalog)
            {
                self.object(item, extension);
            }
        }
        for check in &table.checks {
            let item = Item::Check(oid, check.oid);
            self.columns(item, oid, &check.expression.columns, Link::Automatic);
            self.sql(item, &check.expression);
        }
        for key in &table.foreign_keys {
            let item = Item::ForeignKey(oid, key.oid);
            self.columns(item, oid, &key.columns, Link::Automatic);
            self.add(item, Item::Index(key.parent, key.parent_index), Link::Normal);
        }
        for policy in relation.policies() {
            let item = Item::Policy(oid, policy.oid);
            for condition in policy.conditions() {
                self.sql(item, &condition.text);
                for &(relation, id) in &condition.reads {
                    self.add(item, Item::Column(relation, id), Link::Normal);
                }
            }
        }
    }
}
