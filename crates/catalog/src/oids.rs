//! Giving out oids. There are 2³², so the counter goes round, and then passes over those in use.
//!
//! It learns what is in use from the newest committed catalog, just before it gets there. That misses
//! only what an open transaction drew a lap ago, and such a transaction may not commit. An old snapshot
//! may still have an object whose oid is free again, so it is not mixed with the catalog that reuses it.
//! A session may remember a role or a sequence for any length of time, so those record their lap.

use ledgerline_value::{Result, bail, error};

use crate::{Catalog, DatabaseId, FIRST_USER_OID, Object, Oid, Relation, altered_concurrently};

const LAP: u64 = 1 << 32;
/// Finding a run of free oids reads the whole catalog, so shorter runs are passed over. No object takes
/// this many at once.
const MIN_RUN: u64 = 64;
/// How far ahead one look at the catalog is trusted.
const MAX_RUN: u64 = LAP / 256;
/// A transaction commits only if the counter has moved less than this since its first draw. So the
/// counter is still most of a lap away from its oids when they reach the catalog.
const MAX_AGE: u64 = LAP / 4;

/// A place on the counter, which never comes again: the laps, and then an oid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

#[derive(Default)]
pub(crate) struct Counter {
    /// Beyond all that this node has given out, or has read a catalog with. Each commit of DDL stores it.
    next: Position,
    /// All from `next` up to here are free, and in one lap.
    free_until: Position,
    /// The database in which they are free. In the first lap they are free in all.
    free_in: DatabaseId,
}

impl Position {
    pub(crate) fn new(laps: u32, oid: Oid) -> Position {
        Position(u64::from(laps) * LAP + u64::from(oid))
    }

    pub fn laps(self) -> u32 {
        (self.0 / LAP) as u32
    }

    pub fn oid(self) -> Oid {
        (self.0 % LAP) as Oid
    }
}

impl Counter {
    pub fn position(&self) -> Position {
        self.next
    }

    pub fn advance_to(&mut self, stored: Position) {
        self.next = self.next.max(stored);
    }

    /// The first of `count` consecutive oids.
    pub fn take(&mut self, count: u32, newest: &Catalog) -> Result<Position> {
        assert!(u64::from(count) <= MIN_RUN);
        let is_known = self.next.laps() == 0 || self.free_in == newest.database;
        if !is_known || self.next.0 + u64::from(count) > self.free_until.0 {
            (self.next, self.free_until) = free_run(self.next, newest)?;
            self.free_in = newest.database;
        }
        let first = self.next;
        self.next.0 += u64::from(count);
        Ok(first)
    }

    /// Fails with 40001 if what was drawn at `first` may be given out again before it has committed.
    pub fn confirm_recent(&self, first: Position) -> Result<()> {
        if self.next.0 - first.0 > MAX_AGE {
            bail!(
                SERIALIZATION_FAILURE,
                "too many objects were created while this transaction was open"
            );
        }
        Ok(())
    }
}

/// The start and the end of the first run of free oids at or after `from`.
fn free_run(from: Position, catalog: &Catalog) -> Result<(Position, Position)> {
    // The highest oid is never given out, so that every run ends within its lap.
    let mut used = catalog.used_oids();
    used.push(Oid::MAX);
    used.sort_unstable();
    for (laps, mut start) in [(from.laps(), from.oid()), (from.laps() + 1, FIRST_USER_OID)] {
        for &end in &used[used.partition_point(|&oid| oid < start)..] {
            let length = u64::from(end.saturating_sub(start));
            if length >= MIN_RUN {
                let start = Position::new(laps, start);
                return Ok((start, Position(start.0 + length.min(MAX_RUN))));
            }
            start = end.saturating_add(1);
        }
    }
    Err(error!(PROGRAM_LIMIT_EXCEEDED, "the database has run out of object identifiers"))
}

/// Those of an object and of all its parts.
fn add_oids(object: &Object, oids: &mut Vec<Oid>) {
    oids.push(object.oid());
    match object {
        Object::Database(database) => oids.extend(database.default_grants.iter().map(|it| it.oid)),
        Object::Enum(ty) => oids.extend(ty.labels.iter().map(|it| it.oid).chain([ty.array_oid])),
        Object::Domain(it) => oids.extend(it.checks.iter().map(|it| it.oid).chain([it.oid + 1])),
        Object::Relation(relation) => {
            oids.extend(relation.oid + 1..relation.oid + Relation::OIDS);
            for trigger in relation.triggers() {
                oids.extend(trigger.constraint.iter().map(|it| it.oid).chain([trigger.oid]));
            }
            let Some(table) = relation.table() else { return };
            for index in table.all_indexes() {
                oids.extend(index.constraint.into_iter().chain([index.oid]));
            }
            oids.extend(table.checks.iter().map(|check| check.oid));
            oids.extend(table.foreign_keys.iter().map(|key| key.oid));
            oids.extend(relation.policies().iter().map(|policy| policy.oid));
            oids.extend(table.rules.iter().map(|rule| rule.oid));
        }
        Object::Publication(publication) => oids.extend(publication.members.values()),
        Object::Schema(_) | Object::Function(_) | Object::Role(_) | Object::Subscription(_) => {}
    }
}

impl Catalog {
    /// Those of its objects and of all their parts.
    pub fn used_oids(&self) -> Vec<Oid> {
        let mut used = Vec::new();
        self.objects().for_each(|object| add_oids(object, &mut used));
        used
    }

    /// Fails with 40001 if the oid of one of its objects may mean another in `newest`: the counter has
    /// passed it meanwhile, and the two differ.
    pub(crate) fn confirm_no_oid_reused(&self, newest: &Catalog) -> Result<()> {
        let (then, now) = (self.header.position(), newest.header.position());
        let was_passed =
            |oid: Oid| u64::from(oid.wrapping_sub(then.oid())) < now.0.saturating_sub(then.0);
        let is_suspect = |old: &Object| {
            old.oid() >= FIRST_USER_OID
                && was_passed(old.oid())
                && newest.object(old.oid()).is_some_and(|new| new != old)
        };
        if now.laps() > 0 && self.objects().any(is_suspect) {
            return Err(altered_concurrently());
        }
        Ok(())
    }
}
