//! Types in the catalog: stored by oid, and held in memory with their labels and fields.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_value::{
    self as value, CompositeType, Field, Result, SqlError, Type, Value, bail, error,
};
use pg_query::NodeEnum;
use pg_query::protobuf::{Node, TypeName, a_const};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Catalog, Column, EnumType, FIRST_USER_OID, Object, Oid, PG_CATALOG, Relation, RelationKind,
    SearchPath,
};

/// Types that PostgreSQL has and we do not, so that naming one is 0A000 and not "does not exist".
const REFUSED_TYPES: &str = "anycompatiblemultirange anycompatiblenonarray \
    anycompatiblerange anymultirange anyrange box cid cidr circle cstring datemultirange \
    daterange event_trigger fdw_handler gtsvector index_am_handler int4multirange int4range \
    int8multirange int8range internal language_handler line lseg macaddr macaddr8 money \
    nummultirange numrange path pg_brin_bloom_summary pg_brin_minmax_multi_summary pg_ddl_command \
    pg_dependencies pg_mcv_list pg_ndistinct point polygon refcursor \
    regcollation regdictionary table_am_handler tid timetz tsm_handler tsmultirange \
    tsrange tstzmultirange tstzrange xml";

pub(crate) fn serialize<S: Serializer>(ty: &Type, serializer: S) -> Result<S::Ok, S::Error> {
    ty.oid().serialize(serializer)
}

/// Reads a stored type. A user's type comes back as a shell with just its oid, until
/// [`Catalog::link_types`].
pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Type, D::Error> {
    let oid = Oid::deserialize(deserializer)?;
    let shell = || CompositeType { oid, array_oid: 0, name: String::new(), fields: Arc::new([]) };
    Ok(Type::from_oid(oid).unwrap_or_else(|| Type::Composite(Arc::new(shell()))))
}

impl EnumType {
    pub fn to_type(&self) -> Type {
        let labels = self.labels.iter().map(|label| {
            Arc::new(value::EnumLabel {
                rank: label.rank.clone(),
                name: label.name.as_str().into(),
            })
        });
        Type::Enum(Arc::new(value::EnumType {
            oid: self.oid,
            array_oid: self.array_oid,
            name: self.name.clone(),
            labels: labels.collect(),
        }))
    }
}

impl Relation {
    /// A user's relation takes three oids: its own, its row type's, and that type's array's.
    pub const OIDS: u32 = 3;

    /// Returns the type of a whole row: the columns that have not been dropped.
    pub fn row_type(&self) -> Type {
        let field = |(id, column): (_, &Column)| Field {
            column: Some(id),
            ..Field::of(&column.name, column.full_type())
        };
        let fields: Arc<[Field]> = self.live_columns().map(field).collect();
        if self.oid < FIRST_USER_OID {
            return Type::record_of(fields);
        }
        let oid = self.oid + 1;
        let array_oid = self.oid + 2;

        Type::Composite(Arc::new(CompositeType { oid, array_oid, name: self.name.clone(), fields }))
    }
}

impl Object {
    /// Returns every type that the object mentions.
    pub fn types(&self) -> Vec<&Type> {
        match self {
            Object::Relation(relation) => {
                let keys = relation.indexes().flat_map(|index| &index.keys).map(|key| &key.ty);
                let parts = relation.partition_key().into_iter().flat_map(|key| &key.parts);
                let keys = keys.chain(parts.map(|part| &part.ty));
                relation.columns.iter().map(|column| &column.ty).chain(keys).collect()
            }
            Object::Function(function) => function.types().collect(),
            Object::Domain(domain) => vec![&domain.under],
            _ => Vec::new(),
        }
    }

