//! The rows of `pg_proc` for functions that other catalogs name, and that no query can call. Drivers
//! join `pg_type` to them, to learn what kind of type they have met.

use ledgerline_catalog::built_in_oids::{
    ALL_SUPPORT_FUNCTIONS, TRIGGER_FUNCTIONS, family, support_function_oid,
};
use ledgerline_catalog::{BOOTSTRAP_SUPERUSER, Oid, PG_CATALOG};
use ledgerline_value::{Type, Value};

use super::objects::INTERNAL;
use super::row;
use crate::system_object::Key;
use crate::system_object::relation::{Row, vector};

/// PostgreSQL's oids for two types that no value here can have.
const CSTRING_TYPE: Oid = 2275;
const INTERNAL_TYPE: Oid = 2281;

pub(super) fn rows(key: Key<'_>) -> impl Iterator<Item = Row> {
    // `pg_type` gives the first oid of a name that is listed twice.
    let named = ALL_SUPPORT_FUNCTIONS
        .iter()
        .filter(move |it| key.allows(it.0, &it.1) && support_function_oid(&it.1) == Some(it.0));
    let of_types = named.map(|(oid, name)| {
        let (parameters, result) = signature(name);
        describe(*oid, name, "i", &parameters, result)
    });
    of_types.chain(
        TRIGGER_FUNCTIONS
            .into_iter()
            .filter(move |it| key.allows(it.0, it.1))
            .map(|(oid, name)| describe(oid, name, "v", &[], Type::Trigger.oid())),
    )
}

/// The types of the parameters and of the result, which follow from the name.
fn signature(name: &str) -> (Vec<Oid>, Oid) {
    let subject = |role| match name.strip_suffix(role)? {
        "array_" => Some(Type::AnyArray.oid()),
        "enum_" => Some(Type::AnyEnum.oid()),
        prefix => Type::BUILTIN.iter().find(|ty| family(ty) == prefix).map(Type::oid),
    };
    let signature = (subject("in").map(|ty| (CSTRING_TYPE, ty)))
        .or_else(|| subject("out").map(|ty| (ty, CSTRING_TYPE)))
        .or_else(|| subject("recv").map(|ty| (INTERNAL_TYPE, ty)))
        .or_else(|| subject("send").map(|ty| (ty, Type::Bytea.oid())));
    let (parameter, result) = signature.unwrap_or((INTERNAL_TYPE, INTERNAL_TYPE));
    (vec![parameter], result)
}

fn describe(oid: Oid, name: &str, volatility: &str, parameters: &[Oid], result: Oid) -> Row {
    let identity = row![oid, name, PG_CATALOG, BOOTSTRAP_SUPERUSER, INTERNAL];
    let behaviour = row![1.0_f32, 0.0_f32, 0, "f", false, false, true, false, volatility, "s"];
    let types = row![parameters.len() as i64, 0, result, vector(parameters.iter().copied())];
    // It has no outputs, modes, names or defaults; nor a bound body, settings or grants.
    let nulls = |count| vec![Value::Null; count];
    [identity, behaviour, types, nulls(4), row![name], nulls(3)].concat()
}
