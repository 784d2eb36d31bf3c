//! `pg_type`, and the catalogs of what belongs to types: labels, collations, operator classes.

use std::sync::Arc;

use ledgerline_catalog::built_in_oids::{family, support_function_oid};
use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, Collation, FIRST_USER_OID, IndexKey, IndexMethod, Object, Oid, PG_CATALOG,
};
use ledgerline_value::{Category, Type, Value, gin};

use crate::Context;
use crate::system_object::relation::{Row, no_function};
use crate::system_object::{Key, SystemRelation, row};

pub(super) const PG_TYPE: Oid = 1247;

const PATTERN_CLASSES: [(Oid, &str, Type); 3] = [
    (4217, "text_pattern_ops", Type::Text),
    (4218, "varchar_pattern_ops", Type::Text),
    (4219, "bpchar_pattern_ops", Type::BpChar),
];

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        SystemRelation::by_key(
            PG_TYPE,
            "pg_type",
            "oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typbyval bool, \
             typtype char, typcategory char, typispreferred bool, typisdefined bool=t, \
             typdelim char, typrelid oid, typsubscript regproc, typelem oid, typarray oid, \
             typinput regproc, typoutput regproc, typreceive regproc, typsend regproc, \
             typmodin regproc=-, typmodout regproc=-, typanalyze regproc=-, typalign char, \
             typstorage char, typnotnull bool, typbasetype oid, typtypmod int4, \
             typndims int4, typcollation oid, typdefaultbin pg_node_tree, \
             typdefault text, typacl _aclitem=null",
            types,
        ),
        SystemRelation::new(
            3501,
            "pg_enum",
            "oid oid, enumtypid oid, enumsortorder float4, enumlabel name",
            labels,
        ),
        SystemRelation::new(
            3456,
            "pg_collation",
            "oid oid, collname name, collnamespace oid=11, collowner oid=10, collprovider char, \
             collisdeterministic bool=t, collencoding int4=-1, collcollate text, collctype text, \
             colliculocale text=null, collversion text=null",
            |_| {
                vec![
                    row![Collation::Default.oid(), "default", "d", Value::Null, Value::Null],
                    row![Collation::C.oid(), "C", "c", "C", "C"],
                    row![Collation::Posix.oid(), "POSIX", "c", "POSIX", "POSIX"],
                ]
            },
        ),
        SystemRelation::new(
            2616,
            "pg_opclass",
            "oid oid, opcmethod oid, opcname name, opcnamespace oid=11, opcowner oid=10, \
             opcfamily oid=0, opcintype oid, opcdefault bool, opckeytype oid=0",
            operator_classes,
        ),
    ]
}

/// How PostgreSQL would lay a type out. Dumps compare a column's with its type's.
pub(super) struct Physical {
    pub by_value: bool,
    pub alignment: &'static str,
    pub storage: &'static str,
    pub collation: Oid,
}

impl Physical {
    pub fn of(ty: &Type) -> Physical {
        let (ty, element) = (ty.base(), ty.innermost());
        Physical {
            by_value: matches!(ty.length(), 1 | 2 | 4 | 8),
            alignment: match (ty.length(), element.length()) {
                _ if matches!(ty, Type::Uuid | Type::Name) => "c",
                (1, _) => "c",
                (2, _) => "s",
                (_, 8) => "d",
                _ if matches!(element, Type::Interval | Type::Composite(_)) => "d",
                _ => "i",
            },
            storage: match ty {
                Type::Numeric | Type::Inet => "m",
                _ if ty.length() == -1 => "x",
                _ => "p",
            },
            collation: match element {
                Type::Text | Type::Varchar | Type::BpChar => Collation::Default.oid(),
                Type::Name => Collation::C.oid(),
                _ => 0,
            },
        }
    }
}

fn types(cx: &Context, key: Key<'_>) -> Vec<Row> {
    // An array's name begins so, and is the name of no object.
    let may_be_array = matches!(key, Key::Name(name) if name.starts_with('_'));
    let objects: Vec<_> = if may_be_array { Key::Any } else { key }.objects(&cx.catalog).collect();
    let built_in = Type::BUILTIN.iter().map(|ty| (ty.clone(), PG_CATALOG, BOOTSTRAP_SUPERUSER, 0));
    let enums = objects.iter().filter_map(|object| match object {
        Object::Enum(it) => Some((it.to_type(), it.schema, it.owner, 0)),
        _ => None,
    });
    let domains = objects.iter().filter_map(|object| match object {
        Object::Domain(it) => Some((it.to_type(), it.schema, it.owner, 0)),
        _ => None,
    });
    let row_types = objects.iter().filter_map(|object| match object {
        Object::Relation(it) if it.oid >= FIRST_USER_OID && it.sequence().is_none() => {
            Some((it.row_type(), it.schema, it.owner, it.oid))
        }
        _ => None,
    });
    let mut rows = Vec::new();
    for (ty, schema, owner, relation) in built_in.chain(enums).chain(domains).chain(row_types) {
        let (has_key, array_has_key) = match key {
            Key::Any => (true, true),
            Key::Oid(oid) => (ty.oid() == oid, ty.array_oid() == oid),
            Key::Name(name) => (cx.catalog.type_name(&ty) == name, may_be_array),
        };
        if has_key {
            rows.push(describe(cx, &ty, schema, owner, relation));
        }
        if array_has_key && ty.array_oid() != 0 {
            rows.push(describe(cx, &ty.array(), schema, owner, 0));
        }
    }
    rows
}

