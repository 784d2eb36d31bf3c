//! One immutable version of a database's catalog, and the look-ups on it.

use std::hash::Hash;
use std::sync::Arc;

use imbl::shared_ptr::DefaultSharedPtr;
use imbl::{GenericHashMap, OrdMap};
use ledgerline_value::{Result, bail, error};
use rustc_hash::FxBuildHasher;

use crate::amend::Sources;
use crate::changes::Changes;
use crate::load::Stored;
use crate::partition::Siblings;
use crate::store::{Header, Origin};
use crate::{
    Database, DatabaseId, Domain, EnumType, ForeignKey, Function, Index, Object, Oid, PG_CATALOG,
    Privileges, Publication, Relation, Role, Schema, Subscription, denied,
};

/// Copies share all that they have in common, so a change costs the same however large the catalog.
type SharedMap<K, V> = GenericHashMap<K, V, FxBuildHasher, DefaultSharedPtr>;

/// The schemas in which a role's unqualified names are looked up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SearchPath {
    pub role: Oid,
    /// The schemas that the setting names, that exist, and that the role may use. `pg_catalog` is
    /// searched before them unless it is among them.
    pub schemas: Vec<Oid>,
    /// The session's own schema, if it has one. It comes first of all, unless it is in `schemas`.
    pub temporary: Option<Oid>,
    /// Whether this is the path of stored SQL, which may name whatever its author could.
    pub is_stored: bool,
}

impl SearchPath {
    pub fn searched(&self) -> impl Iterator<Item = Oid> {
        let implicit = self.temporary.into_iter().chain([PG_CATALOG]);
        implicit.filter(|schema| !self.schemas.contains(schema)).chain(self.schemas.iter().copied())
    }

    /// The schemas that the setting puts before `pg_catalog`, whose names hide the built-in ones.
    pub fn before_builtins(&self) -> &[Oid] {
        &self.schemas[..self.schemas.iter().position(|it| *it == PG_CATALOG).unwrap_or(0)]
    }
}

/// The names in one schema.
#[derive(Clone, Debug, Default)]
struct Names {
    /// Indexes share this name space with relations.
    relations: SharedMap<String, Oid>,
    functions: SharedMap<String, Vec<Oid>>,
    /// Enums and domains.
    types: SharedMap<String, Oid>,
}

/// Each is drawn at random when the objects that it covers change.
#[derive(Clone, Debug, Default)]
pub(crate) struct PlanGenerations {
    /// For all that is not private to one session.
    pub permanent: u64,
    /// For each temporary schema that has changed since `permanent` was drawn.
    pub temporary: SharedMap<Oid, u64>,
    /// For the transaction's own changes, or zero.
    pub own: u64,
    /// Something that any session can reach names a temporary object, so none counts as private.
    pub has_shared_temporaries: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub(crate) database: DatabaseId,
    pub(crate) header: Header,
    pub(crate) origin: Origin,
    /// Set exactly if the origin is [`Origin::Changed`].
    pub(crate) changes: Option<Changes>,
    /// Zero unless this is amended, and so differs from the stored catalog of its header.
    pub(crate) variant: u64,
    pub(crate) plans: PlanGenerations,
    /// The stored form of the committed catalog that the objects were read from.
    pub(crate) stored: Arc<Stored>,
    /// The size of those, before compression.
    pub(crate) stored_bytes: usize,
    /// Set exactly if it is amended, or its base is.
    pub(crate) sources: Option<Sources>,
    /// The trees of indexes that the transaction built from rows newer than its snapshot.
    pub(crate) withheld: Vec<crate::TreeId>,
    /// Everything below this field is derived from it by `insert` and `remove`.
    pub(crate) objects: OrdMap<Oid, Object>,
    /// The type that each enum, domain and relation defines, made when it is first asked for. All mentions
    /// share it, since a type may be far larger than its name.
    pub(crate) types: OrdMap<Oid, Arc<std::sync::OnceLock<ledgerline_value::Type>>>,
    schemas: SharedMap<String, Oid>,
    roles: SharedMap<String, Oid>,
    pub(crate) databases: OrdMap<String, Arc<Database>>,
    publications: OrdMap<String, Arc<Publication>>,
    subscriptions: OrdMap<String, Arc<Subscription>>,
    names: SharedMap<Oid, Arc<Names>>,
    index_tables: SharedMap<Oid, Oid>,
    constraint_tables: SharedMap<Oid, Oid>,
    /// For each parent table, the child of each foreign key that refers to it.
    children: SharedMap<Oid, Vec<Oid>>,
    /// By the oid of their partitioned table.
    pub(crate) partitions: SharedMap<Oid, Siblings>,
}

