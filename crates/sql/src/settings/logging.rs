//! The settings that say what is logged of a session.

use std::time::Duration;

use super::table;

/// The values of `log_statement`. Each takes in those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Logged {
    None,
    Ddl,
    Mod,
    All,
}

/// Those that each statement reads, ready parsed. A threshold that is off is at its type's maximum.
#[derive(Clone, Copy)]
pub struct Logging {
    pub statements: Logged,
    pub min_duration: Duration,
    pub min_rows_changed: u64,
}

impl Default for Logging {
    fn default() -> Logging {
        let mut logging =
            Logging { statements: Logged::None, min_duration: Duration::MAX, min_rows_changed: 0 };
        for definition in table::DEFINITIONS {
            logging.store(definition.name, definition.default);
        }
        logging
    }
}

impl Logging {
    /// Takes the normalized value of any setting.
    pub(super) fn store(&mut self, name: &str, value: &str) {
        match name {
            "log_statement" => {
                self.statements = match value {
                    "ddl" => Logged::Ddl,
                    "mod" => Logged::Mod,
                    "all" => Logged::All,
                    _ => Logged::None,
                }
            }
            "log_min_duration_statement" => {
                self.min_duration =
                    table::milliseconds(value).map_or(Duration::MAX, Duration::from_millis)
            }
            "ledgerline.log_min_rows_changed" => {
                self.min_rows_changed = value.parse().unwrap_or(u64::MAX).max(1)
            }
            _ => {}
        }
    }
}
