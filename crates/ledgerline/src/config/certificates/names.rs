//! Whether two certificates' names could both pass for one host, as TLS clients compare them.

use std::net::IpAddr;

/// Says whether a client that dials `host` would accept a certificate that has `name`.
pub fn covers(name: &str, host: &str) -> bool {
    let [name, host] = [name, host].map(|text| text.trim_end_matches('.').to_ascii_lowercase());
    if let (Ok(name), Ok(host)) = (name.parse::<IpAddr>(), host.parse::<IpAddr>()) {
        return name.to_canonical() == host.to_canonical();
    }
    let Some((before, after)) = name.split_once('*') else { return name == host };
    let matched = host.strip_prefix(before).and_then(|rest| rest.strip_suffix(after));
    matched.is_some_and(|label| !label.contains('.'))
}

#[cfg(test)]
mod tests {
    use super::covers;

    #[test]
    fn a_name_covers_its_other_spellings_and_what_its_wildcard_matches() {
        for (name, host, is_covered) in [
            ("db.example", "DB.example.", true),
            ("db.example", "app.example", false),
            ("*.db.example", "one.db.example", true),
            ("db-*.example", "db-1.example", true),
            ("*.db.example", "db.example", false),
            ("*.example", "app.eu.example", false),
            ("2001:db8::1", "2001:0db8:0::1", true),
            ("192.0.2.1", "::ffff:192.0.2.1", true),
            ("192.0.2.1", "192.0.2.10", false),
        ] {
            assert_eq!(covers(name, host), is_covered, "{name} and {host}");
        }
    }
}
