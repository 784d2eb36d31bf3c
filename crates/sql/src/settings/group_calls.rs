//! `ledgerline.group_calls`, which says when a session's calls may run in groups.

use std::sync::LazyLock;

pub(super) const NAME: &str = "ledgerline.group_calls";
pub(super) const CHOICES: &[&str] = &["off", "under_load", "always"];

/// What sessions start with, if it is not the table's default. It lets any suite of tests run in groups.
pub(super) static FROM_ENVIRONMENT: LazyLock<Option<String>> = LazyLock::new(|| {
    let value = std::env::var("LEDGERLINE_GROUP_CALLS").ok()?;
    assert!(CHOICES.contains(&&*value), "LEDGERLINE_GROUP_CALLS must be one of {CHOICES:?}");
    Some(value)
});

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
    /// Takes a normalized value.
    pub(super) fn parse(value: &str) -> GroupCalls {
        match value {
            "off" => GroupCalls::Off,
            "always" => GroupCalls::Always,
            _ => GroupCalls::UnderLoad,
        }
    }
}
