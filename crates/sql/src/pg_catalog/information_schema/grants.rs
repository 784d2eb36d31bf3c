//! The views of roles, and of who has been granted what.

use ledgerline_catalog::{
    BOOTSTRAP_SUPERUSER, Collation, DATABASE_OWNER, Grant, Oid, PG_CATALOG, PUBLIC, Privileges,
    Secured,
};
use ledgerline_value::interrupt::checkpoint;

use super::routines::{all_routines, both_names};
use super::{ON_COLUMNS, is_table_or_view, name, table_name, view, yes};
use crate::Context;
use crate::system_object::relation::Row;
use crate::system_object::{SystemRelation, row};

/// Each kind of grant has two views, which differ in this.
#[derive(Clone, Copy, PartialEq)]
enum Shown {
    /// The grants by or to a role whose privileges the current one has.
    OfRoles,
    /// Those, and the grants to `PUBLIC`.
    WithPublic,
}

pub(super) fn relations() -> Vec<SystemRelation> {
    use Shown::{OfRoles, WithPublic};
    let columns = |object: &str| {
        format!(
            "grantor name, grantee name, {object}, privilege_type varchar, is_grantable varchar"
        )
    };
    let table = columns("table_*") + ", with_hierarchy varchar";
    let column = columns("table_*, column_name name");
    let routine = columns("specific_*, routine_*");
    let (ty, usage) = (columns("udt_*"), columns("object_*, object_type varchar"));
    let membership = "grantee name, role_name name, is_grantable varchar";
    vec![
        view(13416, "table_privileges", &table, |cx| on_tables(cx, WithPublic)),
        view(13421, "role_table_grants", &table, |cx| on_tables(cx, OfRoles)),
        view(13285, "column_privileges", &column, |cx| on_columns(cx, WithPublic)),
        view(13344, "role_column_grants", &column, |cx| on_columns(cx, OfRoles)),
        view(13353, "routine_privileges", &routine, |cx| on_routines(cx, WithPublic)),
        view(13358, "role_routine_grants", &routine, |cx| on_routines(cx, OfRoles)),
        view(13445, "udt_privileges", &ty, |cx| on_row_types(cx, WithPublic)),
        view(13450, "role_udt_grants", &ty, |cx| on_row_types(cx, OfRoles)),
        view(13454, "usage_privileges", &usage, |cx| of_usage(cx, WithPublic)),
        view(13459, "role_usage_grants", &usage, |cx| of_usage(cx, OfRoles)),
        view(13236, "applicable_roles", membership, |cx| memberships(cx, false)),
        view(13241, "administrable_role_authorizations", membership, |cx| memberships(cx, true)),
        view(13325, "enabled_roles", "role_name name", |cx| {
            let enabled = cx.catalog.roles().filter(|role| is_enabled(cx, role.oid));
            enabled.map(|role| row![&*role.name]).collect()
        }),
    ]
}

fn is_enabled(cx: &Context, role: Oid) -> bool {
    cx.catalog.acts_as(cx.path.role, role)
}

fn memberships(cx: &Context, only_with_admin: bool) -> Vec<Row> {
    let catalog = &cx.catalog;
    let granted = catalog
        .roles()
        .flat_map(|role| role.member_of.iter().map(|it| (role.oid, it.role, it.admin)));
    let all = granted.chain([(catalog.database().owner, DATABASE_OWNER, false)]);
    all.filter(|&(member, _, admin)| is_enabled(cx, member) && (admin || !only_with_admin))
        .map(|(member, role, admin)| {
            row![catalog.role_name(member), catalog.role_name(role), yes(admin)]
        })
        .collect()
}

/// The rows of one view, as they are gathered.
struct Listing<'a> {
    cx: &'a Context,
    shown: Shown,
    rows: Vec<Row>,
}

impl<'a> Listing<'a> {
    fn new(cx: &'a Context, shown: Shown) -> Self {
        Listing { cx, shown, rows: Vec::new() }
    }

