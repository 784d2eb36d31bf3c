//! What PostgreSQL has and Ledgerline lacks, so that a call is refused as unsupported (0A000) and
//! not reported as the caller's mistake.

use super::Registry;
use crate::SqlError;

const FAMILIES: &str = "pg_ txid_ lo_ ts_ regr_ inet_ range_ brin_ gin_ xml xpath jsonb_path_";
const MARKS: &str = "_xml tsvector tsquery multirange _populate_record";
const NAMES: &str = "\
    <-> @? @@ abbrev aclexplode acosd acosh area asind asinh atan2d atand atanh bit_count \
    bound_box broadcast cash_words center corr cosd cotd covar_pop covar_samp current_query \
    daterange dexp diagonal diameter dlog1 dlog10 dround dtrunc get_bit get_current_ts_config \
    getpgusername has_foreign_data_wrapper_privilege has_language_privilege \
    has_parameter_privilege has_server_privilege has_tablespace_privilege has_type_privilege \
    height host hostmask int4range int8range is_normalized isclosed isempty ishorizontal isopen \
    isparallel isperp isvertical json_strip_nulls jsonb_set_lax lower_inc lower_inf makeaclitem \
    masklen mxid_age netmask network normalize notlike npoints numnode numrange oidvectortypes \
    parse_ident pclose point popen querytree radius regexp_instr row_security_active set_bit \
    set_masklen setweight similar_escape sind slope strip tand textlen timeofday to_ascii \
    to_number to_regcollation to_regoper to_regoperator tsrange tstzrange unistr upper_inc \
    upper_inf ~<=~ ~<~ ~>=~ ~>~";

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