    fn for_each_type(&mut self, mut visit: impl FnMut(&mut Type)) {
        match self {
            Object::Relation(relation) => {
                let relation = Arc::make_mut(relation);
                for column in &mut relation.columns {
                    visit(&mut column.ty);
                }
                if let RelationKind::Table(table) = &mut relation.kind {
                    for key in table.keys_mut() {
                        visit(&mut key.ty);
                    }
                }
            }
            Object::Function(function) => Arc::make_mut(function).types_mut().for_each(visit),
            Object::Domain(domain) => visit(&mut Arc::make_mut(domain).under),
            _ => {}
        }
    }
}

impl Catalog {
    /// Returns the object that defines a user's type, or the element of its array.
    pub fn type_definition(&self, oid: Oid) -> Option<&Object> {
        if oid < FIRST_USER_OID {
            return None;
        }
        let (&defined, object) = self.objects.range(..=oid).next_back()?;
        match (object, oid - defined) {
            (Object::Enum(_) | Object::Domain(_), 0 | 1) | (Object::Relation(_), 1 | 2) => {
                Some(object)
            }
            _ => None,
        }
    }

    /// Finds a type by its oid, whether it is built in or not.
    pub fn type_by_oid(&self, oid: Oid) -> Option<Type> {
        let Some(definition) = self.type_definition(oid) else { return Type::from_oid(oid) };
        let ty = self.types[&definition.oid()].get_or_init(|| match definition {
            Object::Enum(ty) => ty.to_type(),
            Object::Domain(domain) => domain.to_type(),
            Object::Relation(relation) => relation.row_type(),
            _ => unreachable!("nothing else defines a type"),
        });
        let ty = ty.clone();
        Some(if ty.oid() == oid { ty } else { ty.array() })
    }

    /// Whether the values of `ty`, which may be an older catalog's, mean the same here. They carry their
    /// labels' names, and their fields by position.
    pub fn keeps_values_of(&self, ty: &Type) -> bool {
        let is_relabelled = |part: &Type| match (part, &*self.renewed(part)) {
            (Type::Enum(was), Type::Enum(is)) => {
                let mut labels = is.labels.iter();
                !was.labels
                    .iter()
                    .all(|old| labels.any(|it| (&it.rank, &it.name) == (&old.rank, &old.name)))
            }
            _ => false,
        };
        *self.renewed(ty) == *ty && !ty.any_part(&mut |part| is_relabelled(part))
    }

