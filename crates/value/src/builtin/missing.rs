//! What PostgreSQL has and Ledgerline lacks, so that a call is refused as unsupported (0A000) and
//! not reported as the caller's mistake.

use super::Registry;
use crate::SqlError;

const FAMILIES: &str = "pg_ txid_ lo_ ts_ regr_ inet_ range_ brin_ gin_ xml xpath jsonb_path_";
const MARKS: &str = "_xml tsvector tsquery multirange _populate_record";
const NAMES: &str = "@@ @? <-> ~<~ ~<=~ ~>~ ~>=~ acosd acosh asind asinh atan2d atand atanh bit_count corr cosd cotd covar_pop \
    covar_samp current_query daterange get_bit host int4range int8range is_normalized isempty json_strip_nulls \
    jsonb_set_lax normalize numrange parse_ident point regexp_instr set_bit setweight sind tand timeofday to_ascii \
    to_number tsrange tstzrange unistr";

/// Only for a name that has no overloads here.
pub(crate) fn is_missing(name: &str) -> bool {
    let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
    FAMILIES.split_whitespace().any(|family| name.starts_with(family))
        || MARKS.split_whitespace().any(|mark| name.contains(mark))
        || NAMES.split_whitespace().any(|known| known == name)
}

/// Overloads of names that do exist here.
pub(super) fn register(r: &mut Registry) {
    for declaration in [
        "~~,!~~(bytea, bytea) bool",
        "btrim,ltrim,rtrim(bytea, bytea) bytea",
        "array_fill(anyelement, int4[], int4[]) anyarray",
        "array_to_json(anyarray, bool) json",
        "row_to_json(record, bool) json",
        "percentile_cont(float8, float8[]) float8[]",
        "percentile_disc(anyelement, float8[]) anyarray",
        "regexp_count(text, text, int4, text?) int4",
        "regexp_replace(text, text, text, int4, int4?, text?) text",
        "regexp_substr(text, text, int4, int4?, text?, int4?) text",
        "width_bucket(anycompatible, anycompatiblearray) int4",
    ] {
        r.scalar(declaration, |_, _| Err(SqlError::unsupported("this overload")))
            .with(|builtin| builtin.refused = true);
    }
}