macro_rules! by_oid {
    ($one:ident, $all:ident, $variant:ident, $type:ty) => {
        pub fn $one(&self, oid: Oid) -> Option<&Arc<$type>> {
            match self.objects.get(&oid)? {
                Object::$variant(object) => Some(object),
                _ => None,
            }
        }

        /// In the order of their oids.
        pub fn $all(&self) -> impl Iterator<Item = &Arc<$type>> {
            self.objects.values().filter_map(|object| match object {
                Object::$variant(object) => Some(object),
                _ => None,
            })
        }
    };
}

impl Catalog {
    /// Returns a number that identifies the catalog. Two catalogs with the same generation are the
    /// same.
    pub fn generation(&self) -> u64 {
        self.header.generation ^ self.variant ^ u64::from(self.database.scope())
    }

    /// Two catalogs with the same one differ at most in other sessions' temporary objects, so a
    /// plan made against one is good for the other.
    #[inline]
    pub fn plan_generation(&self, path: &SearchPath) -> u64 {
        let PlanGenerations { permanent, temporary, own, .. } = &self.plans;
        let private = path.temporary.and_then(|schema| temporary.get(&schema));
        // That migration lets plans use indexes, and changes no object.
        let believes_indexes = u64::from(self.header.shuts_out_last_release());
        permanent ^ own ^ private.unwrap_or(&0) ^ believes_indexes
    }

    by_oid!(schema, schemas, Schema, Schema);
    by_oid!(relation, relations, Relation, Relation);
    by_oid!(function, functions, Function, Function);
    by_oid!(enum_type, enum_types, Enum, EnumType);
    by_oid!(domain, domains, Domain, Domain);
    by_oid!(role, roles, Role, Role);

    pub fn object(&self, oid: Oid) -> Option<&Object> {
        self.objects.get(&oid)
    }

