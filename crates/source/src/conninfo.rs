//! libpq's connection strings, as keywords or as a URL.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_value::{Result, SqlError, error};
use percent_encoding::percent_decode_str;

const DEFAULT_PORT: u16 = 5432;
/// A host that does not answer must not keep the next one from being tried.
const DEFAULT_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// The keywords that are understood, each with its values if those are few.
const KEYWORDS: &[(&str, &[&str])] = &[
    ("application_name", &[]),
    ("connect_timeout", &[]),
    ("dbname", &[]),
    ("host", &[]),
    ("options", &[]),
    ("password", &[]),
    ("port", &[]),
    ("require_auth", &["scram-sha-256"]),
    ("sslmode", &["disable", "prefer", "require", "verify-ca", "verify-full"]),
    ("sslrootcert", &[]),
    ("target_session_attrs", &["any", "read-write", "primary"]),
    ("user", &[]),
];

/// It has no `Debug`, so that its password cannot reach a log.
#[derive(Clone)]
pub struct ConnInfo {
    pairs: BTreeMap<String, String>,
    /// The name that the server's certificate must have, whichever host is dialled.
    pub(crate) certified_name: Option<&'static str>,
}

impl ConnInfo {
    pub fn parse(text: &str) -> Result<ConnInfo> {
        let url = text.strip_prefix("postgresql://").or(text.strip_prefix("postgres://"));
        let pairs = url.map_or_else(|| keyword_pairs(text), url_pairs);
        let mut pairs = pairs.ok_or_else(|| invalid("it is neither keyword=value nor a URL"))?;
        pairs.retain(|_, value| !value.is_empty());
        for (keyword, value) in &pairs {
            let Some((_, allowed)) = KEYWORDS.iter().find(|(known, _)| known == keyword) else {
                let known: Vec<_> = KEYWORDS.iter().map(|(known, _)| *known).collect();
                return Err(SqlError::unsupported("a keyword of this connection string")
                    .with_hint(format!("Use only {}.", known.join(", "))));
            };
            if !allowed.is_empty() && !allowed.contains(&value.as_str()) {
                return Err(invalid(&format!("{keyword} must be one of {}", allowed.join(", "))));
            }
        }
        let info = ConnInfo { pairs, certified_name: None };
        info.addresses()?;
        info.connect_timeout()?;
        Ok(info)
    }

    pub fn get(&self, keyword: &str) -> Option<&str> {
        self.pairs.get(keyword).map(String::as_str)
    }

    pub fn or_default(mut self, keyword: &str, value: &str) -> ConnInfo {
        self.pairs.entry(keyword.into()).or_insert_with(|| value.into());
        self
    }

    /// Spells out the port and the database, which libpq would otherwise take from its environment, and the
    /// TLS that an authority demands here, which libpq would do without.
    pub fn with_defaults(mut self) -> ConnInfo {
        // libpq would look for the system's authorities in `~/.postgresql`, and knows `system` only from version 16 on.
        if crate::tls::authority(&self) == Some("system")
            && let Some(file) = openssl_probe::probe().cert_file
        {
            self.pairs.insert("sslrootcert".into(), file.to_string_lossy().into_owned());
            self.pairs.insert("sslmode".into(), "verify-full".into());
        }
        if self.get("sslrootcert").is_some() {
            let mode = crate::tls::mode(&self).to_owned();
            self = self.or_default("sslmode", &mode);
        }
        let user = self.get("user").unwrap_or_default().to_owned();
        self.or_default("port", &DEFAULT_PORT.to_string()).or_default("dbname", &user)
    }

    /// Accepts only a server whose certificate is from `authority`, and has this `name`.
    pub fn only_servers_named(self, name: &'static str, authority: &str) -> ConnInfo {
        let info = self.without("sslmode").without("sslrootcert");
        let info = info.or_default("sslmode", "verify-full").or_default("sslrootcert", authority);
        ConnInfo { certified_name: Some(name), ..info }
    }

    pub fn without(mut self, keyword: &str) -> ConnInfo {
        self.pairs.remove(keyword);
        self
    }

    /// Spells it as keywords, with the password if it has one.
    pub fn reveal(&self) -> String {
        let quote = |value: &str| value.replace('\\', r"\\").replace('\'', r"\'");
        let pairs =
            self.pairs.iter().map(|(keyword, value)| format!("{keyword}='{}'", quote(value)));
        pairs.collect::<Vec<_>>().join(" ")
    }

    pub(crate) fn addresses(&self) -> Result<Vec<(&str, u16)>> {
        let hosts: Vec<_> = self.get("host").into_iter().flat_map(|it| it.split(',')).collect();
        let ports: Vec<_> = self.get("port").unwrap_or_default().split(',').collect();
        if ports.len() != 1 && ports.len() != hosts.len() {
            return Err(invalid("it must have one port, or one for each host"));
        } else if hosts.iter().any(|host| host.starts_with(['/', '@'])) {
            return Err(SqlError::unsupported("connecting to a source by a Unix socket"));
        }
        let address = |(host, port): (_, &&str)| match port.parse() {
            Ok(port) => Ok((host, port)),
            Err(_) if port.is_empty() => Ok((host, DEFAULT_PORT)),
            Err(_) => Err(invalid("a port is not a number up to 65535")),
        };
        hosts.into_iter().zip(ports.iter().cycle()).map(address).collect()
    }

