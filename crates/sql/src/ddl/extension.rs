//! The extensions that most schemas begin with. Each is a script of functions, and exists for as
//! long as they do.

use ledgerline_catalog::parse::parse;
use ledgerline_catalog::{Catalog, Function, Oid, PG_CATALOG, Privileges};
use ledgerline_value::{Result, SqlError, bail, error};
use pg_query::protobuf::CreateExtensionStmt;
use pg_query::{Node, NodeEnum};

use super::dependency::Item;
use super::function;
use super::syntax::{options, refuse, text_option};
use crate::Context;

pub(crate) struct Extension {
    pub name: &'static str,
    pub version: &'static str,
    pub comment: &'static str,

    script: &'static str,
}

/// It also has the operator class `gin_trgm_ops`.
pub(crate) const TRIGRAMS: Extension = Extension {
    name: "pg_trgm",
    version: "1.6",
    comment: "text similarity measurement and index searching based on trigrams",
    script: include_str!("extensions/pg_trgm.sql"),
};

/// The first is always installed.
pub(crate) const AVAILABLE: [Extension; 5] = [
    Extension {
        name: "plpgsql",
        version: "1.0",
        comment: "PL/pgSQL procedural language",
        script: "",
    },
    // Its views are always there, in `pg_catalog`.
    Extension {
        name: "pg_stat_statements",
        version: "1.10",
        comment: "track planning and execution statistics of all SQL statements executed",
        script: include_str!("extensions/pg_stat_statements.sql"),
    },
    TRIGRAMS,
    Extension {
        name: "pgcrypto",
        version: "1.3",
        comment: "cryptographic functions",
        script: include_str!("extensions/pgcrypto.sql"),
    },
    Extension {
        name: "uuid-ossp",
        version: "1.1",
        comment: "generate universally unique identifiers (UUIDs)",
        script: include_str!("extensions/uuid-ossp.sql"),
    },
];

impl Extension {
    /// Returns the extension's oid and schema, if it is installed. The oid is that of its first
    /// function.
    pub fn installed(&self, catalog: &Catalog) -> Option<(Oid, Oid)> {
        /// Below those of users' objects, which tells `pg_dump` to leave it out.
        const PLPGSQL: Oid = 13564;
        let first = catalog.functions().find(|it| it.extension.as_deref() == Some(self.name));
        first
            .map(|it| (it.oid, it.schema))
            .or(self.script.is_empty().then_some((PLPGSQL, PG_CATALOG)))
    }
}

pub(super) async fn create(cx: &mut Context, statement: &CreateExtensionStmt) -> Result<()> {
    let name = &statement.extname;
    let Some(extension) = AVAILABLE.iter().find(|it| it.name == name) else {
        return Err(SqlError::unsupported(format_args!("extension \"{name}\"")));
    };
    let check_free = |cx: &Context| match extension.installed(&cx.catalog) {
        Some(_) => Err(error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists")),
        None => Ok(()),
    };
    if !cx.should_create(statement.if_not_exists, check_free)? {
        return Ok(());
    }
    // None gives its creator any right, so none needs a superuser.
    cx.catalog.require(cx.path.role, &**cx.catalog.database(), Privileges::CREATE)?;
    let mut schema = String::new();
    for option in options(&statement.options)? {
        let value = text_option(option).unwrap_or_default();
        match option.defname.as_str() {
            "schema" => schema = value,
            "new_version" => refuse(value != extension.version, "this version of the extension")?,
            // It requires no other.
            _ => {}
        }
    }
    let schema = cx.catalog.schema_name(cx.creation_schema(&schema)?).to_owned();
    for mut statement in parse(extension.script)? {
        if let NodeEnum::CreateFunctionStmt(create) = &mut statement.node {
            let qualifier = NodeEnum::String(pg_query::protobuf::String { sval: schema.clone() });
            create.funcname.insert(0, Node { node: Some(qualifier) });
            function::create(cx, create, Some(name)).await?;
        }
    }
    Ok(())
}

fn find(cx: &Context, name: &str) -> Result<&'static Extension> {
    match AVAILABLE.iter().find(|it| it.name == name && it.installed(&cx.catalog).is_some()) {
        Some(extension) => Ok(extension),
        None => bail!(UNDEFINED_OBJECT, "extension \"{name}\" does not exist"),
    }
}

/// Returns what `DROP EXTENSION` drops.
pub(super) fn members(cx: &Context, name: &str) -> Result<Vec<Item>> {
    refuse(find(cx, name)?.script.is_empty(), "dropping PL/pgSQL")?;
    let functions = cx.catalog.functions().filter(|it| it.extension.as_deref() == Some(name));
    functions.map(|it| cx.require_owner(&**it).map(|()| Item::Function(it.oid))).collect()
}

/// A dump creates all of an extension's functions in one schema, so one may move only to join another.
pub(super) fn confirm_move(catalog: &Catalog, function: &Function, schema: Oid) -> Result<()> {
    let Some(name) = function.extension.as_ref().filter(|_| schema != function.schema) else {
        return Ok(());
    };
    let members = catalog.functions().filter(|it| it.extension == function.extension);
    let schemas: Vec<_> = members.filter(|it| it.oid != function.oid).map(|it| it.schema).collect();
    if schemas.is_empty() || schemas.contains(&schema) {
        return Ok(());
    }
    Err(SqlError::unsupported(format_args!("moving a function away from extension \"{name}\""))
        .with_hint("Drop the extension, and create it again with SCHEMA."))
}

/// Dumps give each the comment that it already has.
pub(super) fn confirm_comment(cx: &Context, name: &str, comment: &str) -> Result<()> {
    refuse(find(cx, name)?.comment != comment, "changing an extension's comment")
}
