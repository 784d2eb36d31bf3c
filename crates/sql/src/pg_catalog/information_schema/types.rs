//! The views that describe types, and the functions with which clients describe them likewise.

use std::sync::Arc;

use ledgerline_catalog::{Collation, Column, Namer, Oid, PG_CATALOG, Relation, RelationKind};
use ledgerline_value::{NO_TYPMOD, Result, Type, Value, error};

use super::routines::{specific_name, visible_routines};
use super::{ON_COLUMNS, is_table_or_view, name, table_name, tables_with, view};
use crate::Context;
use crate::system_object::function::oid;
use crate::system_object::relation::{Row, attnum};
use crate::system_object::{Function, SystemRelation, builtins, row};

/// The columns that [`lengths`] gives.
pub(super) const LENGTHS: &str = "character_maximum_length int4, character_octet_length int4";
/// The columns that [`precisions`] gives, and one that is never known.
pub(super) const PRECISIONS: &str = "numeric_precision int4, numeric_precision_radix int4, \
    numeric_scale int4, datetime_precision int4, interval_type varchar, \
    interval_precision int4=null";
/// Outside tables and row types, a type is described without its lengths and precisions.
pub(super) const NO_LENGTHS: &str =
    "character_maximum_length int4=null, character_octet_length int4=null, character_set_*=null";
pub(super) const NO_PRECISIONS: &str = "numeric_precision int4=null, \
    numeric_precision_radix int4=null, numeric_scale int4=null, datetime_precision int4=null, \
    interval_type varchar=null, interval_precision int4=null";
/// The columns that end most descriptions of a type. Only the last varies.
pub(super) const IDENTIFIER: &str =
    "scope_*=null, maximum_cardinality int4=null, dtd_identifier name";

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![
        view(
            13245,
            "attributes",
            &format!(
                "udt_*, attribute_name name, ordinal_position int4, attribute_default varchar=null, \
                 is_nullable varchar=YES, data_type varchar, {LENGTHS}, character_set_*=null, \
                 collation_*, {PRECISIONS}, attribute_udt_*, {IDENTIFIER}, \
                 is_derived_reference_attribute varchar=NO"
            ),
            attributes,
        ),
        view(
            13463,
            "user_defined_types",
            &format!(
                "user_defined_type_*, user_defined_type_category varchar=STRUCTURED, \
                 is_instantiable varchar=YES, is_final varchar=null, ordering_form varchar=null, \
                 ordering_category varchar=null, ordering_routine_*=null, \
                 reference_type varchar=null, data_type varchar=null, {NO_LENGTHS}, \
                 collation_*=null, {NO_PRECISIONS}, source_dtd_identifier name=null, \
                 ref_dtd_identifier name=null"
            ),
            |cx| row_types(cx).map(|ty| table_name(cx, ty)).collect(),
        ),
        view(13290, "column_udt_usage", "udt_*, table_*, column_name name", used_types),
        view(
            13488,
            "data_type_privileges",
            "object_*, object_type varchar, dtd_identifier name",
            |cx| descriptors(cx).into_iter().map(|it| it.heading()).collect(),
        ),
        view(
            13493,
            "element_types",
            &format!(
                "object_*, object_type varchar, collection_type_identifier name, data_type varchar, \
                 {NO_LENGTHS}, collation_*, {NO_PRECISIONS}, domain_default varchar=null, udt_*, \
                 {IDENTIFIER}"
            ),
            element_types,
        ),
    ]
}

pub(in crate::pg_catalog) fn functions() -> Vec<Function> {
    builtins! { |cx, args|
        Immutable "_pg_char_max_length" [(Oid, Int4)] -> Int4 = measure(cx, args, 0);
        Immutable "_pg_char_octet_length" [(Oid, Int4)] -> Int4 = measure(cx, args, 1);
        Immutable "_pg_numeric_precision" [(Oid, Int4)] -> Int4 = measure(cx, args, 2);
        Immutable "_pg_numeric_precision_radix" [(Oid, Int4)] -> Int4 = measure(cx, args, 3);
        Immutable "_pg_numeric_scale" [(Oid, Int4)] -> Int4 = measure(cx, args, 4);
        Immutable "_pg_datetime_precision" [(Oid, Int4)] -> Int4 = measure(cx, args, 5);
        Immutable "_pg_interval_type" [(Oid, Int4)] -> Text = measure(cx, args, 6);
        // These look through one domain.
        Immutable "_pg_truetypid" [(Record, Record)] -> Oid =
            true_field(args, ["atttypid", "typbasetype"], Type::Oid)?;
        Immutable "_pg_truetypmod" [(Record, Record)] -> Int4 =
            true_field(args, ["atttypmod", "typtypmod"], Type::Int4)?;
        Stable "_pg_index_position" [(Oid, Int2)] -> Int4 =
            index_position(cx, oid(&args[0]), args[1].as_int());
    }
}

