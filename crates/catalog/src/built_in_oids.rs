//! The oids of built-in functions, by which drivers, triggers and the system catalogs name them.

use std::sync::LazyLock;

use ledgerline_value::{Builtin, Category, Oid, Type, builtin};

/// PostgreSQL's oids for its built-in trigger functions, which are what triggers store.
pub const SUPPRESS_REDUNDANT_UPDATES: Oid = 1291;
pub const SUPPRESS_REDUNDANT_UPDATES_NAME: &str = "suppress_redundant_updates_trigger";
pub const TSVECTOR_UPDATE: Oid = 3752;
pub const TSVECTOR_UPDATE_BY_COLUMN: Oid = 3753;
pub const TRIGGER_FUNCTIONS: [(Oid, &str); 3] = [
    (SUPPRESS_REDUNDANT_UPDATES, SUPPRESS_REDUNDANT_UPDATES_NAME),
    (TSVECTOR_UPDATE, "tsvector_update_trigger"),
    (TSVECTOR_UPDATE_BY_COLUMN, "tsvector_update_trigger_column"),
];

/// The input and receive functions by which drivers tell arrays, enums and records.
const SUPPORT_FUNCTIONS: &[(Oid, &str)] = &[
    (750, "array_in"),
    (751, "array_out"),
    (2400, "array_recv"),
    (2401, "array_send"),
    (3506, "enum_in"),
    (3507, "enum_out"),
    (3532, "enum_recv"),
    (3533, "enum_send"),
    (2290, "record_in"),
    (2291, "record_out"),
    (2402, "record_recv"),
    (2403, "record_send"),
    (2597, "domain_in"),
    (2598, "domain_recv"),
    (6179, "array_subscript_handler"),
];

/// The support functions above, together with the ones of each built-in type, by which some drivers
/// choose how to decode it. The latter have oids of our own.
pub static ALL_SUPPORT_FUNCTIONS: LazyLock<Vec<(Oid, String)>> = LazyLock::new(|| {
    const FIRST_OID: Oid = 6500;
    let roles = |ty| ["in", "out", "recv", "send"].map(|role| format!("{}{role}", family(ty)));
    let own = (FIRST_OID..).zip(Type::BUILTIN.iter().flat_map(roles));
    SUPPORT_FUNCTIONS.iter().map(|&(oid, name)| (oid, name.to_owned())).chain(own).collect()
});

/// The functions that need only their arguments. They are numbered in order of name, so their oids are
/// not PostgreSQL's, and must not be stored.
pub static NAMED_FUNCTIONS: LazyLock<Vec<(Oid, &'static Builtin)>> = LazyLock::new(|| {
    let mut all: Vec<_> =
        builtin::all().filter(|it| it.name.starts_with(char::is_alphabetic)).collect();
    all.sort_by_key(|it| it.name);
    (FIRST_NAMED_FUNCTION..).zip(all).collect()
});
pub const FIRST_NAMED_FUNCTION: Oid = 7000;

/// Returns what the names of a type's support functions begin with.
pub fn family(ty: &Type) -> String {
    use Type::*;
    match ty {
        Array(_) => "array_".into(),
        Enum(_) => "enum_".into(),
        Domain(domain) => family(&domain.under),
        Composite(_) => "record_".into(),
        Json | Jsonb | JsonPath | Numeric | Uuid | Inet | PgLsn | PgNodeTree | PgSnapshot
        | TxidSnapshot => ty.name() + "_",
        _ if matches!(
            ty.category(),
            Category::BitString | Category::DateTime | Category::Timespan | Category::Pseudo
        ) =>
        {
            ty.name() + "_"
        }
        _ => ty.name(),
    }
}

pub fn support_function_oid(name: &str) -> Option<Oid> {
    ALL_SUPPORT_FUNCTIONS.iter().find(|known| known.1 == name).map(|known| known.0)
}

pub(crate) fn function_name(oid: Oid) -> Option<&'static str> {
    let named =
        || Some(NAMED_FUNCTIONS.get(oid.checked_sub(FIRST_NAMED_FUNCTION)? as usize)?.1.name);
    let support = ALL_SUPPORT_FUNCTIONS.iter().map(|(oid, name)| (*oid, name.as_str()));
    support
        .chain(TRIGGER_FUNCTIONS)
        .find(|known| known.0 == oid)
        .map(|known| known.1)
        .or_else(named)
}
