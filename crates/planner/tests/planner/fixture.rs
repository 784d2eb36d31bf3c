//! A small schema, and ways to ask what a statement becomes in it.
//!
//! ```sql
//! accounts (id bigint PRIMARY KEY, email text UNIQUE, region int, balance numeric CHECK (balance >= 0), closed bool)
//! payments (id bigint PRIMARY KEY, payer bigint, amount numeric, created timestamptz, note text)
//! regions (id int PRIMARY KEY, name text)
//! orders (shop int, till int, id int, buyer int, code text UNIQUE, PRIMARY KEY (shop, till, id))
//! archive.accounts (id int PRIMARY KEY)
//! INDEX accounts_open ON accounts (region) WHERE NOT closed
//! INDEX payments_payer ON payments (payer, created)
//! INDEX orders_buyer ON orders (shop, till, buyer)
//! FUNCTION pay() RETURNS int VOLATILE
//! GRANT SELECT ON regions TO clerk
//! ```

use std::sync::Arc;

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::{
    Advice, BOOTSTRAP_SUPERUSER, Catalog, Check, Column, ColumnId, Database, FIRST_USER_OID,
    Function, Grant, Index, IndexKey, KeySource, Language, Oid, PG_CATALOG, PUBLIC_SCHEMA,
    Privileges, Relation, RelationKind, Role, Schema, StoredSql, Table, TreeId,
};
use ledgerline_planner::bind::Binder;
use ledgerline_planner::moment::Moments;
use ledgerline_planner::plan::{Explain, Step, WritePlan};
use ledgerline_planner::{Body, PlanEnv, PlannedStatement, plan_statement};
use ledgerline_value::{self as value, FullType, Result, SqlError, Type, Volatility};

pub const CLERK: Oid = FIRST_USER_OID;
const ARCHIVE: Oid = FIRST_USER_OID + 1;

/// Who is asking, and with which search path.
pub struct Session {
    pub role: Oid,
    pub schemas: &'static [&'static str],
}

pub const OWNER: Session = Session { role: BOOTSTRAP_SUPERUSER, schemas: &["public"] };

impl Session {
    fn with_env<T>(&self, work: impl FnOnce(PlanEnv<'_>) -> T) -> T {
        let catalog = Arc::new(catalog());
        work(PlanEnv {
            path: &catalog.search_path(self.role, self.schemas, None),
            catalog: &catalog,
            eval: &value::Context::new(),
            uncommitted_labels: &[],
            unreadable_indexes: &[],
            relied_on: None,
            moments: &Moments::default(),
            in_immutable: false,
            system_functions: |_| &[],
        })
    }

    pub fn plan(&self, sql: &str) -> Result<PlannedStatement> {
        let statement = parse(sql)?.remove(0);
        self.with_env(|env| plan_statement(Binder::new(env, &[], None), &statement.node))
    }

    /// The result's columns, as `name type`.
    pub fn columns(&self, sql: &str) -> Vec<String> {
        let columns = self.plan(sql).unwrap().columns.unwrap();
        columns.iter().map(|column| format!("{} {}", column.name, column.ty.name())).collect()
    }

    pub fn error(&self, sql: &str) -> SqlError {
        self.plan(sql).err().unwrap_or_else(|| panic!("{sql} was accepted"))
    }
}

pub fn write_plan(sql: &str) -> Box<WritePlan> {
    match OWNER.plan(sql).unwrap().body {
        Body::Write(write) => write,
        Body::Query(_) => panic!("{sql} is not a write"),
    }
}

/// The operators that `EXPLAIN` would show, from the top down, but for those that only compute.
fn steps(sql: &str) -> Vec<Step> {
    let planned = OWNER.plan(sql).unwrap();
    let mut steps = OWNER.with_env(|env| {
        let mut explain = Explain::new(env, planned.found.names.clone(), None, true);
        explain.add(planned.body.subject());
        explain.into_steps()
    });
    steps.retain(|step| step.title != "Result");
    steps
}

pub fn operators(sql: &str) -> Vec<String> {
    steps(sql).into_iter().map(|step| step.title).collect()
}

/// Each of the plan's details that has this label, such as `Index Cond` or `Filter`.
pub fn details(sql: &str, label: &str) -> Vec<String> {
    let all = steps(sql).into_iter().flat_map(|step| step.details);
    all.filter(|(name, _)| *name == label).map(|(_, text)| text).collect()
}

fn catalog() -> Catalog {
    let mut catalog = Catalog::default();
    let owner = BOOTSTRAP_SUPERUSER;
    catalog.insert(Role { superuser: true, ..Role::new(owner, "owner") }.into());
    catalog.insert(Role::new(CLERK, "clerk").into());
    catalog.insert(Database::first(owner).into());
    catalog.insert(Schema::public().into());
    catalog
        .insert(Schema { oid: PG_CATALOG, name: "pg_catalog".into(), ..Schema::public() }.into());
    catalog.insert(Schema { oid: ARCHIVE, name: "archive".into(), ..Schema::public() }.into());

    let mut accounts = TableBuilder::new(
        20_000,
        "accounts",
        &[
            ("id", Type::Int8),
            ("email", Type::Text),
            ("region", Type::Int4),
            ("balance", Type::Numeric),
            ("closed", Type::Bool),
        ],
    );
    accounts.add_index("accounts_email", &[1]).unique = true;
    accounts.add_index("accounts_open", &[2]).predicate = Some(stored("NOT closed", 4));
    accounts.add_check("not_overdrawn", stored("balance >= 0", 3));
    catalog.insert(accounts.relation.into());

    let mut payments = TableBuilder::new(
        21_000,
        "payments",
        &[
            ("id", Type::Int8),
            ("payer", Type::Int8),
            ("amount", Type::Numeric),
            ("created", Type::TimestampTz),
            ("note", Type::Text),
        ],
    );
    payments.add_index("payments_payer", &[1, 3]);
    catalog.insert(payments.relation.into());

    let regions = TableBuilder::new(22_000, "regions", &[("id", Type::Int4), ("name", Type::Text)]);
    let acl = Some(vec![Grant::new(CLERK, Privileges::SELECT)]);
    catalog.insert(Relation { acl, ..regions.relation }.into());

    let numbers = ["shop", "till", "id", "buyer"].map(|name| (name, Type::Int4));
    let columns = [&numbers[..], &[("code", Type::Text)]].concat();
    let mut orders = TableBuilder::with_key(24_000, "orders", &columns, &[0, 1, 2]);
    orders.add_index("orders_buyer", &[0, 1, 3]);
    orders.add_index("orders_code", &[4]).unique = true;
    catalog.insert(orders.relation.into());

    let archived = TableBuilder::new(23_000, "accounts", &[("id", Type::Int4)]);
    catalog.insert(Relation { schema: ARCHIVE, ..archived.relation }.into());
    catalog.insert(volatile_function(25_000, "pay").into());
    catalog
}

fn volatile_function(oid: Oid, name: &str) -> Function {
    Function {
        oid,
        schema: PUBLIC_SCHEMA,
        name: name.into(),
        owner: BOOTSTRAP_SUPERUSER,
        acl: None,
        comment: None,
        is_procedure: false,
        parameters: Vec::new(),
        returns: Type::Int4,
        returns_set: false,
        variadic: false,
        language: Language::Sql,
        body: "SELECT 1".into(),
        bound: None,
        extension: None,
        volatility: Volatility::Volatile,
        strict: false,
        security_definer: false,
        settings: Vec::new(),
        advice: Advice::DEFAULT,
        aggregate: None,
        instance: None,
    }
}

fn stored(sql: &str, column: ColumnId) -> StoredSql {
    StoredSql { sql: sql.into(), uses: Vec::new(), columns: vec![column] }
}

struct TableBuilder {
    relation: Relation,
    /// For the table's next index or check. An index's tree has the same number.
    next_oid: Oid,
}

impl TableBuilder {
    /// The first column is the primary key.
    fn new(oid: Oid, name: &str, columns: &[(&str, Type)]) -> TableBuilder {
        TableBuilder::with_key(oid, name, columns, &[0])
    }