/// Returns one of the [`lengths`] and [`precisions`] of the type and modifier in `args`.
fn measure(cx: &Context, args: &[Value], position: usize) -> Value {
    let Some(ty) = cx.catalog.type_by_oid(oid(&args[0])) else { return Value::Null };
    let typmod = args[1].as_int().map_or(NO_TYPMOD, |typmod| typmod as i32);
    [lengths(&ty, typmod), precisions(&cx.namer(), &ty, typmod)].concat().swap_remove(position)
}

/// Takes a row of `pg_attribute` and one of `pg_type`. Returns the field of the second if that is a
/// domain, and otherwise that of the first.
fn true_field(rows: &[Value], names: [&str; 2], ty: Type) -> Result<Value> {
    let own = attribute_field(&rows[0], names[0], ty.clone())?;
    match attribute_field(&rows[1], "typtype", Type::Char)?.as_str() {
        Some("d") => attribute_field(&rows[1], names[1], ty),
        _ => Ok(own),
    }
}

/// Returns a field of a catalog's row. Any record can be passed, and a value that is not of
/// the function's declared type would break whatever used it or stored it.
fn attribute_field(row: &Value, name: &str, ty: Type) -> Result<Value> {
    let Value::Record(record) = row else { return Ok(Value::Null) };
    let mut fields = record.fields.iter().zip(&record.values);
    let found = fields.find(|(field, _)| field.name == name && field.ty == ty);
    let (_, value) =
        found.ok_or_else(|| error!(CANNOT_COERCE, "cannot cast type record to pg_attribute"))?;
    Ok(value.clone())
}

fn index_position(cx: &Context, index: Oid, column: Option<i64>) -> Option<i64> {
    let (_, index) = cx.catalog.index(index)?;
    let keys = index.keys.iter().map(|key| key.column().map_or(0, attnum));
    let mut all = keys.chain(index.include.iter().map(|id| attnum(*id)));
    all.position(|number| Some(number) == column).map(attnum)
}

pub(super) fn data_type(ty: &Type) -> String {
    match ty {
        _ if ty.element().is_some() => "ARRAY".into(),
        Type::Enum(_) | Type::Composite(_) | Type::Domain(_) => "USER-DEFINED".into(),
        _ => ty.to_string(),
    }
}

pub(super) fn type_name(cx: &Context, ty: &Type) -> Row {
    let schema = cx.catalog.type_definition(ty.oid()).and_then(|it| it.schema());
    name(cx, schema.unwrap_or(PG_CATALOG), &cx.catalog.type_name(ty))
}

/// Names the column's collation, unless it is the database's.
pub(super) fn collation(cx: &Context, column: &Column) -> Row {
    let is_name = *column.ty.innermost() == Type::Name;
    let named = column.collation.or(cx.catalog.domain_collation(&column.ty));
    match named.or(is_name.then_some(Collation::C)) {
        None | Some(Collation::Default) => vec![Value::Null; 3],
        Some(collation) => name(cx, PG_CATALOG, collation.name()),
    }
}

/// Modifiers of text and numeric types count the four bytes of PostgreSQL's value header.
fn modifier(typmod: i32) -> Option<i32> {
    (typmod >= 4).then(|| typmod - 4)
}

/// Returns a type's greatest length, in characters and in bytes.
pub(super) fn lengths(ty: &Type, typmod: i32) -> Row {
    if matches!(ty, Type::Bit | Type::VarBit) {
        return row![(typmod >= 0).then_some(typmod), Value::Null];
    }
    let is_text = matches!(ty, Type::Text | Type::Varchar | Type::BpChar);
    let length = modifier(typmod).filter(|_| is_text && *ty != Type::Text);
    row![length, is_text.then(|| length.map_or(1 << 30, |characters| characters.saturating_mul(4)))]
}

