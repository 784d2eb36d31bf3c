//! Reading the users' objects from a side's catalogs.
//!
//! The source is asked which catalogs it has. One that no list here names is searched for users' objects, such as casts
//! or event triggers, which Ledgerline cannot have. So a catalog of a later PostgreSQL is not passed over either.

use ledgerline_source::Connection;
use ledgerline_value::builtin::quote_literal;
use ledgerline_value::{SqlError, error};
use serde_json::{Map, Value};

use super::super::guard;
use super::super::sides::Side;
use super::Definitions;

/// `catalogs.sql`, `rights.sql`, or the modules for roles, settings and locales read these.
const COMPARED: &str = "pg_aggregate pg_attrdef pg_attribute pg_auth_members pg_authid pg_class pg_constraint pg_database
    pg_db_role_setting pg_default_acl pg_enum pg_extension pg_index pg_inherits pg_largeobject_metadata pg_namespace
    pg_partitioned_table pg_policy pg_proc pg_rewrite pg_sequence pg_trigger pg_type";

/// Their rows are parts of other catalogs' objects, or show in the objects that use them.
const IMPLIED: &str = "pg_amop pg_amproc pg_collation pg_depend pg_foreign_table pg_init_privs pg_largeobject pg_pltemplate
    pg_range pg_shdepend pg_ts_config_map pg_user_mapping";

/// These change no answer: comments, statistics, storage, rights to the server's settings, and replication.
const HARMLESS: &str = "pg_description pg_shdescription pg_statistic pg_statistic_ext pg_statistic_ext_data pg_tablespace
    pg_parameter_acl pg_shseclabel pg_publication pg_publication_namespace pg_publication_rel pg_replication_origin
    pg_subscription pg_subscription_rel";

/// `initdb` gives lower ids, and makes PL/pgSQL after its configurations and dictionaries.
const FIRST_USER_OID: u32 = 16_384;
const AFTER_INITDB: &str =
    "xmin::text::bigint > (SELECT xmin::text::bigint FROM pg_language WHERE lanname = 'plpgsql')";

pub async fn read(side: &mut Connection) -> Result<Definitions, SqlError> {
    let unreadable = |cause| error!(PROTOCOL_VIOLATION, "a catalog's row cannot be read: {cause}");
    let mut definitions = Definitions::default();
    for [name, properties, frames] in side.query(include_str!("catalogs.sql")).await? {
        let object = definitions.0.entry(name).or_default();
        let properties: Map<_, _> = serde_json::from_str(&properties).map_err(unreadable)?;
        for (name, value) in properties {
            match value {
                Value::Null | Value::Bool(false) => None,
                Value::String(text) => object.properties.insert(name, text),
                other => object.properties.insert(name, other.to_string()),
            };
        }
        if !frames.is_empty() {
            object.frames.append(&mut serde_json::from_str(&frames).map_err(unreadable)?);
        }
    }
    Ok(definitions)
}

/// Names the source's objects that [`read`] knows nothing of.
pub async fn uncompared(source: &mut Side) -> anyhow::Result<Vec<String>> {
    let catalogs = "SELECT relname, EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'oid')
        FROM pg_class c WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r'";
    let is_listed = |name: &str| {
        [COMPARED, IMPLIED, HARMLESS]
            .iter()
            .any(|list| list.split_whitespace().any(|it| it == name))
    };
    // No dump has the changes to built-in text search.
    let mut queries = vec![
        format!(
            "SELECT 'the change to text search configuration ' || mapcfg::regconfig FROM pg_ts_config_map
             WHERE mapcfg < {FIRST_USER_OID} AND {AFTER_INITDB}"
        ),
        format!(
            "SELECT 'the change to text search dictionary ' || dictname FROM pg_ts_dict
             WHERE oid < {FIRST_USER_OID} AND {AFTER_INITDB}"
        ),
    ];
    for [catalog, has_ids] in source.query(catalogs).await? {
        if is_listed(&catalog) {
            continue;
        }
        let literal = quote_literal(&catalog);
        queries.push(match &*has_ids {
            "t" => format!(
                "SELECT pg_describe_object(tableoid, oid, 0) FROM {catalog} x WHERE oid >= {FIRST_USER_OID}
                     AND NOT EXISTS (SELECT FROM pg_depend
                         WHERE classid = x.tableoid AND objid = x.oid AND deptype IN ('e', 'i'))"
            ),
            _ => format!("SELECT 'the rows of ' || {literal} FROM {catalog}"),
        });
    }
    let mut names = source.column(&queries.join(" UNION ")).await?;
    names.retain(|name| *name != format!("event trigger {}", guard::NAME));
    Ok(names)
}