    /// In the order of their oids.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.values()
    }

    pub fn user_relations(&self) -> impl Iterator<Item = &Arc<Relation>> {
        self.relations().filter(|relation| relation.oid >= crate::FIRST_USER_OID)
    }

    /// Returns the sequences that go with a table's columns.
    pub fn sequences_of(&self, table: Oid) -> impl Iterator<Item = &Arc<Relation>> {
        self.relations().filter(move |it| it.owning_column().is_some_and(|(oid, _)| oid == table))
    }

    /// Returns the sequence of a serial or identity column.
    pub fn sequence_of(&self, table: Oid, column: crate::ColumnId) -> Option<&Arc<Relation>> {
        let owned =
            self.sequences_of(table).filter(|it| it.owning_column() == Some((table, column)));
        let default = self.relation(table)?.columns.get(column)?.default.as_ref();
        owned.max_by_key(|it| default.is_some_and(|default| default.uses.contains(&it.oid)))
    }

    pub fn is_identity_sequence(&self, sequence: &Relation) -> bool {
        let column =
            sequence.owning_column().and_then(|(table, id)| self.relation(table)?.columns.get(id));
        let default =
            column.filter(|column| column.identity.is_some()).and_then(|c| c.default.as_ref());
        default.is_some_and(|default| default.uses.contains(&sequence.oid))
    }

    pub fn role_name(&self, oid: Oid) -> &str {
        self.role(oid).map_or("", |role| &role.name)
    }

    pub fn schema_named(&self, name: &str) -> Option<&Arc<Schema>> {
        self.schema(*self.schemas.get(name)?)
    }

    pub fn role_named(&self, name: &str) -> Option<&Arc<Role>> {
        self.role(*self.roles.get(name)?)
    }

    pub fn publication(&self, oid: Oid) -> Option<&Arc<Publication>> {
        if let Object::Publication(it) = self.objects.get(&oid)? { Some(it) } else { None }
    }

    pub fn find_publication(&self, name: &str) -> Result<&Arc<Publication>> {
        let missing = || error!(UNDEFINED_OBJECT, "publication \"{name}\" does not exist");
        self.publications.get(name).ok_or_else(missing)
    }

    /// In the order of their names.
    pub fn publications(&self) -> impl Iterator<Item = &Arc<Publication>> {
        self.publications.values()
    }

    pub fn subscription(&self, oid: Oid) -> Option<&Arc<Subscription>> {
        if let Object::Subscription(it) = self.objects.get(&oid)? { Some(it) } else { None }
    }

    pub fn find_subscription(&self, name: &str) -> Result<&Arc<Subscription>> {
        let missing = || error!(UNDEFINED_OBJECT, "subscription \"{name}\" does not exist");
        self.subscriptions.get(name).ok_or_else(missing)
    }

    /// In the order of their names.
    pub fn subscriptions(&self) -> impl Iterator<Item = &Arc<Subscription>> {
        self.subscriptions.values()
    }

    pub fn schema_name(&self, oid: Oid) -> &str {
        self.schema(oid).map_or("", |schema| &schema.name)
    }

    pub fn is_temporary(&self, schema: Oid) -> bool {
        self.schema_name(schema).starts_with(crate::TEMPORARY_PREFIX)
    }

    /// Finds an index by its oid, and returns it with its table.
    pub fn index(&self, oid: Oid) -> Option<(&Arc<Relation>, &Index)> {
        let table = self.relation(*self.index_tables.get(&oid)?)?;
        Some((table, table.indexes().find(|index| index.oid == oid)?))
    }

    /// Finds the table that has the key or the check with this oid.
    pub fn table_of_constraint(&self, oid: Oid) -> Option<&Arc<Relation>> {
        self.relation(*self.constraint_tables.get(&oid)?)
    }

    /// Returns the foreign keys whose parent is this table.
    pub fn references_to(&self, parent: Oid) -> Vec<&ForeignKey> {
        let mut children = self.children.get(&parent).cloned().unwrap_or_default();
        children.sort_unstable();
        children.dedup();
        let tables = children.into_iter().filter_map(|child| self.relation(child)?.table());
        tables.flat_map(|table| &table.foreign_keys).filter(|key| key.parent == parent).collect()
    }

    /// Resolves the names in a `search_path` setting.
    pub fn search_path(
        &self,
        role: Oid,
        names: &[impl AsRef<str>],
        temporary: Option<Oid>,
    ) -> SearchPath {
        let mut schemas = Vec::new();
        for name in names {
            let schema = match name.as_ref() {
                "$user" => self.role(role).and_then(|role| self.schema_named(&role.name)),
                "pg_temp" => temporary.and_then(|oid| self.schema(oid)),
                name => self.schema_named(name),
            };
            if let Some(schema) = schema
                && !schemas.contains(&schema.oid)
                && !self.is_foreign_temporary(schema.oid, temporary)
                && self.may_use(role, schema, temporary)
            {
                schemas.push(schema.oid);
            }
        }
        SearchPath { role, schemas, temporary, is_stored: false }
    }

    /// Tells whether a role may use a schema. A temporary schema's access list is open to all, so
    /// that its session can use it under any role. Other sessions are kept out here.
    fn may_use(&self, role: Oid, schema: &Schema, own_temporary: Option<Oid>) -> bool {
        if self.is_foreign_temporary(schema.oid, own_temporary) {
            return self.is_superuser(role);
        }
        self.privileges(role, schema).contains(Privileges::USAGE)
    }

    pub fn is_foreign_temporary(&self, schema: Oid, own_temporary: Option<Oid>) -> bool {
        self.is_temporary(schema) && own_temporary != Some(schema)
    }

    /// Not even a superuser may name another session's functions and types, since its plans are not
    /// made again when those change.
    pub(crate) fn refuse_foreign_temporary(&self, path: &SearchPath, schema: &str) -> Result<()> {
        let schema =
            self.schema_named(schema).filter(|_| !path.is_stored && self.is_superuser(path.role));
        if schema.is_some_and(|it| self.is_foreign_temporary(it.oid, path.temporary)) {
            bail!(FEATURE_NOT_SUPPORTED, "cannot access temporary objects of other sessions");
        }
        Ok(())
    }

    /// Returns the schemas in which to look for a name; `qualifier` is empty if the name has none.
    fn candidates(&self, path: &SearchPath, qualifier: &str) -> Result<Vec<&Names>> {
        let schemas = match self.schema_named(qualifier) {
            Some(schema) if self.may_use(path.role, schema, path.temporary) => vec![schema.oid],
            Some(schema) => return Err(denied(&**schema)),
            None if qualifier.is_empty() => path.searched().collect(),
            None if qualifier == "pg_temp" => path.temporary.into_iter().collect(),
            None => Vec::new(),
        };
        Ok(schemas
            .iter()
            .filter_map(|schema| self.names.get(schema))
            .map(|names| &**names)
            .collect())
    }

    /// Returns the relations, indexes, functions and types of this name, in all schemas.
    pub fn oids_named(&self, name: &str) -> Vec<Oid> {
        let mut oids = Vec::new();
        for names in self.names.values() {
            oids.extend(names.relations.get(name).into_iter().chain(names.types.get(name)));
            oids.extend(names.functions.get(name).into_iter().flatten());
        }
        oids
    }

    /// Returns the relation or index of this name in one schema.
    pub fn class_in(&self, schema: Oid, name: &str) -> Option<Oid> {
        self.names.get(&schema)?.relations.get(name).copied()
    }

    /// Returns the relation or index that a name means. `schema` is empty if the name is
    /// unqualified.
    pub fn find_class(&self, path: &SearchPath, schema: &str, name: &str) -> Result<Option<Oid>> {
        let candidates = self.candidates(path, schema)?;
        let found = candidates.iter().find_map(|names| names.relations.get(name).copied());
        let found = found.or_else(|| self.extension_view(schema, name));
        // An index that is rebuilt leaves its name to its twin, and no statement can tell.
        let relation = found.filter(|oid| !self.index_tables.contains_key(oid));
        self.confirm_same_meaning(path, relation, |catalog, path| {
            catalog.find_class(path, schema, name).into_iter().flatten().collect()
        })?;
        Ok(found)
    }

    /// Returns the table, view or sequence that a name means, or PostgreSQL's error.
    pub fn resolve_relation(
        &self,
        path: &SearchPath,
        schema: &str,
        name: &str,
    ) -> Result<&Arc<Relation>> {
        let Some(oid) = self.find_class(path, schema, name)? else {
            let is_system = matches!(schema, "information_schema" | "pg_catalog")
                || schema.is_empty() && name.starts_with("pg_");
            if is_system {
                bail!(FEATURE_NOT_SUPPORTED, "the system view \"{name}\" is not supported");
            }
            let dot = if schema.is_empty() { "" } else { "." };
            bail!(UNDEFINED_TABLE, "relation \"{schema}{dot}{name}\" does not exist");
        };
        self.relation(oid).ok_or_else(|| error!(WRONG_OBJECT_TYPE, "\"{name}\" is an index"))
    }

    pub fn functions_in(&self, schema: Oid, name: &str) -> impl Iterator<Item = &Arc<Function>> {
        let oids = self.names.get(&schema).and_then(|names| names.functions.get(name));
        oids.into_iter().flatten().filter_map(|oid| self.function(*oid))
    }

    /// Returns the user functions that a call of this name could mean, less those hidden by one
    /// with the same input types earlier in the path.
    pub fn find_functions(
        &self,
        path: &SearchPath,
        schema: &str,
        name: &str,
    ) -> Result<Vec<&Arc<Function>>> {
        self.functions_named(path, schema, name, true)
    }

    /// The same with the hidden ones, whose defaults or parameters' names may suit a call that the
    /// earlier one cannot take.
    pub fn find_callees(
        &self,
        path: &SearchPath,
        schema: &str,
        name: &str,
    ) -> Result<Vec<&Arc<Function>>> {
        self.functions_named(path, schema, name, false)
    }

    fn functions_named(
        &self,
        path: &SearchPath,
        schema: &str,
        name: &str,
        hides: bool,
    ) -> Result<Vec<&Arc<Function>>> {
        self.refuse_foreign_temporary(path, schema)?;
        let mut found: Vec<&Arc<Function>> = Vec::new();
        // Or anyone could stand in for a function that a more powerful role calls.
        let is_hidden = |it: &Function| schema.is_empty() && Some(it.schema) == path.temporary;
        for names in self.candidates(path, schema)? {
            let oids = names.functions.get(name).into_iter().flatten();
            for function in oids.filter_map(|oid| self.function(*oid)) {
                let types = || function.inputs().map(|p| &p.ty);
                let has_twin =
                    hides && found.iter().any(|other| other.inputs().map(|p| &p.ty).eq(types()));
                if !is_hidden(function) && !has_twin {
                    found.push(function);
                }
            }
        }
        self.confirm_same_overloads(path, found.iter().map(|it| it.oid), |catalog, path| {
            let found = catalog.functions_named(path, schema, name, hides).unwrap_or_default();
            found.iter().map(|it| it.oid).collect()
        })?;
        Ok(found)
    }

    /// Returns the enum or the domain with this name.
    pub fn type_in(&self, schema: Oid, name: &str) -> Option<&Object> {
        self.object(*self.names.get(&schema)?.types.get(name)?)
    }

    pub fn find_enum_or_domain(
        &self,
        path: &SearchPath,
        schema: &str,
        name: &str,
    ) -> Result<Option<&Object>> {
        let candidates = self.candidates(path, schema)?;
        let found = candidates.iter().find_map(|names| self.object(*names.types.get(name)?));
        self.confirm_same_meaning(path, found.map(Object::oid), |catalog, path| {
            let found = catalog.find_enum_or_domain(path, schema, name);
            found.into_iter().flatten().map(Object::oid).collect()
        })?;
        Ok(found)
    }

    fn names_mut(&mut self, schema: Oid) -> &mut Names {
        Arc::make_mut(self.names.entry(schema).or_default())
    }

    /// Adds an object, or replaces the one with its oid.
    pub fn insert(&mut self, object: Object) {
        let oid = object.oid();
        self.remove(oid);
        match &object {
            Object::Database(it) => drop(self.databases.insert(it.name.clone(), it.clone())),
            Object::Schema(schema) => drop(self.schemas.insert(schema.name.clone(), oid)),
            Object::Publication(it) => drop(self.publications.insert(it.name.clone(), it.clone())),
            Object::Subscription(it) => {
                drop(self.subscriptions.insert(it.name.clone(), it.clone()))
            }
            Object::Role(role) => drop(self.roles.insert(role.name.clone(), oid)),
            Object::Enum(ty) => drop(self.names_mut(ty.schema).types.insert(ty.name.clone(), oid)),
            Object::Domain(it) => {
                self.names_mut(it.schema).types.insert(it.name.clone(), oid);
            }
            Object::Function(function) => {
                let names = self.names_mut(function.schema);
                let overloads = names.functions.entry(function.name.clone()).or_default();
                overloads.insert(overloads.partition_point(|earlier| *earlier < oid), oid);
            }
            Object::Relation(relation) => {
                self.names_mut(relation.schema).relations.insert(relation.name.clone(), oid);
                self.note_partition(relation, true);
                for index in relation.indexes() {
                    self.names_mut(relation.schema).relations.insert(index.name.clone(), index.oid);
                    self.index_tables.insert(index.oid, oid);
                }
                for constraint in relation.table().iter().flat_map(|it| it.constraint_oids()) {
                    self.constraint_tables.insert(constraint, oid);
                }
                for key in relation.table().iter().flat_map(|table| &table.foreign_keys) {
                    self.children.entry(key.parent).or_default().push(oid);
                }
            }
        }
        self.set_object(object);
    }

    pub fn remove(&mut self, oid: Oid) {
        self.types.remove(&oid);
        let object = self.objects.remove(&oid);
        match &object {
            None => {}
            Some(Object::Database(it)) => drop(self.databases.remove(&it.name)),
            Some(Object::Schema(schema)) => drop(self.schemas.remove(&schema.name)),
            Some(Object::Publication(it)) => drop(self.publications.remove(&it.name)),
            Some(Object::Subscription(it)) => drop(self.subscriptions.remove(&it.name)),
            Some(Object::Role(role)) => drop(self.roles.remove(&role.name)),
            Some(Object::Enum(ty)) => drop(self.names_mut(ty.schema).types.remove(&ty.name)),
            Some(Object::Domain(it)) => drop(self.names_mut(it.schema).types.remove(&it.name)),
            Some(Object::Function(function)) => {
                remove_from(&mut self.names_mut(function.schema).functions, &function.name, oid);
            }
            Some(Object::Relation(relation)) => {
                self.names_mut(relation.schema).relations.remove(&relation.name);
                self.note_partition(relation, false);
                for index in relation.indexes() {
                    self.names_mut(relation.schema).relations.remove(&index.name);
                    self.index_tables.remove(&index.oid);
                }
                for constraint in relation.table().iter().flat_map(|it| it.constraint_oids()) {
                    self.constraint_tables.remove(&constraint);
                }
                for key in relation.table().iter().flat_map(|table| &table.foreign_keys) {
                    remove_from(&mut self.children, &key.parent, oid);
                }
            }
        }
        // Each catalog is made from an earlier one, so empty entries would pile up for good.
        if let Some(schema) = object.and_then(|object| object.schema())
            && self.names.get(&schema).is_some_and(|names| names.is_empty())
        {
            self.names.remove(&schema);
        }
    }
}

impl Names {
    fn is_empty(&self) -> bool {
        self.relations.is_empty() && self.functions.is_empty() && self.types.is_empty()
    }
}

fn remove_from<K: Clone + Eq + Hash>(lists: &mut SharedMap<K, Vec<Oid>>, key: &K, oid: Oid) {
    let Some(list) = lists.get_mut(key) else { return };
    list.retain(|other| *other != oid);
    if list.is_empty() {
        lists.remove(key);
    }
}
