//! Recognising the tags and entities of HTML and XML, which are no words of a document.

fn after_name(text: &str) -> Option<&str> {
    let continues = |c: char| c.is_alphanumeric() || matches!(c, ':' | '_' | '.' | '-');
    let rest = text.strip_prefix(|c: char| c.is_ascii_alphabetic() || matches!(c, ':' | '_'))?;
    Some(rest.trim_start_matches(continues))
}

/// Returns the length of the entity with which `text` begins, if it does.
pub(super) fn entity_length(text: &str) -> Option<usize> {
    fn after_digits(text: &str, radix: u32) -> Option<&str> {
        let is_digit = |c: char| c.is_digit(radix);
        Some(text.strip_prefix(is_digit)?.trim_start_matches(is_digit))
    }
    let rest = match text.as_bytes() {
        [b'&', b'#', b'x' | b'X', ..] => after_digits(&text[3..], 16),
        [b'&', b'#', ..] => after_digits(&text[2..], 10),
        _ => after_name(text.strip_prefix('&')?),
    };
    Some(text.len() - rest?.strip_prefix(';')?.len())
}

/// Returns the length of the tag with which `text` begins, if it does, and notes whether it
/// opens or closes a script or a style.
pub(super) fn tag_length(text: &str, is_in_script: &mut bool) -> Option<usize> {
    let rest = match text.as_bytes() {
        [b'<', b'!', b'D' | b'd', ..] | [b'<', b'?', b'x', ..] => after_attributes(&text[3..])?,
        [b'<', b'/', b':' | b'_', ..] => return None,
        _ => {
            let closing = text.strip_prefix("</");
            let inside = closing.or(text.strip_prefix('<'))?;
            let rest = after_name(inside)?;
            let name = &inside[..inside.len() - rest.len()];
            if rest.starts_with(|c: char| c == '>' || c.is_whitespace()) {
                if name.eq_ignore_ascii_case("script") || name.eq_ignore_ascii_case("style") {
                    *is_in_script = closing.is_none();
                }
                after_attributes(rest)?
            } else {
                rest.strip_prefix("/>")?
            }
        }
    };
    Some(text.len() - rest.len())
}

fn after_attributes(text: &str) -> Option<&str> {
    let (mut chars, mut quote) = (text.chars(), None);
    loop {
        match (chars.next()?, quote) {
            ('>', None) => return Some(chars.as_str()),
            (c @ ('\'' | '"'), None) => quote = Some(c),
            (c, None)
                if c.is_ascii_alphanumeric() || c.is_whitespace() || "=-_#/:.&?%~".contains(c) => {}
            (_, None) => return None,
            ('\\', _) => {
                chars.next()?;
            }
            (c, _) => quote = quote.filter(|open| *open != c),
        }
    }
}
