//! Users' text, as it may be shown on an operator's terminal.

/// Spells out control characters, with which a name or a key could erase lines of a report or forge new ones.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for letter in text.chars() {
        if letter.is_control() {
            shown.extend(letter.escape_debug());
        } else {
            shown.push(letter);
        }
    }
    shown
}
