//! What `CREATE INDEX … USING gin` may say.

use ledgerline_catalog::IndexKey;
use ledgerline_value::gin::Class;
use ledgerline_value::{Result, SqlError, Type, bail, error};
use pg_query::protobuf::{IndexStmt, SortByDir, SortByNulls};

use crate::Context;
use crate::ddl::extension::TRIGRAMS;
use crate::ddl::syntax::each;

pub(in crate::ddl) fn check_clauses(statement: &IndexStmt) -> Result<()> {
    let elements = || each!(statement.index_params, IndexElem);
    let clauses = [
        (statement.unique, "unique indexes"),
        (!statement.index_including_params.is_empty(), "included columns"),
        (elements().any(|it| it.ordering() != SortByDir::SortbyDefault), "ASC/DESC options"),
        (
            elements().any(|it| it.nulls_ordering() != SortByNulls::SortbyNullsDefault),
            "NULLS FIRST/LAST options",
        ),
    ];
    if let Some((_, clause)) = clauses.iter().find(|(is_given, _)| *is_given) {
        bail!(FEATURE_NOT_SUPPORTED, "access method \"gin\" does not support {clause}");
    }
    Ok(())
}

/// Returns what to store for an operator class that a key names, which is nothing for the default one.
pub(in crate::ddl) fn stored_class(cx: &Context, name: &str, ty: &Type) -> Result<Option<String>> {
    let exists =
        |class: &Class| *class != Class::Trigram || TRIGRAMS.installed(&cx.catalog).is_some();
    match Class::named(name).filter(exists) {
        Some(class) => Ok((Class::default_for(ty) != Some(class)).then(|| name.to_owned())),
        None if matches!(name, "gin_hstore_ops" | "gin__int_ops") => {
            Err(SqlError::unsupported(format_args!("operator class {name}")))
        }
        None => bail!(
            UNDEFINED_OBJECT,
            "operator class \"{name}\" does not exist for access method \"gin\""
        ),
    }
}

pub(in crate::ddl) fn check_key_type(key: &IndexKey) -> Result<()> {
    let ty = &key.ty;
    let Some(class) = key.gin_class() else {
        let error = error!(
            UNDEFINED_OBJECT,
            "data type {ty} has no default operator class for access method \"gin\""
        );
        return Err(error.with_hint("Give a column of this type an ordinary index."));
    };
    if !class.accepts(ty) {
        let name = class.name();
        bail!(DATATYPE_MISMATCH, "operator class \"{name}\" does not accept data type {ty}");
    }
    if let Some(element) = ty.base().element().filter(|element| !element.is_ordered()) {
        bail!(UNDEFINED_FUNCTION, "could not identify a comparison function for type {element}");
    }
    Ok(())
}
