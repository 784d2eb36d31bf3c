//! `CREATE PUBLICATION`, `ALTER PUBLICATION` and `REPLICA IDENTITY`.

use std::collections::BTreeMap;

use ledgerline_catalog::{Actions, Oid, Privileges, Publication, Relation, ReplicaIdentity};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    AlterPublicationAction, AlterPublicationStmt, AlterTableCmd, CreatePublicationStmt, Node,
    PublicationObjSpec, PublicationObjSpecType,
};

use crate::Context;
use crate::ddl::access::{refuse_system_schema, table_mut, table_of};
use crate::ddl::syntax::{Name, each, options, refuse, required, text_option};
use crate::settings::table::{parse_bool, split_names};

pub(in crate::ddl) async fn create(
    cx: &mut Context,
    statement: &CreatePublicationStmt,
) -> Result<()> {
    cx.catalog.require(cx.path.role, &**cx.catalog.database(), Privileges::CREATE)?;
    if statement.for_all_tables && !cx.catalog.is_superuser(cx.path.role) {
        bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to create FOR ALL TABLES publication");
    }
    cx.look_up(|cx| check_new_name(cx, &statement.pubname))?;
    let mut publication = Publication {
        oid: cx.new_oids(1)?,
        name: statement.pubname.clone(),
        owner: cx.path.role,
        acl: None,
        comment: None,
        actions: Actions::ALL,
        all_tables: statement.for_all_tables,
        members: BTreeMap::new(),
    };
    set_options(&mut publication, &statement.options)?;
    for member in listed(cx, &statement.pubobjects)? {
        add(cx, &mut publication, member).await?;
    }
    cx.save(publication).await
}

pub(in crate::ddl) async fn alter(
    cx: &mut Context,
    statement: &AlterPublicationStmt,
) -> Result<()> {
    let name = &statement.pubname;
    let oid = cx.look_up(|cx| Ok(cx.catalog.find_publication(name)?.oid))?;
    let mut publication = draft(cx, oid)?;
    cx.require_owner(&publication)?;
    set_options(&mut publication, &statement.options)?;
    let members = listed(cx, &statement.pubobjects)?;
    if publication.all_tables && !members.is_empty() {
        bail!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "publication \"{name}\" is defined as FOR ALL TABLES"
        );
    }
    if statement.action() == AlterPublicationAction::ApSetObjects {
        publication.members.retain(|member, _| members.contains(member));
    }
    for member in members {
        let what = match cx.catalog.relation(member) {
            Some(table) => format!("relation \"{}\"", table.name),
            None => format!("schema \"{}\"", cx.catalog.schema_name(member)),
        };
        match (statement.action(), publication.members.contains_key(&member)) {
            (AlterPublicationAction::ApDropObjects, true) => {
                _ = publication.members.remove(&member)
            }
            (AlterPublicationAction::ApDropObjects, false) => {
                bail!(UNDEFINED_OBJECT, "{what} is not part of the publication")
            }
            (AlterPublicationAction::ApAddObjects, true) => {
                bail!(DUPLICATE_OBJECT, "{what} is already member of publication \"{name}\"")
            }
            (_, true) => {}
            (_, false) => add(cx, &mut publication, member).await?,
        }
    }
    cx.save(publication).await
}

pub(in crate::ddl) fn draft(cx: &Context, oid: Oid) -> Result<Publication> {
    Ok(Publication::clone(required(&cx.catalog.publication(oid))?))
}

pub(in crate::ddl) fn check_new_name(cx: &Context, name: &str) -> Result<()> {
    if cx.catalog.find_publication(name).is_ok() {
        bail!(DUPLICATE_OBJECT, "publication \"{name}\" already exists");
    }
    Ok(())
}

/// Takes a table or a schema that is being dropped out of the publications that list it.
pub(in crate::ddl) async fn forget_member(cx: &mut Context, member: Oid) -> Result<()> {
    let listing = cx.catalog.publications().filter(|it| it.members.contains_key(&member));
    for mut publication in listing.map(|it| Publication::clone(it)).collect::<Vec<_>>() {
        publication.members.remove(&member);
        cx.save(publication).await?;
    }
    Ok(())
}

fn set_options(publication: &mut Publication, list: &[Node]) -> Result<()> {
    for option in options(list)? {
        let text = text_option(option);
        match (option.defname.as_str(), text.as_deref()) {
            ("publish", Some(list)) => publication.actions = actions(list)?,
            ("publish", None) => bail!(SYNTAX_ERROR, "publish requires a parameter"),
            (name @ "publish_via_partition_root", text) => {
                match text.map_or(Some(true), parse_bool) {
                    Some(is_on) => refuse(is_on, name)?,
                    None => bail!(SYNTAX_ERROR, "{name} requires a Boolean value"),
                }
            }
            (name, _) => bail!(SYNTAX_ERROR, "unrecognized publication parameter: \"{name}\""),
        }
    }
    Ok(())
}

