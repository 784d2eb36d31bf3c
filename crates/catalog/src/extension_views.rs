//! The views of `pg_stat_statements` are always in `pg_catalog`. PostgreSQL has them in the extension's
//! schema, so once that is installed they answer to those names too, and dumps use them.

use crate::{Catalog, Oid, PG_CATALOG};

const EXTENSION: &str = "pg_stat_statements";

impl Catalog {
    /// Returns the schema of the installed extension that has a view of this name.
    pub fn extension_schema_of(&self, view: &str) -> Option<Oid> {
        view.strip_prefix(EXTENSION).filter(|rest| matches!(*rest, "" | "_info"))?;
        self.functions().find(|it| it.extension.as_deref() == Some(EXTENSION)).map(|it| it.schema)
    }

    pub(crate) fn extension_view(&self, schema: &str, name: &str) -> Option<Oid> {
        self.extension_schema_of(name).filter(|it| self.schema_name(*it) == schema)?;
        self.class_in(PG_CATALOG, name)
    }
}