/// Returns a number's precision, radix and scale, a time's precision, and an interval's fields.
pub(super) fn precisions(namer: &Namer, ty: &Type, typmod: i32) -> Row {
    let modifier = modifier(typmod);
    let (precision, radix, scale) = match ty {
        Type::Int2 | Type::Int4 | Type::Int8 => {
            (Some(i32::from(ty.length()) * 8), Some(2), Some(0))
        }
        Type::Float4 => (Some(24), Some(2), None),
        Type::Float8 => (Some(53), Some(2), None),
        Type::Numeric => (modifier.map(|m| m >> 16), Some(10), modifier.map(|m| m & 0xffff)),
        _ => (None, None, None),
    };
    let fraction = match ty {
        Type::Date => Some(0),
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            Some((typmod & 0xffff).min(6))
        }
        _ => None,
    };
    let spelt = (*ty == Type::Interval).then(|| namer.ty(ty, typmod));
    let fields = spelt.and_then(|spelt| Some(spelt.split_once(' ')?.1.to_uppercase()));
    row![precision, radix, scale, fraction, fields]
}

/// Lists the types of `CREATE TYPE … AS (…)`. Every role may use them all.
fn row_types(cx: &Context) -> impl Iterator<Item = &Arc<Relation>> {
    cx.catalog.user_relations().filter(|relation| relation.kind == RelationKind::Composite)
}

fn attributes(cx: &Context) -> Vec<Row> {
    let namer = cx.namer();
    let mut rows = Vec::new();
    for ty in row_types(cx) {
        rows.extend(ty.live_columns().map(|(id, it)| {
            [
                table_name(cx, ty),
                row![&*it.name, attnum(id), data_type(&it.ty)],
                lengths(&it.ty, it.typmod),
                collation(cx, it),
                precisions(&namer, &it.ty, it.typmod),
                type_name(cx, &it.ty),
                row![attnum(id).to_string()],
            ]
            .concat()
        }));
    }
    rows
}

/// Lists the columns whose types the current role owns.
fn used_types(cx: &Context) -> Vec<Row> {
    let owns = |ty: &Type| match cx.catalog.type_definition(ty.oid()).and_then(|it| it.secured()) {
        Some(definition) => super::owns(cx, definition),
        None => cx.catalog.acts_as(cx.path.role, ledgerline_catalog::BOOTSTRAP_SUPERUSER),
    };
    let mut rows = Vec::new();
    for table in cx.catalog.relations().filter(|it| is_table_or_view(it)) {
        let columns = table.live_columns().map(|(_, it)| it).filter(|it| owns(&it.ty));
        rows.extend(
            columns
                .map(|it| [type_name(cx, &it.ty), table_name(cx, table), row![&*it.name]].concat()),
        );
    }
    rows
}

/// One place where an object has a type: a column, a field, a parameter or a result.
struct Descriptor<'a> {
    object: Row,
    kind: &'static str,
    /// Tells it from the object's others. A procedure's missing result has none.
    identifier: Option<i64>,
    ty: &'a Type,
    column: Option<&'a Column>,
}

impl Descriptor<'_> {
    fn heading(&self) -> Row {
        [self.object.clone(), row![self.kind, self.identifier.map(|it| it.to_string())]].concat()
    }
}

fn descriptors(cx: &Context) -> Vec<Descriptor<'_>> {
    let mut all = Vec::new();
    let tables = tables_with(cx, ON_COLUMNS).map(|it| (it, "TABLE"));
    for (relation, kind) in row_types(cx).map(|it| (it, "USER-DEFINED TYPE")).chain(tables) {
        all.extend(relation.live_columns().map(|(id, column)| Descriptor {
            object: table_name(cx, relation),
            kind,
            identifier: Some(attnum(id)),
            ty: &column.ty,
            column: Some(column),
        }));
    }
    for (routine, _) in visible_routines(cx) {
        let parameters = routine.parameters.iter().zip(1..).map(|(it, n)| (Some(n), &it.ty));
        let result = ((!routine.is_procedure).then_some(0), &routine.returns);
        all.extend(parameters.chain([result]).map(|(identifier, ty)| {
            let object = specific_name(cx, routine);
            Descriptor { object, kind: "ROUTINE", identifier, ty, column: None }
        }));
    }
    all
}

fn element_types(cx: &Context) -> Vec<Row> {
    let describe = |array: Descriptor| {
        let (ty, identifier) = (array.ty.element()?, array.identifier?);
        let collation = array.column.map_or(vec![Value::Null; 3], |it| collation(cx, it));
        let rest =
            [row![data_type(ty)], collation, type_name(cx, ty), row![format!("a{identifier}")]];
        Some([array.heading(), rest.concat()].concat())
    };
    descriptors(cx).into_iter().filter_map(describe).collect()
}