fn actions(list: &str) -> Result<Actions> {
    let invalid = || error!(SYNTAX_ERROR, "invalid list syntax for \"publish\" option");
    split_names(list).ok_or_else(invalid)?.iter().try_fold(Actions::default(), |all, name| {
        Ok(all.with(match name.as_str() {
            "insert" => Actions::INSERT,
            "update" => Actions::UPDATE,
            "delete" => Actions::DELETE,
            "truncate" => Actions::TRUNCATE,
            _ => bail!(SYNTAX_ERROR, "unrecognized \"publish\" value: \"{name}\""),
        }))
    })
}

/// Returns the tables and schemas that a statement names, each once.
fn listed(cx: &mut Context, objects: &[Node]) -> Result<Vec<Oid>> {
    let mut members = Vec::new();
    for object in each!(objects, PublicationObjSpec) {
        members.push(cx.look_up(|cx| find_member(cx, object))?);
    }
    members.sort_unstable();
    members.dedup();
    Ok(members)
}

fn find_member(cx: &Context, object: &PublicationObjSpec) -> Result<Oid> {
    match object.pubobjtype() {
        PublicationObjSpecType::PublicationobjTablesInSchema => {
            Ok(cx.find_schema(&object.name)?.oid)
        }
        PublicationObjSpecType::PublicationobjTablesInCurSchema => {
            (cx.path.schemas.first().copied()).ok_or_else(|| {
                error!(INVALID_SCHEMA_NAME, "no schema has been selected for CURRENT_SCHEMA")
            })
        }
        _ => {
            let table = required(&object.pubtable)?;
            refuse(table.where_clause.is_some(), "a publication's row filter")?;
            refuse(!table.columns.is_empty(), "a publication's column list")?;
            Ok(cx.find_relation(Name::of(cx, required(&table.relation)?)?)?.oid)
        }
    }
}

async fn add(cx: &mut Context, publication: &mut Publication, member: Oid) -> Result<()> {
    if let Some(schema) = cx.catalog.schema(member) {
        if !cx.catalog.is_superuser(cx.path.role) {
            bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to publish the tables in a schema");
        }
        refuse_system_schema(schema)?;
    } else {
        let table = cx.draft(member)?;
        cx.require_owner(&table)?;
        if !cx.catalog.is_publishable(&table) {
            let name = &table.name;
            return Err(error!(
                INVALID_PARAMETER_VALUE,
                "cannot add relation \"{name}\" to publication"
            )
            .with_detail("Only users' permanent tables can be published."));
        }
        cx.lock_object(member, LockMode::ShareUpdateExclusive).await?;
    }
    publication.members.insert(member, cx.new_oids(1)?);
    Ok(())
}

/// Runs `ALTER TABLE … REPLICA IDENTITY`.
pub(in crate::ddl) fn set_replica_identity(
    cx: &Context,
    table: &mut Relation,
    command: &AlterTableCmd,
) -> Result<()> {
    let Some(NodeEnum::ReplicaIdentityStmt(identity)) = &required(&command.def)?.node else {
        bail!(INTERNAL_ERROR, "REPLICA IDENTITY without an identity");
    };
    // A later change would find its row by a sum that the consumer has not been sent.
    refuse(
        cx.txn.has_unrecorded_increments(table_of(table)?.tree),
        "changing a replica identity after incrementing a commutative column in the same transaction",
    )?;
    table_mut(table)?.replica_identity = match identity.identity_type.as_str() {
        "d" => ReplicaIdentity::PrimaryKey,
        "n" => ReplicaIdentity::Nothing,
        "f" => ReplicaIdentity::Full,
        _ => ReplicaIdentity::Index(identity_index(table, &identity.name)?),
    };
    Ok(())
}

fn identity_index(table: &Relation, name: &str) -> Result<Oid> {
    let Some(index) = table.indexes().find(|index| index.name == name) else {
        bail!(UNDEFINED_OBJECT, "index \"{name}\" for table \"{}\" does not exist", table.name);
    };
    // A dump names a partitioned table's index before it attaches the partitions' to make it valid.
    let is_usable = index.valid || table.is_partitioned();
    let Some(columns) = index.candidate_key().filter(|_| is_usable) else {
        return Err(error!(WRONG_OBJECT_TYPE, "cannot use index \"{name}\" as replica identity")
            .with_detail("It must be unique and valid, and have no predicate or expression."));
    };
    if let Some(column) = columns.iter().map(|&id| &table.columns[id]).find(|it| !it.not_null) {
        bail!(
            WRONG_OBJECT_TYPE,
            "index \"{name}\" cannot be used as replica identity because column \"{}\" is nullable",
            column.name
        );
    }
    Ok(index.oid)
}
