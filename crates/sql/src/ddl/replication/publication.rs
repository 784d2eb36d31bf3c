//! `CREATE PUBLICATION`, `ALTER PUBLICATION` and `REPLICA IDENTITY`.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_catalog::{
    Actions, ColumnId, Oid, Privileges, Publication, Relation, ReplicaIdentity,
};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, bail, error};
use pg_query::NodeEnum;
use pg_query::protobuf::{
    AlterPublicationAction, AlterPublicationStmt, AlterTableCmd, CreatePublicationStmt, Node,
    PublicationObjSpec, PublicationObjSpecType,
};

use crate::Context;
use crate::ddl::access::{column_of, refuse_system_schema, table_mut, table_of};
use crate::ddl::syntax::{Name, each, options, refuse, required, strings, text_option};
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
        is_via_root: false,
        column_lists: BTreeMap::new(),
    };
    set_options(&mut publication, &statement.options)?;
    let members = listed(cx, &statement.pubobjects)?;
    check_column_lists(cx, &publication, &members)?;
    for (member, columns) in members {
        add(cx, &mut publication, member, &columns).await?;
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
        publication.members.retain(|member, _| members.contains_key(member));
        publication.column_lists.clear();
    } else if statement.action() == AlterPublicationAction::ApDropObjects
        && members.values().any(|columns| !columns.is_empty())
    {
        bail!(SYNTAX_ERROR, "column list must not be specified in ALTER PUBLICATION ... DROP");
    }
    if statement.action() != AlterPublicationAction::ApDropObjects {
        check_column_lists(cx, &publication, &members)?;
    }
    for (member, columns) in members {
        let what = match cx.catalog.relation(member) {
            Some(table) => format!("relation \"{}\"", table.name),
            None => format!("schema \"{}\"", cx.catalog.schema_name(member)),
        };
        match (statement.action(), publication.members.contains_key(&member)) {
            (AlterPublicationAction::ApDropObjects, true) => publication.remove(member),
            (AlterPublicationAction::ApDropObjects, false) => {
                bail!(UNDEFINED_OBJECT, "{what} is not part of the publication")
            }
            (AlterPublicationAction::ApAddObjects, true) => {
                bail!(DUPLICATE_OBJECT, "{what} is already member of publication \"{name}\"")
            }
            (_, true) if columns.is_empty() => {}
            _ => add(cx, &mut publication, member, &columns).await?,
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
        publication.remove(member);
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
                    Some(is_on) => publication.is_via_root = is_on,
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

/// Returns the tables and schemas that a statement names, each with its column list, which may be empty.
fn listed<'a>(cx: &mut Context, objects: &'a [Node]) -> Result<BTreeMap<Oid, Vec<&'a str>>> {
    let mut members = BTreeMap::new();
    for object in each!(objects, PublicationObjSpec) {
        let member = cx.look_up(|cx| find_member(cx, object))?;
        let columns = object.pubtable.as_ref().map(|it| strings(&it.columns)).unwrap_or_default();
        let has_list = !columns.is_empty();
        if members
            .insert(member, columns)
            .is_some_and(|earlier: Vec<_>| has_list || !earlier.is_empty())
        {
            let name = cx.draft(member)?.name;
            bail!(DUPLICATE_OBJECT, "conflicting or redundant column lists for table \"{name}\"");
        }
    }
    Ok(members)
}

fn column_ids(table: &Relation, names: &[&str]) -> Result<Vec<ColumnId>> {
    let mut ids = BTreeSet::new();
    for name in names {
        let id = column_of(table, name)?;
        if table.columns[id].generated {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "cannot use generated column \"{name}\" in publication column list"
            );
        } else if !ids.insert(id) {
            bail!(DUPLICATE_OBJECT, "duplicate column \"{name}\" in publication column list");
        }
    }
    Ok(ids.into_iter().collect())
}

/// Refuses a list that would not keep the other columns out of the stream.
fn check_column_lists(
    cx: &Context,
    publication: &Publication,
    added: &BTreeMap<Oid, Vec<&str>>,
) -> Result<()> {
    let mut members = publication.members.keys().chain(added.keys());
    let has_schema = members.any(|&oid| cx.catalog.schema(oid).is_some());
    let with_new_lists =
        added.iter().filter(|(_, columns)| !columns.is_empty()).map(|(oid, _)| oid);
    for table in publication
        .column_lists
        .keys()
        .chain(with_new_lists)
        .filter_map(|&oid| cx.catalog.relation(oid))
    {
        let cause = if has_schema {
            "Column lists cannot be specified in publications containing FOR TABLES IN SCHEMA elements."
        } else if table.is_partitioned() && !publication.is_via_root {
            "Column lists cannot be specified for partitioned tables when publish_via_partition_root is false."
        } else {
            continue;
        };
        let (table, name) = (&table.name, &publication.name);
        let error = error!(
            INVALID_PARAMETER_VALUE,
            "cannot use column list for relation \"{table}\" in publication \"{name}\""
        );
        return Err(error.with_detail(cause));
    }
    Ok(())
}

/// Fails if a column that is being dropped is in a publication's list.
pub(in crate::ddl) fn require_unlisted(cx: &Context, table: &Relation, id: ColumnId) -> Result<()> {
    let lists =
        |it: &Publication| it.column_lists.get(&table.oid).is_some_and(|ids| ids.contains(&id));
    let Some(publication) = cx.catalog.publications().find(|it| lists(it)) else { return Ok(()) };
    let (column, table, name) = (&table.columns[id].name, &table.name, &publication.name);
    Err(error!(
        DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot drop column {column} of table {table} because publication {name} lists it"
    )
    .with_hint("Change the list first, with ALTER PUBLICATION ... SET TABLE."))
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
            Ok(cx.find_relation(Name::of(cx, required(&table.relation)?)?)?.oid)
        }
    }
}

async fn add(
    cx: &mut Context,
    publication: &mut Publication,
    member: Oid,
    columns: &[&str],
) -> Result<()> {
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
        if !columns.is_empty() {
            publication.column_lists.insert(member, column_ids(&cx.draft(member)?, columns)?);
        }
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