fn describe(cx: &Context, ty: &Type, schema: Oid, owner: Oid, relation: Oid) -> Row {
    let Physical { by_value, alignment, storage, collation } = Physical::of(ty);
    let domain = cx.catalog.domains_of(ty).next();
    let default = domain.and_then(|it| Some(cx.shown(it.oid, it.default.as_ref()?, &cx.namer())));
    let kind = match ty.category() {
        _ if domain.is_some() => "d",
        Category::Enum => "e",
        Category::Composite => "c",
        Category::Pseudo | Category::Unknown => "p",
        _ => "b",
    };
    let function = |role: &str| {
        let name = match role {
            "in" | "recv" | "subscript_handler" if domain.is_some() => format!("domain_{role}"),
            _ => family(ty) + role,
        };
        support_function_oid(&name).map_or_else(no_function, |oid| Value::Reg(oid, Arc::new(name)))
    };
    row![
        ty.oid(),
        cx.catalog.type_name(ty),
        schema,
        owner,
        ty.length(),
        by_value,
        kind,
        char::from(ty.category() as u8).to_string(),
        ty.is_preferred(),
        ",",
        relation,
        function("subscript_handler"),
        ty.element().map_or(0, Type::oid),
        ty.array_oid(),
        function("in"),
        function("out"),
        function("recv"),
        function("send"),
        alignment,
        storage,
        domain.is_some_and(|it| it.not_null),
        domain.map_or(0, |it| it.under.oid()),
        domain.map_or(-1, |it| it.typmod),
        i32::from(domain.is_some_and(|it| it.under.element().is_some())),
        cx.catalog.domain_collation(ty).map_or(collation, Collation::oid),
        default.as_deref(),
        default.as_deref().map(|sql| super::definitions::expression(cx, PG_TYPE, sql, false)),
    ]
}

fn labels(cx: &Context) -> Vec<Row> {
    let mut rows = Vec::new();
    for ty in cx.catalog.enum_types() {
        let labels = ty.labels.iter().zip(1_u16..);
        rows.extend(
            labels.map(|(label, place)| row![label.oid, ty.oid, f32::from(place), &*label.name]),
        );
    }
    rows
}

/// Returns the oid of the type's default operator class. PostgreSQL numbers most operator classes
/// as it installs them, from about here.
fn default_class(ty: &Type) -> Oid {
    10_000
        + match ty.base() {
            Type::Array(_) => Type::AnyArray.oid(),
            Type::Enum(_) => Type::AnyEnum.oid(),
            Type::Composite(_) => Type::Record.oid(),
            Type::Varchar => Type::Text.oid(),
            ty => ty.oid(),
        }
}

pub(super) fn operator_class(key: &IndexKey) -> Oid {
    let named =
        PATTERN_CLASSES.into_iter().find(|class| key.operator_class.as_deref() == Some(class.1));
    named.map_or_else(|| default_class(&key.ty), |class| class.0)
}

pub(super) fn gin_class_oid(class: gin::Class) -> Oid {
    const FIRST: Oid = 9900;
    FIRST + class as Oid
}

/// Returns the type that PostgreSQL shows for a column of a GIN index on values of `ty`.
pub(super) fn gin_term_type(class: gin::Class, ty: &Type) -> &Type {
    match class {
        gin::Class::Array => ty.element().unwrap_or(ty),
        gin::Class::JsonbPath | gin::Class::Trigram => &Type::Int4,
        _ => &Type::Text,
    }
}

fn operator_classes(_: &Context) -> Vec<Row> {
    const BTREE: Oid = IndexMethod::BTree.oid();
    let of_gin = gin::Class::ALL.map(|class| {
        let (ty, is_default) = (class.input_type(), class.is_default());
        row![gin_class_oid(class), IndexMethod::Gin.oid(), class.name(), ty.oid(), is_default]
    });
    let indexable = |ty: &&Type| match ty.category() {
        Category::Pseudo => matches!(ty, Type::AnyArray | Type::AnyEnum | Type::Record),
        _ => ty.is_ordered() && !matches!(ty, Type::Varchar | Type::Unknown),
    };
    let defaults = Type::BUILTIN.iter().filter(indexable).map(|ty| {
        let name = format!("{}_ops", ty.name().trim_start_matches("any"));
        row![default_class(ty), BTREE, name, ty.oid(), true]
    });
    defaults
        .chain(PATTERN_CLASSES.map(|(oid, name, ty)| row![oid, BTREE, name, ty.oid(), false]))
        .chain(of_gin)
        .collect()
}
