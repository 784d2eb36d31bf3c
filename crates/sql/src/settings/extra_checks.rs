//! PL/pgSQL's optional checks, which `plpgsql.extra_errors` and `plpgsql.extra_warnings` turn on.

use super::table::split_names;

#[derive(Clone, Copy)]
pub enum ExtraCheck {
    /// A declaration hides another variable. This is checked when a routine is created.
    ShadowedVariables,
    /// `INTO` without `STRICT` meets a second row.
    TooManyRows,
    /// A row has more or fewer columns than there are variables or fields to take them.
    StrictMultiAssignment,
}

/// A set of checks, with one bit for each.
#[derive(Clone, Copy, Default)]
pub struct ExtraChecks(u8);

impl ExtraChecks {
    /// Reads `all`, `none`, or a list of names.
    pub(super) fn parse(value: &str) -> Option<ExtraChecks> {
        if value.eq_ignore_ascii_case("all") {
            return Some(ExtraChecks(u8::MAX));
        }
        let mut checks = ExtraChecks::default();
        if value.eq_ignore_ascii_case("none") {
            return Some(checks);
        }
        for name in split_names(value)? {
            let check = match name.to_ascii_lowercase().as_str() {
                "shadowed_variables" => ExtraCheck::ShadowedVariables,
                "too_many_rows" => ExtraCheck::TooManyRows,
                "strict_multi_assignment" => ExtraCheck::StrictMultiAssignment,
                _ => return None,
            };
            checks.0 |= 1 << check as u8;
        }
        Some(checks)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, check: ExtraCheck) -> bool {
        self.0 & (1 << check as u8) != 0
    }
}