    fn with_key(oid: Oid, name: &str, columns: &[(&str, Type)], key: &[ColumnId]) -> TableBuilder {
        let tree = TreeId(oid.into());
        let column = |(name, ty): &(&str, Type)| Column::new(*name, FullType::plain(ty.clone()));
        let mut relation = Relation {
            oid,
            schema: PUBLIC_SCHEMA,
            name: name.into(),
            owner: BOOTSTRAP_SUPERUSER,
            acl: None,
            comment: None,
            columns: columns.iter().map(column).collect(),
            kind: RelationKind::Table(Table::new(tree)),
        };
        for &id in key {
            relation.columns[id].not_null = true;
        }
        let mut builder = TableBuilder { relation, next_oid: oid + 10 };
        let key = Index { tree, unique: true, ..builder.index(&format!("{name}_pkey"), key) };
        builder.table().primary_key = Some(key);
        builder
    }

    fn table(&mut self) -> &mut Table {
        self.relation.table_mut().unwrap()
    }

    fn index(&mut self, name: &str, columns: &[ColumnId]) -> Index {
        self.next_oid += 1;
        let key = |&id: &ColumnId| IndexKey {
            source: KeySource::Column(id),
            ty: self.relation.columns[id].ty.clone(),
            descending: false,
            nulls_first: false,
            operator_class: None,
            collation: None,
            order_version: None,
        };
        Index {
            deletes_only: false,
            functions_version: ledgerline_catalog::FUNCTIONS_VERSION,
            has_failed_upgrade: false,
            method: Default::default(),
            oid: self.next_oid,
            name: name.into(),
            tree: TreeId(self.next_oid.into()),
            keys: columns.iter().map(key).collect(),
            include: Vec::new(),
            unique: false,
            nulls_not_distinct: false,
            valid: true,
            predicate: None,
            constraint: None,
            options: Vec::new(),
            comment: None,
            constraint_comment: None,
            inherits: None,
        }
    }

    fn add_index(&mut self, name: &str, columns: &[ColumnId]) -> &mut Index {
        let index = self.index(name, columns);
        self.table().indexes.push(index);
        self.table().indexes.last_mut().unwrap()
    }

    fn add_check(&mut self, name: &str, expression: StoredSql) {
        self.next_oid += 1;
        let oid = self.next_oid;
        let check = Check { oid, name: name.into(), expression, validated: true, comment: None };
        self.table().checks.push(check);
    }
}
