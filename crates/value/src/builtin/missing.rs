//! What PostgreSQL has and Ledgerline lacks, so that a call is refused as unsupported (0A000) and
//! not reported as the caller's mistake.

use super::Registry;
use crate::SqlError;

/// Every name in PostgreSQL 15's `pg_proc`.
const FUNCTIONS: &str = include_str!("postgresql_functions.txt");
/// The rest of the extensions that can be installed.
const OF_EXTENSIONS: &str = "armor crypt dearmor decrypt decrypt_iv encrypt encrypt_iv gen_salt \
    pgp_armor_headers pgp_key_id pgp_pub_decrypt pgp_pub_decrypt_bytea pgp_pub_encrypt \
    pgp_pub_encrypt_bytea uuid_generate_v1 uuid_generate_v1mc \
    set_limit show_limit show_trgm strict_word_similarity word_similarity";
const OPERATORS: &str = "<% %> <<% %>> ~<=~ ~<~ ~>=~ ~>~ *= *<> *< *> *<= *>=";

/// Tells whether `name` is a function or operator of PostgreSQL's that is not implemented. Call it
/// only for a name that has no overloads here.
pub(crate) fn is_missing(name: &str) -> bool {
    let bare = name.strip_prefix("pg_catalog.").or(name.strip_prefix("information_schema."));
    let mut built_in = FUNCTIONS.split_whitespace().chain(OPERATORS.split(' '));
    built_in.any(|known| known == bare.unwrap_or(name))
        || OF_EXTENSIONS.split(' ').any(|known| name.rsplit('.').next() == Some(known))
}

/// Whether a built-in of this name is one that a program for PostgreSQL 15 may have defined for itself.
pub fn is_later_addition(name: &str) -> bool {
    !name.starts_with("ledgerline_") && !FUNCTIONS.split_whitespace().any(|known| known == name)
}

/// Registers the missing overloads of names that do exist here.
pub(super) fn register(r: &mut Registry) {
    for declaration in [
        "~~,!~~(bytea, bytea) bool",
        "like_escape(bytea, bytea) bytea",
        "age(xid) int4",
        "ts_parse(oid, text) record",
        "<->(text, text) float4",
        "%(text, text) bool",
        "ts_headline(jsonb, tsquery, text?) jsonb",
        "ts_headline(json, tsquery, text?) json",
        "ts_headline(regconfig, jsonb, tsquery, text?) jsonb",
        "ts_headline(regconfig, json, tsquery, text?) json",
        "get_bit(bytea, int8) int4",
        "set_bit(bytea, int8, int4) bytea",
        "bit_count(bytea) int8",
        "bit(bit, int4, bool) bit",
        "~(inet) inet",
        "&,|(inet, inet) inet",
        "+,-(inet, int8) inet",
        "+(int8, inet) inet",
        "-(inet, inet) int8",
        "length(bytea, name) int4",
        "pg_relation_size(regclass, text) int8",
        "pg_terminate_backend(int4, int8) bool",
        "btrim,ltrim,rtrim(bytea, bytea) bytea",
        "array_fill(anyelement, int4[], int4[]) anyarray",
        "array_to_json(anyarray, bool) json",
        "row_to_json(record, bool) json",
        "json_populate_record,json_populate_recordset(anyelement, json, bool) anyelement",
        "regexp_count(text, text, int4, text?) int4",
        "regexp_replace(text, text, text, int4, int4?, text?) text",
        "regexp_substr(text, text, int4, int4?, text?, int4?) text",
    ] {
        r.scalar(declaration, |_, _| Err(SqlError::unsupported("this overload")))
            .with(|builtin| builtin.refused = true);
    }
}
