//! What settings mean for grouped calls, and `ledgerline.group_calls`, which says when to group them.
//!
//! A group runs many sessions' calls in a session of its own, so it would overlook any setting that nobody had
//! thought of. Each line of the table therefore declares one of [`InGroups`], and [`ForGroups`] follows from those.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use super::ExtraChecks;
use super::table::{self, Definition};
use crate::group::{MAX_PASS, MAX_WORK};

pub(super) const NAME: &str = "ledgerline.group_calls";
pub(super) const CHOICES: &[&str] = &["off", "under_load", "always"];
const VARIABLE: &str = "LEDGERLINE_GROUP_CALLS";
/// A group logs no slow statement, so a session that wants those of less than this does not use groups.
const LEAST_SLOW_MILLIS: u64 = 100;

#[derive(Clone, Copy)]
pub(super) enum InGroups {
    /// It has one value, or only tunes, or concerns what a group never does, such as an error, a notice or DDL.
    Unaffected,
    /// Compiling or evaluating reads it. It is part of the [`crate::session::Scope`], so a call runs what was compiled
    /// under its own value. If evaluating reads it, it must be a field of [`ledgerline_value::Context`].
    InScope,
    /// It takes effect before a call joins a group: through the path and the catalog that the call is compiled for,
    /// or in the session that offers the call.
    Honored,
    /// Groups ignore it, so a session uses them only while its value passes this test. The default must pass.
    RunsIf(fn(&str) -> bool),
}

/// All that groups need to know of one session's settings.
#[derive(Clone, Copy, Default)]
pub(crate) struct ForGroups {
    /// How many settings have a value with which groups cannot run.
    obstacles: u32,
    /// A hash of the settings that are [`InGroups::InScope`]. It is zero while all have their defaults.
    pub scope: u64,
}

impl ForGroups {
    #[inline]
    pub fn allows_groups(self) -> bool {
        self.obstacles == 0
    }

    /// Takes a setting's change from one normalized value to another.
    pub(super) fn note_change(&mut self, setting: &Definition, old: &str, new: &str) {
        static HASH_KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        match setting.in_groups {
            InGroups::Unaffected | InGroups::Honored => {}
            InGroups::InScope => {
                let hash = |value| HASH_KEY.hash_one((setting.name, value));
                self.scope ^= hash(old) ^ hash(new);
            }
            InGroups::RunsIf(passes) => {
                self.obstacles = self.obstacles + u32::from(!passes(new)) - u32::from(!passes(old))
            }
        }
    }
}

/// No timeout can fire during a pass over a group's calls, and one pass must leave time for a call to run by itself.
pub(super) fn is_long_timeout(value: &str) -> bool {
    table::milliseconds(value).is_some_and(|it| it == 0 || it >= 2 * MAX_PASS.as_millis() as u64)
}

pub(super) fn logs_only_slower_statements(value: &str) -> bool {
    table::milliseconds(value).is_none_or(|millis| millis >= LEAST_SLOW_MILLIS)
}

pub(super) fn logs_only_larger_writes(value: &str) -> bool {
    value.parse().ok().is_none_or(|rows: u64| rows > MAX_WORK as u64)
}

pub(super) fn names_no_check(value: &str) -> bool {
    ExtraChecks::parse(value).is_some_and(|checks| checks.is_empty())
}

/// What sessions start with, if it is not the table's default. It lets any suite of tests run in groups.
pub(super) static FROM_ENVIRONMENT: LazyLock<Result<Option<String>, String>> =
    LazyLock::new(|| {
        read_default(&std::env::var_os(VARIABLE).unwrap_or_default().to_string_lossy())
    });

/// Takes whatever `SET` does. An empty value counts as none.
fn read_default(value: &str) -> Result<Option<String>, String> {
    let setting = table::find(NAME).expect("the table has it");
    let value = Some(value.trim()).filter(|value| !value.is_empty());
    let normalize = |value| {
        let choices = CHOICES.join(", ");
        let mistake =
            |_| format!("{VARIABLE} is {value:?}. Unset it, or set it to one of {choices}");
        setting.normalize(value).map_err(mistake)
    };
    value.map(normalize).transpose()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum GroupCalls {
    Off,
    /// Only while the node has so many calls that groups are faster.
    #[default]
    UnderLoad,
    /// Even a call that is alone, which makes it slower. This is for tests.
    Always,
}

impl GroupCalls {
    /// A server calls this as it starts, so that a mistake in the environment is reported then.
    pub fn check_environment() -> Result<(), String> {
        FROM_ENVIRONMENT.clone().map(drop)
    }

    /// Takes a normalized value.
    pub(super) fn parse(value: &str) -> GroupCalls {
        match value {
            "off" => GroupCalls::Off,
            "always" => GroupCalls::Always,
            _ => GroupCalls::UnderLoad,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_environment_takes_what_set_does_and_reports_the_rest() {
        for value in ["off", "OFF", "off\r"] {
            assert_eq!(read_default(value), Ok(Some("off".into())));
        }
        assert_eq!(read_default(""), Ok(None));
        assert!(read_default("false").unwrap_err().contains("off, under_load, always"));
    }

    #[test]
    fn groups_can_run_with_every_default() {
        for setting in table::DEFINITIONS {
            if let InGroups::RunsIf(passes) = setting.in_groups {
                assert!(passes(setting.default), "{}", setting.name);
            }
        }
    }

    #[test]
    fn every_setting_that_shapes_values_is_honored() {
        for setting in table::DEFINITIONS.iter().filter(|it| table::shapes_values(it.name)) {
            let is_honored = matches!(setting.in_groups, InGroups::InScope | InGroups::Honored);
            assert!(is_honored, "{}", setting.name);
        }
    }
}
