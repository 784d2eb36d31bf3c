//! Trigrams: the runs of three characters by which `pg_trgm` compares texts, and by which its index serves `LIKE`.

use std::collections::BTreeSet;

use crate::Locale;
use crate::interrupt::checkpoint;

type Trigram = [char; 3];

fn runs_of(letters: &[char]) -> impl Iterator<Item = Trigram> {
    letters.array_windows().copied().inspect(|_| checkpoint())
}

/// Returns the share of two texts' trigrams that both have. Each word counts with two spaces before it and one after.
pub(crate) fn similarity(locale: Locale, left: &str, right: &str) -> f32 {
    let [left, right] = [left, right].map(|text| {
        let mut all = BTreeSet::new();
        for word in text.split(|c| !locale.is_alphanumeric(c)).filter(|word| !word.is_empty()) {
            all.extend(runs_of(&Vec::from_iter(format!("  {} ", locale.lowercase(word)).chars())));
        }
        all
    });
    let shared = left.intersection(&right).count();
    if shared == 0 { 0.0 } else { shared as f32 / (left.len() + right.len() - shared) as f32 }
}

/// Two characters that `ILIKE` takes for the same, in any locale, are the same after this. It never changes.
fn folded(c: char) -> char {
    checkpoint();
    Locale::CUtf8.lower(c)
}

/// Returns the trigrams under which an index enters a text. Unlike PostgreSQL's they run across words, so
/// that `'%b@c%'` has one.
pub(crate) fn of_text(text: &str) -> BTreeSet<Trigram> {
    runs_of(&Vec::from_iter(text.chars().map(folded))).collect()
}

/// Returns trigrams that every text has which is `LIKE` or `ILIKE` the pattern.
pub(crate) fn of_pattern(pattern: &str) -> BTreeSet<Trigram> {
    let (mut all, mut run, mut rest) = (BTreeSet::new(), Vec::new(), pattern.chars());
    while let Some(c) = rest.next() {
        match c {
            '%' | '_' => all.extend(runs_of(&std::mem::take(&mut run))),
            '\\' => run.extend(rest.next().map(folded)),
            _ => run.push(folded(c)),
        }
    }
    all.extend(runs_of(&run));
    all
}
