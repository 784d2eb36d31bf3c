//! PostgreSQL's names for the functions behind some operators, by which `CREATE AGGREGATE` refers to them.

use super::Registry;
use crate::Type;

pub(super) fn register(r: &mut Registry) {
    for (name, operator, ty) in [
        ("int4pl", "+", Type::Int4),
        ("int8pl", "+", Type::Int8),
        ("float8pl", "+", Type::Float8),
        ("numeric_add", "+", Type::Numeric),
        ("interval_pl", "+", Type::Interval),
        ("int4mul", "*", Type::Int4),
        ("int8mul", "*", Type::Int8),
        ("float8mul", "*", Type::Float8),
        ("numeric_mul", "*", Type::Numeric),
        ("textcat", "||", Type::Text),
        ("byteacat", "||", Type::Bytea),
        ("jsonb_concat", "||", Type::Jsonb),
    ] {
        r.name_operator(name, operator, &[ty.clone(), ty]);
    }
}
