//! What PostgreSQL has and Ledgerline lacks, so that a call is refused as unsupported (0A000) and
//! not reported as the caller's mistake.

const FAMILIES: &str = "pg_ txid_ lo_ ts_ regr_ inet_ range_ brin_ gin_ xml xpath jsonb_path_";
const MARKS: &str = "_xml tsvector tsquery multirange _populate_record";
const NAMES: &str = "@@ @? <-> acosd acosh asind asinh atan2d atand atanh bit_count corr cosd cotd covar_pop \
    covar_samp current_query daterange get_bit host int4range int8range is_normalized isempty json_strip_nulls \
    jsonb_set_lax normalize numrange parse_ident point regexp_instr set_bit setweight sind tand timeofday to_ascii \
    to_number tsrange tstzrange unistr";

/// Only for a name that has no overloads here.
pub(crate) fn is_missing(name: &str) -> bool {
    let name = name.strip_prefix("pg_catalog.").unwrap_or(name);
    FAMILIES.split(' ').any(|family| name.starts_with(family))
        || MARKS.split(' ').any(|mark| name.contains(mark))
        || NAMES.split(' ').any(|known| known == name)
}
