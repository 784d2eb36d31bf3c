//! A subscription to another server's publications.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Acl, Oid, Privileges, Secured};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Subscription {
    pub oid: Oid,
    pub name: String,
    pub owner: Oid,
    /// Always `None`, as nothing can be granted on a subscription.
    #[serde(skip)]
    pub acl: Acl,
    pub comment: Option<String>,
    /// Drawn at random by each change that its workers must heed.
    pub revision: u64,
    /// The id of the cluster that made or enabled it. A volume that is restored from a backup has another.
    pub cluster: Option<u64>,
    pub connection: Secret,
    pub publications: Vec<String>,
    /// The name of its slot on the source. It cannot be enabled without one.
    pub slot: Option<String>,
    pub is_enabled: bool,
    pub disables_on_error: bool,
    /// Where the one transaction commits that is to be left out.
    pub skipped: Option<u64>,
    /// No transaction that commits here or later is applied, so that both sides can be compared.
    pub stop: Option<u64>,
    pub tables: BTreeMap<Oid, SubscribedTable>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SubscribedTable {
    /// Whether it was added with `copy_data`.
    pub wants_copy: bool,
}

/// How far a subscription has come in its source. That changes with every commit that it makes, so it
/// is no object of the catalog.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourcePosition {
    /// The identifier of the system whose position this is.
    pub system: String,
    /// The volume has all the transactions that commit before this, and none of the others.
    pub position: u64,
}

/// Tells the log that a subscription has read from any other with the same positions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SourceHistory {
    /// The stream's position when this was stored. It says nothing about another, which a release that
    /// keeps no history may have reached during an upgrade.
    pub position: u64,
    /// The oldest first. It is empty if they are not known.
    pub timelines: Vec<Timeline>,
    /// Those with which `landmark` was found.
    pub publications: Vec<String>,
    pub landmark: Landmark,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timeline {
    pub id: u32,
    pub start: u64,
}

/// The commit of the last transaction that the stream has brought, or its start if it has brought none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Landmark {
    pub position: u64,
    /// By the source's clock. `None` at the start.
    pub commit_time: Option<i64>,
}

/// Text that may hold a password, and that `Debug` therefore leaves out.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

impl Subscription {
    /// A restored copy must leave the slot alone, since the original may still need it.
    pub fn is_restored_in(&self, cluster: Option<u64>) -> bool {
        self.cluster.zip(cluster).is_some_and(|(then, now)| then != now)
    }
}

impl Secured for Subscription {
    fn owner(&self) -> Oid {
        self.owner
    }
    fn acl(&self) -> &Acl {
        &self.acl
    }
    fn all_privileges(&self) -> Privileges {
        Privileges::NONE
    }
    fn noun_and_name(&self) -> (&'static str, &str) {
        ("subscription", &self.name)
    }
}
