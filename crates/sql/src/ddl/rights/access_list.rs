//! What one `GRANT` or `REVOKE` does to the access lists of an object and of its columns.

use std::sync::Arc;

use ledgerline_catalog::{Catalog, Grant, Object, Oid, PUBLIC, Privileges, denied};
use ledgerline_value::{Result, bail, error};
use pg_query::protobuf::{DropBehavior, GrantStmt, ObjectType};

use super::grant::invalid_grant;
use crate::Context;
use crate::ddl::access::column_of;
use crate::ddl::syntax::{each, refuse, required, strings};
use crate::session::Severity;

pub(in crate::ddl) struct Change {
    is_grant: bool,
    grantees: Vec<Oid>,
    /// `None` for `ALL`.
    privileges: Option<Privileges>,
    /// The privileges that are given with lists of columns, for each name in those.
    on_columns: Vec<(String, Privileges)>,
    /// Whether a grant gives the option too, or a revocation takes only that.
    grant_option: bool,
    cascades: bool,
}

/// The access list of an object or of a column, with what it takes to change that.
struct List<'a> {
    grants: &'a mut Vec<Grant>,
    /// For a column, its relation's.
    on_relation: &'a [Grant],
    owner: Oid,
    /// How a warning names it.
    name: String,
}

impl Change {
    pub fn of(cx: &Context, statement: &GrantStmt) -> Result<Change> {
        if let Some(grantor) = &statement.grantor {
            refuse(cx.specified_role(grantor)? != cx.path.role, "GRANTED BY another role")?;
        }
        let (mut privileges, mut on_columns) = (None, Vec::new());
        for named in each!(statement.privileges, AccessPriv) {
            let all = named.priv_name.is_empty().then_some(Privileges::ALL_ON_COLUMN);
            let Some(privilege) = all.or(Privileges::from_keyword(&named.priv_name)) else {
                bail!(SYNTAX_ERROR, "unrecognized privilege type \"{}\"", named.priv_name);
            };
            let on_whole = privileges.get_or_insert(Privileges::NONE);
            if named.cols.is_empty() {
                *on_whole = on_whole.with(privilege);
            } else if statement.objtype() != ObjectType::ObjectTable {
                return Err(invalid_grant("column privileges are only valid for relations".into()));
            } else {
                require_possible(privilege, Privileges::ALL_ON_COLUMN, "column")?;
                let names = strings(&named.cols).into_iter();
                on_columns.extend(names.map(|name| (name.to_owned(), privilege)));
            }
        }
        let grantees = each!(statement.grantees, RoleSpec).map(|spec| cx.grantee(spec));
        let grantees: Vec<_> = grantees.collect::<Result<_>>()?;
        let GrantStmt { is_grant, grant_option, .. } = *statement;
        if is_grant && grant_option && grantees.contains(&PUBLIC) {
            return Err(invalid_grant("grant options can only be granted to roles".into()));
        }
        let cascades = statement.behavior() == DropBehavior::DropCascade;
        Ok(Change { is_grant, grantees, privileges, on_columns, grant_option, cascades })
    }

    /// Changes a list of default privileges, all of which are granted by the future owner.
    pub fn apply_to_defaults(&self, grants: &mut Vec<Grant>, possible: Privileges) -> Result<()> {
        if !self.on_columns.is_empty() {
            return Err(invalid_grant("default privileges cannot be set for columns".into()));
        }
        let privileges = self.privileges.unwrap_or(possible);
        require_possible(privileges, possible, "this kind of object")?;
        self.edit(grants, None, privileges);
        Ok(())
    }

    /// Returns the object with as much of the change as the current role may make.
    pub fn apply(&self, cx: &mut Context, old: &Object) -> Result<Object> {
        let secured = *required(&old.secured())?;
        let ((noun, name), owner) = (secured.noun_and_name(), secured.owner());
        let wanted = self.privileges.unwrap_or(secured.all_privileges());
        require_possible(wanted, secured.all_privileges(), noun)?;
        let (catalog, role) = (cx.catalog.clone(), cx.path.role);
        let require_any = |held| match held != Privileges::NONE || catalog.acts_as(role, owner) {
            true => Ok(()),
            false => Err(denied(secured)),
        };

        let (mut new, on_whole) = (old.clone(), secured.grants());
        if let Some((_, acl)) = new.owner_and_acl_mut().filter(|_| wanted != Privileges::NONE) {
            require_any(catalog.privileges(role, secured))?;
            let (mut grants, name) = (on_whole.clone(), format!("\"{name}\""));
            if self.change(
                cx,
                List { grants: &mut grants, on_relation: &[], owner, name },
                wanted,
            )? {
                *acl = Some(grants);
            }
        }
        if let Object::Relation(relation) = &mut new {
            let relation = Arc::make_mut(relation);
            // What is revoked on a relation is revoked on each of its columns too.
            let implied = |column: &ledgerline_catalog::Column| match self.is_grant
                || column.grants.is_empty()
            {
                true => Privileges::NONE,
                false => wanted.common(Privileges::ALL_ON_COLUMN),
            };
            let mut by_column: Vec<_> = relation.columns.iter().map(implied).collect();
            for (name, privileges) in &self.on_columns {
                refuse(relation.sequence().is_some(), "a privilege on a sequence's column")?;
                let id = column_of(relation, name)?;
                by_column[id] = by_column[id].with(*privileges);
            }
            for (id, wanted) in
                by_column.into_iter().enumerate().filter(|it| it.1 != Privileges::NONE)
            {
                require_any(catalog.column_privileges(role, relation, id))?;
                let column = &mut relation.columns[id];
                let name = format!("column \"{}\" of relation \"{name}\"", column.name);
                self.change(
                    cx,
                    List { grants: &mut column.grants, on_relation: &on_whole, owner, name },
                    wanted,
                )?;
            }
        }
        if !self.is_grant && revoke_dependents(&catalog, old, &mut new) && !self.cascades {
            let error = error!(DEPENDENT_OBJECTS_STILL_EXIST, "dependent privileges exist");
            return Err(error.with_hint("Use CASCADE to revoke them too."));
        }
        Ok(new)
    }

