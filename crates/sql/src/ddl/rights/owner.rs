//! `ALTER … OWNER TO`, `REASSIGN OWNED` and `DROP OWNED`.

use ledgerline_catalog::predefined::is_predefined;
use ledgerline_catalog::{Acl, BOOTSTRAP_SUPERUSER, Catalog, Grant, Object, Oid, Privileges};
use ledgerline_engine::LockMode;
use ledgerline_value::{Result, bail};
use pg_query::protobuf::{AlterOwnerStmt, DropBehavior, DropOwnedStmt, Node, ReassignOwnedStmt};

use super::grant;
use crate::Context;
use crate::ddl::dependency::Item;
use crate::ddl::syntax::{each, refuse, required};
use crate::ddl::{database, drop, target};

pub(in crate::ddl) async fn alter(cx: &mut Context, statement: &AlterOwnerStmt) -> Result<()> {
    let item =
        cx.look_up(|cx| target::find(cx, statement.object_type(), required(&statement.object)?))?;
    target::claim(cx, item, LockMode::AccessExclusive).await?;
    change(cx, item, cx.specified_role(required(&statement.newowner)?)?).await
}

/// Gives away an item that the current role owns.
pub(in crate::ddl) async fn change(cx: &mut Context, item: Item, role: Oid) -> Result<()> {
    let catalog = cx.catalog.clone();
    let object = object_of(&catalog, item)?;
    if object.secured().is_some_and(|object| object.owner() == role) {
        return Ok(());
    }
    if !catalog.is_member_of(cx.path.role, role) {
        bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{}\"", catalog.role_name(role));
    }
    require_right_to_hold(cx, &object, role)?;
    require_right_to_create(cx, item)?;
    if let Object::Relation(relation) = &object {
        let owned = relation.sequence().is_some_and(|sequence| sequence.owned_by.is_some());
        refuse(owned, "changing the owner of a sequence that is linked to a table")?;
        for sequence in catalog.sequences_of(relation.oid) {
            set_owner(cx, Object::Relation(sequence.clone()), role).await?;
        }
    }
    set_owner(cx, object, role).await
}

/// Requires that the new owner may create objects in the object's schema, unless a superuser acts.
/// Otherwise a change of owner could give a role an object in a schema where it may have none.
fn require_right_to_hold(cx: &Context, object: &Object, new_owner: Oid) -> Result<()> {
    match object.schema().and_then(|schema| cx.catalog.schema(schema)) {
        Some(schema) if !cx.catalog.is_superuser(cx.path.role) => {
            cx.catalog.require(new_owner, &**schema, Privileges::CREATE)
        }
        _ => Ok(()),
    }
}

/// Giving away a schema or a database takes the same right as creating one for its new owner.
fn require_right_to_create(cx: &Context, item: Item) -> Result<()> {
    match item {
        Item::Schema(_) => {
            cx.catalog.require(cx.path.role, &**cx.catalog.database(), Privileges::CREATE)
        }
        Item::Database(_) => database::require_right_to_create(cx, "change owner of"),
        _ => Ok(()),
    }
}

pub(in crate::ddl) fn object_of(catalog: &Catalog, item: Item) -> Result<Object> {
    let oid = match item {
        Item::Database(id) => id.0,
        Item::Schema(oid)
        | Item::Enum(oid)
        | Item::Domain(oid)
        | Item::Function(oid)
        | Item::Relation(oid)
        | Item::Publication(oid)
        | Item::Subscription(oid) => oid,
        _ => bail!(WRONG_OBJECT_TYPE, "an index has no owner or privileges of its own"),
    };
    Ok(Object::clone(required(&catalog.object(oid))?))
}

pub(in crate::ddl) fn item_of(object: &Object) -> Item {
    match object {
        Object::Database(database) => Item::Database(database.id),
        Object::Schema(schema) => Item::Schema(schema.oid),
        Object::Relation(relation) => Item::Relation(relation.oid),
        Object::Function(function) => Item::Function(function.oid),
        Object::Enum(ty) => Item::Enum(ty.oid),
        Object::Domain(domain) => Item::Domain(domain.oid),
        Object::Publication(publication) => Item::Publication(publication.oid),
        Object::Subscription(subscription) => Item::Subscription(subscription.oid),
        Object::Role(role) => Item::Role(role.oid),
    }
}

async fn set_owner(cx: &mut Context, mut object: Object, role: Oid) -> Result<()> {
    if matches!(object, Object::Subscription(_)) && !cx.catalog.is_superuser(role) {
        bail!(INSUFFICIENT_PRIVILEGE, "the owner of a subscription must be a superuser");
    }
    if let Some((owner, acl)) = object.owner_and_acl_mut() {
        let former = *owner;
        give(owner, acl, role);
        for grants in object.column_grants_mut() {
            replace_owner(grants, former, role);
        }
    }
    cx.save(object).await
}

/// Makes `role` the owner. The new owner takes the old one's place in the access list too.
pub(in crate::ddl) fn give(owner: &mut Oid, acl: &mut Acl, role: Oid) {
    if let Some(grants) = acl {
        replace_owner(grants, *owner, role);
    }
    *owner = role;
}

fn replace_owner(grants: &mut Vec<Grant>, old: Oid, new: Oid) {
    for grant in std::mem::take(grants) {
        let grantee = if grant.grantee == old { new } else { grant.grantee };
        Grant { grantee, grantor: grant.grantor.filter(|it| *it != new), ..grant }.add_to(grants);
    }
}

/// Returns the listed roles, which the current role must be able to act as.
fn controlled_roles(cx: &Context, list: &[Node]) -> Result<Vec<Oid>> {
    let role = |spec| match cx.specified_role(spec)? {
        role if !cx.catalog.acts_as(cx.path.role, role) => {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to reassign or drop objects")
        }
        role if role == BOOTSTRAP_SUPERUSER || is_predefined(role) => bail!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "the objects of role {} are required by the database system",
            cx.catalog.role_name(role)
        ),
        role => Ok(role),
    };
    each!(list, RoleSpec).map(role).collect()
}

fn owned_by(cx: &mut Context, roles: &[Oid]) -> Result<Vec<Object>> {
    let owned = |object: &&Object| object.secured().is_some_and(|o| roles.contains(&o.owner()));
    cx.look_up_objects(|cx| Ok(cx.catalog.objects().filter(owned).cloned().collect()))
}

pub(in crate::ddl) async fn reassign(
    cx: &mut Context,
    statement: &ReassignOwnedStmt,
) -> Result<()> {
    let role = cx.specified_role(required(&statement.newrole)?)?;
    if !cx.catalog.acts_as(cx.path.role, role) {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied to reassign objects");
    }
    let roles = controlled_roles(cx, &statement.roles)?;
    for object in owned_by(cx, &roles)? {
        require_right_to_create(cx, item_of(&object))?;
        if !matches!(object, Object::Relation(_)) {
            require_right_to_hold(cx, &object, role)?;
        }
        set_owner(cx, object, role).await?;
    }
    Ok(())
}

pub(in crate::ddl) async fn drop_owned(cx: &mut Context, statement: &DropOwnedStmt) -> Result<()> {
    let roles = controlled_roles(cx, &statement.roles)?;
    let mut items: Vec<Item> = owned_by(cx, &roles)?.iter().map(item_of).collect();
    items.retain(|item| !matches!(item, Item::Database(_)));
    drop::items(cx, items, statement.behavior() == DropBehavior::DropCascade).await?;
    super::policy::forget_roles(cx, &roles).await?;
    grant::revoke_everything(cx, &roles).await
}