    /// The type with the labels or fields that it has here. One that was dropped stays as it is.
    pub fn renewed<'a>(&self, ty: &'a Type) -> Cow<'a, Type> {
        let is_users = ty.oid() >= FIRST_USER_OID;
        is_users.then(|| self.type_by_oid(ty.oid())).flatten().map_or(Cow::Borrowed(ty), Cow::Owned)
    }

    /// Returns a value of `ty` with the names that its enums' labels have in this catalog.
    pub fn with_present_labels(&self, ty: &Type, value: &Value) -> Result<Value> {
        Ok(match (ty.base(), value) {
            (ty @ Type::Enum(_), Value::Enum(label)) => match &*self.renewed(ty) {
                Type::Enum(present) => present.by_rank(&label.rank).unwrap_or(value.clone()),
                _ => value.clone(),
            },
            (Type::Array(element), Value::Array(array)) if element.holds_enum() => {
                array.map(|item| self.with_present_labels(element, item))?.into()
            }
            (_, Value::Record(record)) => {
                let values = record.fields.iter().zip(&record.values);
                let values =
                    values.map(|(field, value)| self.with_present_labels(&field.ty, value));
                Value::record(record.fields.clone(), values.collect::<Result<_>>()?)
            }
            _ => value.clone(),
        })
    }

    /// Whether any label of an enum has another name here than in this version of it.
    pub fn has_renamed_label(&self, then: &ledgerline_value::EnumType) -> bool {
        let Some(present) = self.enum_type(then.oid) else { return false };
        then.labels.iter().any(|label| {
            let at = present.labels.binary_search_by_key(&&label.rank, |label| &label.rank);
            at.is_ok_and(|at| present.labels[at].name != *label.name)
        })
    }

    /// Gives each mention of a user's type its present labels or fields. `changed` has each object that was
    /// put here since the last call, with the one that it replaced.
    pub(crate) fn link_types<'o>(
        &mut self,
        changed: impl IntoIterator<Item = (Oid, Option<&'o Object>)>,
    ) {
        let (mut unlinked, mut redefined) = (BTreeSet::new(), Vec::new());
        for (oid, old) in changed {
            let Some(new) = self.object(oid) else { continue };
            unlinked.extend(self.mentioned_definitions(new).next().map(|_| oid));
            redefined.extend(old.filter(|old| redefines_type(old, new)).map(|_| oid));
        }
        if !redefined.is_empty() {
            unlinked.extend(self.users_of_types(redefined));
        }
        while let Some(&oid) = unlinked.first() {
            self.link(oid, &mut unlinked);
        }
    }

    fn mentioned_definitions(&self, object: &Object) -> impl Iterator<Item = Oid> {
        object.types().into_iter().filter_map(|ty| self.type_definition(ty.oid())).map(Object::oid)
    }

    /// Returns the objects that mention the types of these definitions, if only through other types.
    fn users_of_types(&self, mut definitions: Vec<Oid>) -> BTreeSet<Oid> {
        let mut users: FxHashMap<Oid, Vec<Oid>> = FxHashMap::default();
        for object in self.objects.values() {
            for definition in self.mentioned_definitions(object) {
                users.entry(definition).or_default().push(object.oid());
            }
        }
        let mut found = BTreeSet::new();
        while let Some(definition) = definitions.pop() {
            let direct = users.remove(&definition).into_iter().flatten();
            definitions.extend(direct.filter(|&user| found.insert(user)));
        }
        found
    }

    /// Links one object, after those that define the types which it mentions.
    fn link(&mut self, oid: Oid, unlinked: &mut BTreeSet<Oid>) {
        let Some(mut object) = unlinked.take(&oid).and_then(|oid| self.object(oid)).cloned() else {
            return;
        };
        object.for_each_type(|ty| {
            let Some(definition) = self.type_definition(ty.oid()).map(Object::oid) else { return };
            self.link(definition, unlinked);
            if let Some(linked) = self.type_by_oid(ty.oid()) {
                *ty = linked;
            }
        });
        self.set_object(object);
    }

    /// The only way in which an object enters `objects`, so that no type outlives its definition.
    pub(crate) fn set_object(&mut self, object: Object) {
        if matches!(object, Object::Enum(_) | Object::Domain(_) | Object::Relation(_)) {
            self.types.insert(object.oid(), Arc::default());
        }
        self.objects.insert(object.oid(), object);
    }

    /// Returns the type that a name means. `schema` is empty if the name is unqualified.
    pub fn find_type(&self, path: &SearchPath, schema: &str, name: &str) -> Result<Option<Type>> {
        if schema.is_empty() || schema == self.schema_name(PG_CATALOG) {
            if let Some(ty) = Type::from_name(name) {
                let hides = |&it: &Oid| {
                    self.type_in(it, name).is_some()
                        || self.class_in(it, name).is_some_and(|oid| self.relation(oid).is_some())
                };
                if schema.is_empty() && path.before_builtins().iter().any(hides) {
                    let what = format_args!("hiding the built-in type {name} by the search path");
                    return Err(SqlError::unsupported(what).with_hint("Give the type its schema."));
                }
                return Ok(Some(ty));
            }
            if REFUSED_TYPES.split_whitespace().any(|refused| refused == name) {
                return Err(SqlError::unsupported(format_args!("type {name}")));
            }
        }
        self.refuse_foreign_temporary(path, schema)?;
        // These are domains. One that has no constraint behaves as the type under it does.
        match (schema, name) {
            ("information_schema", "sql_identifier") => return Ok(Some(Type::Name)),
            ("information_schema", "character_data") => return Ok(Some(Type::Varchar)),
            ("information_schema", "cardinal_number" | "time_stamp" | "yes_or_no") => {
                return Err(SqlError::unsupported(format_args!("the domain {name}")));
            }
            _ => {}
        }
        for underscores in 0..=name.len() - name.trim_start_matches('_').len() {
            match self.find_defined_type(path, schema, &name[underscores..])? {
                Some(ty) if underscores == 0 => return Ok(Some(ty)),
                Some(ty) if self.type_name(&ty.clone().array()) == name => {
                    return Ok(Some(ty.array()));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    fn find_defined_type(
        &self,
        path: &SearchPath,
        schema: &str,
        name: &str,
    ) -> Result<Option<Type>> {
        if let Some(definition) = self.find_enum_or_domain(path, schema, name)? {
            return Ok(self.type_by_oid(definition.oid()));
        }
        let relation = self.find_class(path, schema, name)?.and_then(|oid| self.relation(oid));
        Ok(relation.and_then(|relation| match relation.oid {
            oid @ FIRST_USER_OID.. => self.type_by_oid(oid + 1),
            _ => Some(relation.row_type()),
        }))
    }

    /// Returns the schema and name of a user's type, or of the element of its array.
    pub(crate) fn type_parts(&self, ty: &Type) -> Option<(Oid, &str)> {
        match self.type_definition(ty.oid())? {
            Object::Enum(ty) => Some((ty.schema, &ty.name)),
            Object::Domain(domain) => Some((domain.schema, &domain.name)),
            Object::Relation(relation) => Some((relation.schema, &relation.name)),
            _ => None,
        }
    }

    /// Returns `pg_type.typname`. An array's is its element's, after as many underscores as leave it no
    /// namesake. Of types whose names differ only in those, the shorter's array chooses first.
    pub fn type_name(&self, ty: &Type) -> String {
        let Some((schema, element)) = ty.element().and(self.type_parts(ty)) else {
            return ty.name();
        };
        let is_defined = |name: &str| {
            self.type_in(schema, name).is_some()
                || self.class_in(schema, name).is_some_and(|oid| self.relation(oid).is_some())
        };
        let underscores = element.len() - element.trim_start_matches('_').len();
        let mut name = String::new();
        for each in (0..=underscores).rev().map(|at| &element[at..]).filter(|it| is_defined(it)) {
            name = format!("_{}", if name.len() < each.len() { each } else { &name });
            while is_defined(&name) {
                name.insert(0, '_');
            }
        }
        name
    }

    /// Returns the type and modifier that the parser's `name` means.
    pub fn resolve_type(&self, path: &SearchPath, name: &TypeName) -> Result<(Type, i32)> {
        let parts: Vec<&str> = name.names.iter().filter_map(string_of).collect();
        self.resolve_type_parts(path, name, &parts).map_err(|error| error.at(name.location))
    }

    fn resolve_type_parts(
        &self,
        path: &SearchPath,
        name: &TypeName,
        parts: &[&str],
    ) -> Result<(Type, i32)> {
        let (ty, typmod) = match (name.pct_type, parts) {
            (true, [schema @ .., table, column]) => {
                let relation = self.resolve_relation(path, schema.last().unwrap_or(&""), table)?;
                let Some(id) = relation.column_id(column) else {
                    bail!(
                        UNDEFINED_COLUMN,
                        "column \"{column}\" of relation \"{table}\" does not exist"
                    );
                };
                (relation.columns[id].ty.clone(), relation.columns[id].typmod)
            }
            (false, [schema @ .., last]) => {
                let Some(ty) = self.find_type(path, schema.last().unwrap_or(&""), last)? else {
                    bail!(UNDEFINED_OBJECT, "type \"{}\" does not exist", parts.join("."));
                };
                let modifiers = name.typmods.iter().map(modifier).collect::<Result<Vec<_>>>()?;
                let typmod = if modifiers.is_empty() { -1 } else { ty.typmod(&modifiers)? };
                (ty, typmod)
            }
            _ => bail!(SYNTAX_ERROR, "improper type name: {}", parts.join(".")),
        };
        let ty = if name.array_bounds.is_empty() { ty } else { ty.array() };
        ty.check_nesting()?;
        Ok((ty, typmod))
    }
}

/// Whether putting `new` in the place of `old` can leave another object's mention of a type out of date.
fn redefines_type(old: &Object, new: &Object) -> bool {
    match (old, new) {
        (Object::Relation(old), Object::Relation(new)) => !has_same_row_type(old, new),
        _ => matches!(old, Object::Enum(_) | Object::Domain(_) | Object::Relation(_)),
    }
}

fn has_same_row_type(old: &Relation, new: &Relation) -> bool {
    let is_same = |(old, new): (&Column, &Column)| {
        (&old.name, old.full_type(), old.dropped) == (&new.name, new.full_type(), new.dropped)
    };
    old.name == new.name
        && old.columns.len() == new.columns.len()
        && old.columns.iter().zip(&new.columns).all(is_same)
}

fn string_of(node: &Node) -> Option<&str> {
    match &node.node {
        Some(NodeEnum::String(string)) => Some(&string.sval),
        _ => None,
    }
}

fn modifier(node: &Node) -> Result<i32> {
    match &node.node {
        Some(NodeEnum::AConst(constant)) => match &constant.val {
            Some(a_const::Val::Ival(integer)) => Some(integer.ival),
            Some(a_const::Val::Sval(string)) => string.sval.parse().ok(),
            _ => None,
        },
        _ => None,
    }
    .ok_or_else(|| error!(SYNTAX_ERROR, "type modifiers must be simple constants or identifiers"))
}

#[cfg(test)]
mod tests {

    use super::*;

    fn composite(number: u32, ty: Type) -> Relation {
        Relation {
            oid: FIRST_USER_OID + number * Relation::OIDS,
            schema: crate::PUBLIC_SCHEMA,
            name: format!("c{number}"),
            owner: crate::BOOTSTRAP_SUPERUSER,
            acl: None,
            comment: None,
            columns: vec![Column::new("id", ledgerline_value::FullType::plain(ty))],
            kind: RelationKind::Composite,
        }
    }

    #[test]
    fn linking_reaches_all_users_of_a_changed_type_and_copies_nothing_else() {
        let mut catalog = Catalog::default();
        let mut save = |relation: &Relation| {
            let old = catalog.object(relation.oid).cloned();
            catalog.insert(relation.clone().into());
            catalog.link_types([(relation.oid, old.as_ref())]);
            catalog.clone()
        };
        let inner = composite(0, Type::Int4);
        let middle = composite(2, inner.row_type());
        let outer = composite(1, middle.row_type());
        let [.., first] = [&inner, &middle, &outer].map(&mut save);
        let second = save(&composite(3, inner.row_type()));
        assert!(Arc::ptr_eq(
            first.relation(outer.oid).unwrap(),
            second.relation(outer.oid).unwrap()
        ));

        let innermost = |catalog: &Catalog| {
            let mut ty = catalog.type_by_oid(outer.oid + 1).unwrap();
            while let Type::Composite(row) = ty {
                ty = row.fields[0].ty.clone();
            }
            ty
        };
        assert_eq!(innermost(&second), Type::Int4);
        assert_eq!(innermost(&save(&composite(0, Type::Text))), Type::Text);
        assert_eq!(innermost(&second), Type::Int4);
    }

    #[test]
    fn only_a_change_to_its_row_type_makes_a_saved_table_relink_the_catalog() {
        let old = Arc::new(composite(0, Type::Int4));
        let needs_linking_after = |change: fn(&mut Relation)| {
            let mut new = Relation::clone(&old);
            change(&mut new);
            redefines_type(&Object::Relation(old.clone()), &new.into())
        };
        assert!(!needs_linking_after(|table| table.columns[0].not_null ^= true));
        assert!(needs_linking_after(|table| table.columns[0].name.push('x')));
        assert!(needs_linking_after(|table| table.columns[0].dropped = true));
        assert!(needs_linking_after(|table| table.name.push('x')));
    }
}
