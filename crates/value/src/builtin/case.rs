//! The functions that change the case of text.

use super::{Args, InLocale, Registry};
use crate::interrupt::checkpoint;
use crate::value::check_size;
use crate::{Locale, Result, Value};

pub(super) fn register<L: InLocale>(r: &mut Registry) {
    r.scalar("lower(text) text", |_, a| checked(L::LOCALE.lowercase(a.str(0)?)));
    r.scalar("upper(text) text", |_, a| checked(L::LOCALE.uppercase(a.str(0)?)));
    r.scalar("initcap(text) text", |_, a| checked(initcap(a.str(0)?, L::LOCALE)));
}

/// A letter's other case may take more bytes.
fn checked(text: String) -> Result<Value> {
    check_size(text.len())?;
    Ok(text.into())
}

fn initcap(text: &str, locale: Locale) -> String {
    let mut in_word = false;
    let change = |c: char| {
        let changed = if in_word { locale.lower(c) } else { locale.upper(c) };
        in_word = locale.is_alphanumeric(changed);
        changed
    };
    text.chars().inspect(|_| checkpoint()).map(change).collect()
}