    pub(crate) fn connect_timeout(&self) -> Result<Duration> {
        match self.get("connect_timeout").map(str::parse) {
            None => Ok(DEFAULT_CONNECT_TIMEOUT),
            Some(Ok(0)) => Ok(Duration::MAX),
            Some(Ok(seconds)) => Ok(Duration::from_secs(seconds)),
            Some(Err(_)) => Err(invalid("connect_timeout is not a number of seconds")),
        }
    }
}

pub(crate) fn invalid(why: &str) -> SqlError {
    error!(SYNTAX_ERROR, "invalid connection string: {why}")
}

fn keyword_pairs(text: &str) -> Option<BTreeMap<String, String>> {
    let (mut pairs, mut rest) = (BTreeMap::new(), text.trim_start());
    while !rest.is_empty() {
        let (keyword, after) = rest.split_once('=')?;
        let quoted = after.trim_start().strip_prefix('\'');
        let (mut letters, mut value) =
            (quoted.unwrap_or(after.trim_start()).chars(), String::new());
        loop {
            match (letters.next(), quoted.is_some()) {
                (Some('\\'), _) => value.push(letters.next()?),
                (Some('\''), true) | (None, false) => break,
                (Some(letter), false) if letter.is_whitespace() => break,
                (letter, _) => value.push(letter?),
            }
        }
        pairs.insert(keyword.trim_end().to_owned(), value);
        rest = letters.as_str().trim_start();
    }
    Some(pairs)
}

/// Reads `user:password@host:port,host:port/dbname?keyword=value&…`, of which each part is optional.
fn url_pairs(url: &str) -> Option<BTreeMap<String, String>> {
    fn split(text: &str, sign: char) -> (&str, &str) {
        text.split_once(sign).unwrap_or((text, ""))
    }
    let login = url.split_once('@').filter(|(login, _)| !login.contains('/'));
    let (login, rest) = login.unwrap_or(("", url));
    let ((user, password), (rest, query)) = (split(login, ':'), split(rest, '?'));
    let (servers, dbname) = split(rest, '/');
    // The rest of a password with an unescaped sign would be taken for a name, which errors show.
    if rest.contains('@') {
        return None;
    }
    let servers = servers.split(',').map(|server| match server.strip_prefix('[') {
        Some(bracketed) => (split(bracketed, ']').0, split(split(bracketed, ']').1, ':').1),
        None => split(server, ':'),
    });
    let (hosts, ports): (Vec<_>, Vec<_>) = servers.unzip();
    let (host, port) = (&*hosts.join(","), &*ports.join(","));
    let fixed = [
        ("user", user),
        ("password", password),
        ("host", host),
        ("port", port),
        ("dbname", dbname),
    ];
    let given = query.split('&').filter(|pair| !pair.is_empty()).map(|pair| pair.split_once('='));
    let decode = |text| Some(percent_decode_str(text).decode_utf8().ok()?.into_owned());
    let all = fixed.into_iter().map(Some).chain(given);
    all.map(|pair| decode(pair?.0).zip(decode(pair?.1))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_and_keywords_mean_the_same() {
        let url =
            ConnInfo::parse("postgres://me:it%27s%20%5C@a:1,[::1]/db?sslmode=require").unwrap();
        let keywords =
            r"user = me password='it\'s \\' host=a,::1 port=1, dbname=db sslmode=require";
        assert_eq!(url.reveal(), ConnInfo::parse(keywords).unwrap().reveal());
        assert_eq!(url.addresses().unwrap(), [("a", 1), ("::1", DEFAULT_PORT)]);
        assert_eq!(ConnInfo::parse(&url.reveal()).unwrap().get("password"), Some(r"it's \"));
    }

    #[test]
    fn libpq_is_told_of_the_tls_that_an_authority_demands() {
        for (given, mode) in [
            ("sslrootcert=ca.pem", Some("verify-ca")),
            ("sslrootcert=system", Some("verify-full")),
            ("sslrootcert=ca.pem sslmode=verify-full", Some("verify-full")),
            ("", None),
        ] {
            let info = ConnInfo::parse(&format!("host=a {given}")).unwrap().with_defaults();
            assert_eq!(info.get("sslmode"), mode, "{given}");
        }
    }

    #[test]
    fn libpq_is_given_the_file_of_the_systems_authorities() {
        let info = ConnInfo::parse("host=a sslmode=verify-full").unwrap().with_defaults();
        assert!(std::path::Path::new(info.get("sslrootcert").unwrap()).is_file());
    }

    #[test]
    fn no_error_quotes_the_string() {
        for text in [
            "password=my secret",
            "password=my secret=word",
            "password='secret",
            "host=a port=secret",
            "sslmode=secret",
            "postgres://me:my@secret@host/db",
            "postgres://me:1/secret@host/db",
            "postgres://host/db?secret",
        ] {
            let error = ConnInfo::parse(text).err().expect(text);
            assert!(!format!("{error:?}").contains("secret"), "{error:?}");
        }
    }
}
