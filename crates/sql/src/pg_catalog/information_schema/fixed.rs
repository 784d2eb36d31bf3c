//! The views that no DDL changes: of the system itself, and of things that cannot be created here.

use ledgerline_catalog::{Collation, Oid, PG_CATALOG};

use super::{name, view};
use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

#[rustfmt::skip]
const ABSENT: &[(Oid, &str, &str)] = &[
    (13503, "column_options", "table_*, column_name name, option_name name, option_value varchar"),
    (13511, "foreign_data_wrapper_options", "foreign_data_wrapper_catalog name, \
        foreign_data_wrapper_name name, option_name name, option_value varchar"),
    (13515, "foreign_data_wrappers", "foreign_data_wrapper_catalog name, \
        foreign_data_wrapper_name name, authorization_identifier name, library_name varchar, \
        foreign_data_wrapper_language varchar"),
    (13524, "foreign_server_options", "foreign_server_catalog name, foreign_server_name name, \
        option_name name, option_value varchar"),
    (13528, "foreign_servers", "foreign_server_catalog name, foreign_server_name name, \
        foreign_data_wrapper_catalog name, foreign_data_wrapper_name name, \
        foreign_server_type varchar, foreign_server_version varchar, \
        authorization_identifier name"),
    (13537, "foreign_table_options", "foreign_table_*, option_name name, option_value varchar"),
    (13541, "foreign_tables", "foreign_table_*, foreign_server_catalog name, \
        foreign_server_name name"),
    (13550, "user_mapping_options", "authorization_identifier name, foreign_server_catalog name, \
        foreign_server_name name, option_name name, option_value varchar"),
    (13555, "user_mappings", "authorization_identifier name, foreign_server_catalog name, \
        foreign_server_name name"),
];

pub(super) fn relations() -> Vec<SystemRelation> {
    let transforms = "udt_*, specific_*, group_name name, transform_type varchar";
    let others = [
        view(13430, "transforms", transforms, |_| Vec::new()).for_superusers(),
        view(13227, "information_schema_catalog_name", "catalog_name name", |cx| {
            vec![row![&*cx.catalog.database().name]]
        }),
        view(
            13250,
            "character_sets",
            "character_set_catalog name=null, character_set_schema name=null, \
             character_set_name name=UTF8, character_repertoire name=UCS, form_of_use name=UTF8, \
             default_collate_*",
            |cx| vec![name(cx, PG_CATALOG, Collation::C.name())],
        ),
        view(13265, "collations", "collation_*, pad_attribute varchar=NO PAD", collations),
        view(
            13270,
            "collation_character_set_applicability",
            "collation_*, character_set_catalog name=null, character_set_schema name=null, \
             character_set_name name=UTF8",
            collations,
        ),
    ];
    let absent =
        ABSENT.iter().map(|&(oid, name, columns)| view(oid, name, columns, |_| Vec::new()));
    absent.chain(others).collect()
}

fn collations(cx: &Context) -> Vec<Row> {
    let all = [Collation::Default, Collation::C, Collation::Posix];
    all.map(|collation| name(cx, PG_CATALOG, collation.name())).into()
}
