//! Comparing all that the source's catalogs and settings hold with what Ledgerline's do.
//!
//! No stream carries DDL, so either side may have changed since the schema was copied. A rule that only the source has
//! would be missing after the move, and a `DELETE` that it ignored would then empty a ledger.
//!
//! So everything is compared, but for named lists of what cannot change an answer: of columns in `catalogs.sql`, of
//! catalogs in `catalogs.rs`, and of settings in `settings.rs`. Whatever differs is refused by its name. Ledgerline may
//! have further objects of its own, unless the source had them too.

mod catalogs;
mod rights;
mod spelling;

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_source::Connection;
use ledgerline_value::SqlError;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use self::spelling::Frame;
use super::record::Record;
use super::{Import, locale, roles, schema, settings};

const FLAG: &str = "--accept-difference";
/// So much of a property's value is shown.
const SHOWN_LETTERS: usize = 100;

/// One side's objects by their names, such as `column fee of public.rides`.
#[derive(Default, PartialEq)]
pub struct Definitions(BTreeMap<String, Object>);

#[derive(Default, PartialEq)]
struct Object {
    /// Those that are null or false are left out, so that a version which lacks the property agrees.
    properties: BTreeMap<String, String>,
    /// The properties that the two sides may spell differently.
    frames: BTreeMap<String, Option<Frame>>,
}

/// Every object that both sides have had during the import. Each has digests of the pairs of spellings that are
/// known to mean the same.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Shared(BTreeMap<String, BTreeSet<String>>);

impl Shared {
    pub fn extend(&mut self, other: &Shared) {
        for (object, spellings) in &other.0 {
            self.0.entry(object.clone()).or_default().extend(spellings.iter().cloned());
        }
    }

    /// Release 0.3.0 noted a routine without its arguments.
    fn has(&self, object: &str) -> bool {
        let routine = object.split_once('(').filter(|_| object.starts_with("routine "));
        self.0.contains_key(object) || routine.is_some_and(|(name, _)| self.0.contains_key(name))
    }
}

/// A property in which an object of both sides differs.
struct Mismatch<'a> {
    property: &'a str,
    theirs: Option<&'a String>,
    ours: Option<&'a String>,
}

impl Mismatch<'_> {
    fn digest(&self) -> String {
        let Mismatch { property, theirs, ours } = self;
        format!("{:016x}", xxh3_64(format!("{property} {theirs:?} {ours:?}").as_bytes()))
    }

    fn describe(&self) -> String {
        let shown = |it: &String| {
            let line = it.split_whitespace().collect::<Vec<_>>().join(" ");
            format!("{line:.SHOWN_LETTERS$}")
        };
        let property = self.property;
        match (self.theirs.map(shown), self.ours.map(shown)) {
            (Some(theirs), Some(ours)) => {
                format!("only the source has {property} = {theirs}, and Ledgerline has {ours}")
            }
            (Some(theirs), None) => format!("only the source has {property} = {theirs}"),
            (None, ours) => {
                format!("only Ledgerline has {property} = {}", ours.unwrap_or_default())
            }
        }
    }
}

impl Object {
    fn mismatches<'a>(&'a self, ours: &'a Object) -> impl Iterator<Item = Mismatch<'a>> {
        let names: BTreeSet<_> = self.properties.keys().chain(ours.properties.keys()).collect();
        let pairs = names.into_iter().map(|property| Mismatch {
            property,
            theirs: self.properties.get(property),
            ours: ours.properties.get(property),
        });
        pairs.filter(|it| it.theirs != it.ours)
    }
}

impl Definitions {
    pub async fn of_source(import: &mut Import) -> anyhow::Result<Definitions> {
        let mut theirs = import.source.retry(catalogs::read).await?;
        for object in theirs.0.values_mut() {
            let collation = object.properties.get("collation");
            if collation.is_some_and(|name| locale::is_dropped(name, &import.accepted_locales)) {
                object.properties.retain(|name, _| !name.starts_with("collation"));
            }
        }
        for name in catalogs::uncompared(&mut import.source).await? {
            theirs.0.insert(name, Object::default());
        }
        theirs.add_settings(settings::of_source(import).await?);
        Ok(theirs)
    }

    pub async fn of_ledgerline(target: &mut Connection) -> Result<Definitions, SqlError> {
        let mut ours = catalogs::read(target).await?;
        ours.add_settings(settings::of_ledgerline(target).await?);
        Ok(ours)
    }

    fn add_settings(&mut self, settings: settings::Values) {
        for (name, value) in settings {
            let properties = [("value".to_owned(), settings::plain(&name, &value))].into();
            // The copy keeps a value that Ledgerline has stored already, which then passes for a spelling.
            let frames = [("value".to_owned(), None)].into();
            self.0.insert(settings::object(&name), Object { properties, frames });
        }
    }