    /// Adds a row for each privilege, if the current role may see the grant.
    fn add(
        &mut self,
        object: &Row,
        owner: Oid,
        grant: Grant,
        spell: fn(&'static str) -> &'static str,
    ) {
        checkpoint();
        let Listing { cx, shown, rows } = self;
        let (grantee, is_shown, is_owner) = match grant.grantee {
            PUBLIC => ("PUBLIC", *shown == Shown::WithPublic, false),
            role => {
                (cx.catalog.role_name(role), is_enabled(cx, role), cx.catalog.acts_as(role, owner))
            }
        };
        let grantor = grant.grantor.unwrap_or(owner);
        if is_shown || is_enabled(cx, grantor) {
            let parties = row![cx.catalog.role_name(grantor), grantee];
            rows.extend(grant.privileges.keywords().map(|keyword| {
                let is_grantable = is_owner || grant.options.keywords().any(|it| it == keyword);
                [parties.clone(), object.clone(), row![spell(keyword), yes(is_grantable)]].concat()
            }));
        }
    }

    /// Adds those of the object's grants that are among `privileges`.
    fn add_all(&mut self, names: &Row, object: &dyn Secured, privileges: Privileges) {
        for grant in object.grants() {
            let grant = grant.limited_to(privileges);
            self.add(names, object.owner(), grant, |keyword| keyword);
        }
    }
}

fn on_tables(cx: &Context, shown: Shown) -> Vec<Row> {
    let mut listing = Listing::new(cx, shown);
    for table in cx.catalog.relations().filter(|it| is_table_or_view(it)) {
        listing.add_all(&table_name(cx, table), &**table, Privileges::ALL_ON_TABLE);
    }
    for row in &mut listing.rows {
        let with_hierarchy = row[row.len() - 2].as_str() == Some("SELECT");
        row.push(yes(with_hierarchy).into());
    }
    listing.rows
}

/// Each column has its table's grants as well as its own.
fn on_columns(cx: &Context, shown: Shown) -> Vec<Row> {
    let mut listing = Listing::new(cx, shown);
    for table in cx.catalog.relations().filter(|it| is_table_or_view(it)) {
        for (_, column) in table.live_columns() {
            let names = [table_name(cx, table), row![&*column.name]].concat();
            let mut grants = column.grants.clone();
            for grant in table.grants() {
                grant.limited_to(ON_COLUMNS).add_to(&mut grants);
            }
            for grant in grants {
                listing.add(&names, table.owner, grant, |keyword| keyword);
            }
        }
    }
    listing.rows
}

fn on_routines(cx: &Context, shown: Shown) -> Vec<Row> {
    let mut listing = Listing::new(cx, shown);
    for (routine, _) in all_routines(cx) {
        listing.add_all(&both_names(cx, routine), routine, Privileges::EXECUTE);
    }
    listing.rows
}

fn usage(grantee: Oid) -> Grant {
    Grant::new(grantee, Privileges::USAGE)
}

/// Grants on types are refused, so each row type has the default ones.
fn on_row_types(cx: &Context, shown: Shown) -> Vec<Row> {
    let mut listing = Listing::new(cx, shown);
    for ty in cx.catalog.user_relations().filter(|relation| relation.sequence().is_none()) {
        for grantee in [PUBLIC, ty.owner] {
            listing.add(&table_name(cx, ty), ty.owner, usage(grantee), |_| "TYPE USAGE");
        }
    }
    listing.rows
}

fn of_usage(cx: &Context, shown: Shown) -> Vec<Row> {
    let mut listing = Listing::new(cx, shown);
    for collation in [Collation::Default, Collation::C, Collation::Posix] {
        let names = [name(cx, PG_CATALOG, collation.name()), row!["COLLATION"]].concat();
        listing.add(&names, BOOTSTRAP_SUPERUSER, usage(PUBLIC), |keyword| keyword);
    }
    // PostgreSQL leaves out a sequence until its first GRANT or REVOKE.
    for it in cx.catalog.user_relations().filter(|it| it.sequence().is_some() && it.acl.is_some()) {
        listing.add_all(&[table_name(cx, it), row!["SEQUENCE"]].concat(), &**it, Privileges::USAGE);
    }
    listing.rows
}