    /// Changes one list, and warns of what the current role may not. Returns false if that is everything.
    fn change(&self, cx: &mut Context, list: List<'_>, wanted: Privileges) -> Result<bool> {
        let List { grants, on_relation, owner, name } = list;
        let all = [on_relation, grants].concat();
        let (grantor, allowed) = cx.catalog.best_grantor(cx.path.role, owner, &all, wanted);
        // `ALL` asks only for what the role may pass on.
        if allowed == Privileges::NONE || allowed != wanted && self.privileges.is_some() {
            warn_of_rest(cx, &name, self.is_grant, allowed);
        }
        if let Some(grantor) = grantor.filter(|_| self.is_grant && self.grant_option) {
            for &grantee in &self.grantees {
                let others: Vec<_> =
                    all.iter().filter(|it| it.grantee != grantee).copied().collect();
                let others = cx.catalog.founded_grants(owner, &[], &others);
                if cx.catalog.grant_options(grantor, owner, &others, allowed) != allowed {
                    let message = "grant options cannot be granted back to your own grantor";
                    return Err(invalid_grant(message.into()));
                }
            }
        }
        self.edit(grants, grantor, allowed);
        Ok(allowed != Privileges::NONE)
    }

    fn edit(&self, grants: &mut Vec<Grant>, grantor: Option<Oid>, privileges: Privileges) {
        let options = if self.grant_option { privileges } else { Privileges::NONE };
        for &grantee in &self.grantees {
            if self.is_grant {
                Grant { grantee, privileges, options, grantor }.add_to(grants);
            } else if let Some(grant) =
                grants.iter_mut().find(|it| (it.grantee, it.grantor) == (grantee, grantor))
            {
                grant.options = grant.options.without(privileges);
                if !self.grant_option {
                    grant.privileges = grant.privileges.without(privileges);
                }
            }
        }
        grants.retain(|grant| grant.privileges != Privileges::NONE);
    }
}

/// Takes from `new` the grants that rested on options which only `old` has. Returns true if there were any.
pub(in crate::ddl) fn revoke_dependents(catalog: &Catalog, old: &Object, new: &mut Object) -> bool {
    let with_options = |object: &Object| -> Vec<Grant> {
        let grants = object.stored_grants().filter(|it| it.options != Privileges::NONE);
        grants.map(|it| it.limited_to(it.options)).collect()
    };
    if with_options(old) == with_options(new) {
        return false;
    }
    let before = new.clone();
    let Some((&mut owner, acl)) = new.owner_and_acl_mut() else { return false };
    *acl = acl.as_ref().map(|grants| catalog.founded_grants(owner, &[], grants));
    let on_relation = acl.clone().unwrap_or_default();
    for grants in new.column_grants_mut() {
        *grants = catalog.founded_grants(owner, &on_relation, grants);
    }
    *new != before
}

/// Warns that a statement could do no more than what is `allowed`.
pub(in crate::ddl) fn warn_of_rest(
    cx: &mut Context,
    name: &str,
    is_grant: bool,
    allowed: Privileges,
) {
    let amount = if allowed == Privileges::NONE { "no" } else { "not all" };
    let warning = match is_grant {
        true => error!(PRIVILEGE_NOT_GRANTED, "{amount} privileges were granted for {name}"),
        false => error!(PRIVILEGE_NOT_REVOKED, "{amount} privileges could be revoked for {name}"),
    };
    cx.session.notice(Severity::Warning, warning);
}

fn require_possible(privileges: Privileges, possible: Privileges, noun: &str) -> Result<()> {
    match privileges.without(possible).keywords().next() {
        Some(keyword) => Err(invalid_grant(format!("invalid privilege type {keyword} for {noun}"))),
        None => Ok(()),
    }
}
