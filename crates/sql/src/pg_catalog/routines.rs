//! The built-in functions, as `pg_proc` lists them; and the catalogs of extensions.

use std::sync::LazyLock;

use ledgerline_catalog::built_in_oids::{FIRST_NAMED_FUNCTION, NAMED_FUNCTIONS};
use ledgerline_catalog::{
    Advice, BOOTSTRAP_SUPERUSER, Function, Language, Oid, PG_CATALOG, Parameter, ParameterMode,
};
use ledgerline_value::{Body, Signature, Volatility};
use rustc_hash::FxHashMap;

use super::FUNCTIONS;
use crate::Context;
use crate::ddl::extension::AVAILABLE;
use crate::system_object::{Key, SystemRelation, row};

pub(super) const PG_EXTENSION: Oid = 3079;

/// The built-in functions, each with a flag that says whether it is an aggregate.
pub(super) static BUILT_IN: LazyLock<Vec<(Function, bool)>> = LazyLock::new(|| {
    let plain = NAMED_FUNCTIONS.iter().map(|(_, it)| {
        let function = describe(
            it.name,
            &it.signature,
            it.volatility,
            it.strict,
            matches!(it.body, Body::Set(_)),
        );
        (function, matches!(it.body, Body::Aggregate(_)))
    });
    let system = FUNCTIONS.declarations.values().flatten().map(|it| {
        (describe(it.name, &it.signature, it.volatility, it.strict, it.returns_set), false)
    });
    let mut all: Vec<_> = plain.chain(system).collect();
    all[NAMED_FUNCTIONS.len()..].sort_by(|a, b| a.0.name.cmp(&b.0.name));
    for ((function, _), oid) in all.iter_mut().zip(FIRST_NAMED_FUNCTION..) {
        function.oid = oid;
    }
    all
});

/// Returns those of [`BUILT_IN`] that have a key.
pub(super) fn built_in_with(
    key: Key<'_>,
) -> impl Iterator<Item = &'static (Function, bool)> + use<> {
    static BY_NAME: LazyLock<FxHashMap<&str, Vec<usize>>> = LazyLock::new(|| {
        let mut by_name = FxHashMap::<_, Vec<_>>::default();
        for (at, (function, _)) in BUILT_IN.iter().enumerate() {
            by_name.entry(function.name.as_str()).or_default().push(at);
        }
        by_name
    });
    let positions = match key {
        Key::Any => (0..BUILT_IN.len()).collect(),
        Key::Oid(oid) => {
            Vec::from_iter(oid.checked_sub(FIRST_NAMED_FUNCTION).map(|at| at as usize))
        }
        Key::Name(name) => BY_NAME.get(name).cloned().unwrap_or_default(),
    };
    positions.into_iter().filter_map(|at| BUILT_IN.get(at))
}

fn describe(
    name: &str,
    signature: &Signature,
    volatility: Volatility,
    strict: bool,
    returns_set: bool,
) -> Function {
    let parameters = signature.params.iter().map(|ty| Parameter {
        name: String::new(),
        ty: ty.clone(),
        mode: ParameterMode::In,
        default: None,
    });
    Function {
        oid: 0,
        schema: PG_CATALOG,
        name: name.into(),
        owner: BOOTSTRAP_SUPERUSER,
        acl: None,
        comment: None,
        is_procedure: false,
        parameters: parameters.collect(),
        returns: signature.returns.clone(),
        returns_set,
        variadic: false,
        language: Language::Sql,
        body: name.into(),
        bound: None,
        extension: None,
        volatility,
        strict,
        security_definer: false,
        settings: Vec::new(),
        advice: Advice::DEFAULT,
        aggregate: None,
        instance: None,
    }
}

/// Finds a user's function, or a built-in one.
pub(super) fn find(cx: &Context, oid: Oid) -> Option<&Function> {
    let built_in = || {
        BUILT_IN.get(oid.checked_sub(FIRST_NAMED_FUNCTION)? as usize).map(|(function, _)| function)
    };
    cx.catalog.function(oid).map(|function| &**function).or_else(built_in)
}

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::new(
            PG_EXTENSION,
            "pg_extension",
            "oid oid, extname name, extowner oid=10, extnamespace oid, extrelocatable bool, \
             extversion text, extconfig _oid=null, extcondition _text=null",
            |cx| {
                let rows = AVAILABLE.iter().filter_map(|it| {
                    let (oid, schema) = it.installed(&cx.catalog)?;
                    Some(row![oid, it.name, schema, schema != PG_CATALOG, it.version])
                });
                rows.collect()
            },
        ),
        SystemRelation::new(
            12081,
            "pg_available_extensions",
            "name name, default_version text, installed_version text, comment text",
            |cx| {
                let rows = AVAILABLE.iter().map(|it| {
                    row![
                        it.name,
                        it.version,
                        it.installed(&cx.catalog).map(|_| it.version),
                        it.comment
                    ]
                });
                rows.collect()
            },
        ),
    ]
}