    /// Compares the source's with the copy that has just been made of them. That was made from the source's own
    /// spellings, so however Ledgerline spells them means the same.
    pub fn compare_with_copy(
        &self,
        copy: &Definitions,
        accepted: &BTreeSet<String>,
    ) -> (Shared, Vec<String>) {
        let (mut shared, mut problems) = (Shared::default(), Vec::new());
        for (name, theirs) in self.0.iter().filter(|(name, _)| !accepted.contains(*name)) {
            let Some(ours) = copy.0.get(name) else {
                problems.push(problem(name, "it would be left behind", "drop it"));
                continue;
            };
            let spellings = shared.0.entry(name.clone()).or_default();
            for mismatch in theirs.mismatches(ours) {
                if theirs.frames.contains_key(mismatch.property) {
                    spellings.insert(mismatch.digest());
                } else {
                    problems.push(problem(name, &mismatch.describe(), "change it"));
                }
            }
        }
        (shared, problems)
    }

    /// Whether the source's constraint or index `name` is among `ours` under another name. Each server chooses its own.
    fn has_renamed(&self, name: &str, ours: &Definitions) -> bool {
        let scope = |name: &'_ str| match name.split_once(' ') {
            Some(("constraint", rest)) => {
                rest.split_once(" on ").map(|(_, table)| table.to_owned())
            }
            Some(("index", _)) => Some(String::new()),
            _ => None,
        };
        let Some(wanted) = scope(name) else { return false };
        ours.0.iter().any(|(other, object)| {
            object.properties == self.0[name].properties
                && scope(other).as_ref() == Some(&wanted)
                && !self.0.contains_key(other)
        })
    }
}

pub fn problem(object: &str, difference: &str, remedy: &str) -> String {
    format!("{object}: {difference}; {remedy}, or add {FLAG} '{}'", object.replace('\'', r"'\''"))
}

/// Returns the objects that both sides have now.
pub async fn shared(import: &mut Import) -> anyhow::Result<Shared> {
    let theirs = Definitions::of_source(import).await?;
    let ours = import.target.retry(Definitions::of_ledgerline).await?;
    let names = theirs.0.into_keys().filter(|name| ours.0.contains_key(name));
    Ok(Shared(names.map(|name| (name, BTreeSet::new())).collect()))
}

/// Fails unless Ledgerline has the source's objects, settings, roles and rights.
pub async fn require_same(import: &mut Import) -> anyhow::Result<()> {
    let Record { roles: mut imported, shared, pause, .. } =
        Record::read(import).await?.unwrap_or_default();
    import.shared.extend(&shared);
    let mut problems = differences(import).await?;
    let Import { source, target, .. } = import;
    imported.extend(roles::names(source).await?);
    problems.extend(roles::differences(source, target, &imported).await?);
    let revoked = pause.and_then(|it| it.admission);
    problems.extend(rights::differences(source, target, &imported, revoked.as_ref()).await?);
    schema::report(&problems)
}

/// It notes the spellings that it finds alike, so that the pause need not ask about them again.
async fn differences(import: &mut Import) -> anyhow::Result<Vec<String>> {
    const REMEDY: &str = "make the two alike";
    let mut target = import.target.another();
    let (theirs, ours) =
        tokio::try_join!(Definitions::of_source(import), target.retry(Definitions::of_ledgerline))?;
    let Import { source, shared, accepted_differences: accepted, .. } = import;
    let mut problems = Vec::new();
    for name in ours.0.keys().filter(|name| !theirs.0.contains_key(*name)) {
        if shared.has(name) && !accepted.contains(name) {
            problems.push(problem(name, "only the source has dropped or renamed it", REMEDY));
        }
    }
    for (name, object) in theirs.0.iter().filter(|(name, _)| !accepted.contains(*name)) {
        let Some(counterpart) = ours.0.get(name) else {
            if !theirs.has_renamed(name, &ours) {
                problems.push(problem(name, "only the source has it", REMEDY));
            }
            continue;
        };
        let known = shared.0.entry(name.clone()).or_default();
        for mismatch in object.mismatches(counterpart) {
            let digest = mismatch.digest();
            let frame = object.frames.get(mismatch.property);
            let is_alike = match (frame, mismatch.theirs, mismatch.ours) {
                _ if known.contains(&digest) => true,
                // A setting's value is no SQL.
                (Some(frame), Some(theirs), Some(ours)) if mismatch.property != "value" => {
                    spelling::mean_the_same(source, frame.as_ref(), theirs, ours).await?
                }
                _ => false,
            };
            if is_alike {
                known.insert(digest);
            } else {
                problems.push(problem(name, &mismatch.describe(), REMEDY));
            }
        }
    }
    Ok(problems)
}
