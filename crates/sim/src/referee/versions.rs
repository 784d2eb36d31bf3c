//! While a cluster may have nodes of the last release, none is sent a variant that they cannot read.

use serde_json::Value;

use crate::wire::Message;

const KNOWN: &str = include_str!("../../variants-of-the-last-release.txt");

pub(crate) fn check(message: &Message) {
    let json = match message {
        Message::ToStorage(request) => serde_json::to_value(request),
        Message::FromStorage(reply) => serde_json::to_value(reply),
        Message::ToDatabase(call) => serde_json::to_value(call),
        Message::Other => return,
    };
    let json = json.expect("a message has a form in JSON");
    assert_eq!(new_variant(&json), None, "sent before every node reads it: {message:?}");
}

fn new_variant(json: &Value) -> Option<&str> {
    match json {
        Value::String(name) => is_new(name).then_some(name),
        Value::Array(items) => items.iter().find_map(new_variant),
        Value::Object(fields) => {
            fields.iter().find_map(
                |(name, value)| if is_new(name) { Some(&**name) } else { new_variant(value) },
            )
        }
        _ => None,
    }
}

/// Variants are the only words in a message that begin with a capital.
fn is_new(name: &str) -> bool {
    name.starts_with(char::is_uppercase)
        && name.chars().all(char::is_alphanumeric)
        && !KNOWN.lines().any(|known| known == name)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::new_variant;

    #[test]
    fn a_new_variant_is_found_at_any_depth() {
        let reply = |refusal| json!({"body": {"Page": [{"page": {"Err": refusal}}]}});
        assert_eq!(new_variant(&reply("TooOld")), None);
        assert_eq!(new_variant(&reply("FromTheFuture")), Some("FromTheFuture"));
        assert_eq!(new_variant(&json!({"body": {"Future": {"id": 1}}})), Some("Future"));
    }
}
