//! The catalog of text search configurations, all of which are built in.

use ledgerline_value::text_search::Config;

use crate::system_object::{SystemRelation, row};

pub(super) fn relations() -> Vec<SystemRelation> {
    vec![SystemRelation::new(
        3602,
        "pg_ts_config",
        "oid oid, cfgname name, cfgnamespace oid=11, cfgowner oid=10, cfgparser oid=3722",
        |_| Config::all().map(|it| row![it.oid(), it.name()]).collect(),
    )]
}
