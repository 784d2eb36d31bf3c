//! The configuration file. Each mistake is reported with its line and its fix.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, anyhow};
use serde::Deserialize;
use toml::Spanned;

use super::{
    Address, Cluster, MAX_GROUPS, MAX_JOURNAL_MB, MAX_REPLICAS, MIN_CACHE_MB, Node, Role, nearest,
};

/// Says where in the text each key is.
#[derive(Deserialize)]
struct Places {
    #[serde(default)]
    node: Vec<Spanned<Keys>>,
}

type Keys = BTreeMap<Spanned<String>, serde::de::IgnoredAny>;

struct Mistake {
    node: Option<usize>,
    key: &'static str,
    text: String,
}

impl Cluster {
    /// Relative paths in the file start at its own folder.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
        let mut cluster = Self::parse(&text).map_err(|(offset, what)| {
            let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            anyhow!("{}:{line}: {what}", path.display())
        })?;
        let folder = std::path::absolute(path)?.with_file_name("");
        let data = cluster.nodes.iter_mut().filter_map(|node| node.data.as_mut());
        for path in data.chain(&mut cluster.secrets).chain(&mut cluster.archive_key) {
            *path = folder.join(&*path);
        }
        Ok(cluster)
    }

    /// Replaces the file in one durable step, with paths relative to its folder where they can be.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let folder = std::path::absolute(path)?.with_file_name("");
        let mut cluster = self.clone();
        let data = cluster.nodes.iter_mut().filter_map(|node| node.data.as_mut());
        for path in data.chain(&mut cluster.secrets).chain(&mut cluster.archive_key) {
            *path = path.strip_prefix(&folder).unwrap_or(path).to_owned();
        }
        let text = toml::to_string(&cluster)?;
        Self::parse(&text).map_err(|(_, what)| anyhow!(what))?;
        let temporary = path.with_extension("new");
        let mut file = std::fs::File::create(&temporary)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        std::fs::rename(&temporary, path)?;
        Ok(std::fs::File::open(folder)?.sync_all()?)
    }

    /// Fails with a byte offset, and what is wrong there.
    fn parse(text: &str) -> Result<Self, (usize, String)> {
        let mut cluster: Self = toml::from_str(text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let start = text[..offset].rfind('\n').map_or(0, |end| end + 1);
            let line = text[start..].lines().next().unwrap_or_default();
            (offset, with_fix(error.message().trim(), line))
        })?;
        cluster.meta = cluster.with_role(Role::Meta).last().map(|node| node.advertised().clone());
        cluster.storage_nodes = Some(cluster.with_role(Role::Storage).count());
        match cluster.check() {
            Ok(()) => Ok(cluster),
            Err(mistake) => Err((mistake.offset(text).unwrap_or(0), mistake.text)),
        }
    }

    fn check(&self) -> Result<(), Mistake> {
        let at = |key, text: String| Err(Mistake { node: None, key, text });
        if self.groups.is_some_and(|groups| !(1..=MAX_GROUPS).contains(&groups)) {
            return at("groups", format!("groups must be from 1 to {MAX_GROUPS}; 400 suits 4 TB"));
        }
        if self.snapshot_log_mb == Some(0) {
            return at("snapshot_log_mb", "snapshot_log_mb must be at least 1".to_owned());
        }
        if self.cache_mb.is_some_and(|megabytes| megabytes < MIN_CACHE_MB) {
            return at("cache_mb", format!("cache_mb must be at least {MIN_CACHE_MB}"));
        }
        if self.journal_mb.is_some_and(|megabytes| megabytes > MAX_JOURNAL_MB) {
            return at("journal_mb", format!("journal_mb must be at most {MAX_JOURNAL_MB}"));
        }
        let sizes = [
            ("stripe_groups", self.stripe_groups.map(u64::from)),
            ("group_mb", self.group_mb),
            ("journal_mb", self.journal_mb),
        ];
        for (key, value) in sizes.into_iter().chain([("threads", self.threads.map(u64::from))]) {
            if value == Some(0) {
                return at(key, format!("{key} cannot be 0; remove the line to get the default"));
            }
        }
        self.check_etcd().or_else(|text| at("etcd", text))?;
        self.check_archive().or_else(|(key, text)| at(key, text))?;
        for (index, node) in self.nodes.iter().enumerate() {
            self.check_node(node, &self.nodes[..index]).map_err(|(key, text)| Mistake {
                node: Some(index),
                key,
                text,
            })?;
        }
        if self.read_only {
            let only_reads = self.nodes.iter().all(|node| node.role == Role::Db);
            if self.origin.is_none() || !only_reads {
                return at("read_only", "only `restore --read-only` sets this; remove it".into());
            }
            return Ok(());
        }
        if self.etcd.is_empty() && self.meta.is_none() {
            return at(
                "etcd",
                "there is no metadata store; add etcd = [\"https://…:2379\"]".into(),
            );
        }
        self.check_zones()
    }

    fn check_node(&self, node: &Node, earlier: &[Node]) -> Result<(), (&'static str, String)> {
        let Node { name, role, .. } = node;
        let same_role = earlier.iter().filter(|other| other.role == *role).count();
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        let (key, text) = if name.is_empty() || !name.chars().all(is_plain) {
            ("name", format!("`{name}` cannot name a node; use letters, digits, `-`, `_` and `.`"))
        } else if earlier.iter().any(|other| other.name == *name) {
            ("name", format!("two nodes are named {name}; rename one"))
        } else if *role != Role::Meta && node.zone.is_none() {
            ("name", format!("{name} has no zone; add one, as in zone = \"a\""))
        } else if *role != Role::Db && node.data.is_none() {
            ("name", format!("{name} has no folder; add data = \"/var/lib/ledgerline/{name}\""))
        } else if *role == Role::Db && node.data.is_some() {
            ("data", "a database node keeps nothing on disk; remove this line".to_owned())
        } else if *role != Role::Db && node.sql.is_some() {
            ("sql", "only a database node speaks SQL; remove this line".to_owned())
        } else if *role == Role::Meta && (same_role > 0 || !self.etcd.is_empty()) {
            ("role", "a cluster has one metadata store; remove this node, or the other".to_owned())
        } else if *role == Role::Db && same_role > MAX_REPLICAS {
            ("role", format!("a volume has at most {MAX_REPLICAS} replicas; remove this node"))
        } else if let Some((address, other)) = taken_address(node, earlier) {
            ("listen", format!("{address} is already {other}'s address; pick another port"))
        } else {
            return self.check_exposure(node).map_err(|text| ("listen", text));
        };
        Err((key, text))
    }

    fn check_zones(&self) -> Result<(), Mistake> {
        let storage = || self.nodes.iter().enumerate().filter(|(_, it)| it.role == Role::Storage);
        let size = |zone: &Option<String>| storage().filter(|(_, it)| it.zone == *zone).count();
        let zones: BTreeSet<_> = storage().map(|(_, node)| &node.zone).collect();
        let smallest = storage().min_by_key(|(_, node)| size(&node.zone));
        if zones.len() == 3 && smallest.is_some_and(|(_, node)| size(&node.zone) >= 2) {
            return Ok(());
        }
        let counts =
            zones.iter().map(|zone| format!("{} in {}", size(zone), zone.as_deref().unwrap_or("")));
        let text = format!(
            "storage needs exactly three zones of at least two nodes, and has [{}]; add nodes, or \
             correct their zones",
            counts.collect::<Vec<_>>().join(", ")
        );
        Err(Mistake { node: smallest.map(|(index, _)| index), key: "zone", text })
    }
}

/// Returns one of the node's addresses, and the earlier node on its machine that has it too.
fn taken_address<'a>(node: &Node, earlier: &'a [Node]) -> Option<(Address, &'a str)> {
    let mut neighbours = earlier.iter().filter(|it| it.advertised().host == node.advertised().host);
    neighbours.find_map(|other| {
        let shared = match other.advertised() == node.advertised() {
            true => node.advertised().clone(),
            // Behind one address, each may have a machine or a container of its own.
            false if node.advertise.is_some() || other.advertise.is_some() => return None,
            false => node.addresses().find(|own| other.addresses().any(|it| it == *own))?,
        };
        Some((shared, other.name.as_str()))
    })
}

impl Mistake {
    fn offset(&self, text: &str) -> Option<usize> {
        let keys: Keys = match self.node {
            Some(index) => {
                toml::from_str::<Places>(text).ok()?.node.swap_remove(index).into_inner()
            }
            None => toml::from_str(text).ok()?,
        };
        keys.keys().find(|key| key.get_ref() == self.key).map(|key| key.span().start)
    }
}

/// Turns the parser's words about `line` into an operator's.
fn with_fix(message: &str, line: &str) -> String {
    let (key, value) = line.split_once('=').unwrap_or((line, ""));
    let (key, value) = (key.trim(), value.trim());
    let is_size = key.ends_with("_mb") || key.ends_with("_s");
    let mut quoted = message.split('`').skip(1).step_by(2);
    match quoted.next() {
        Some(word) if message.starts_with("unknown field") && is_cluster_key(word) => {
            format!("`{word}` is for the whole cluster; move it above the first [[node]]")
        }
        Some(word) if message.starts_with("unknown") => match nearest(word, quoted) {
            Some(meant) => format!("`{word}` is not known here; did you mean `{meant}`?"),
            None => message.to_owned(),
        },
        Some(key) if message.starts_with("missing field") => {
            format!("this node has no `{key}`; add a line {key} = \"…\"")
        }
        _ if message == "duplicate key" && key.starts_with('[') => {
            "each node begins with [[node]], in double brackets; correct the one above".to_owned()
        }
        _ if message == "duplicate key" => {
            format!("`{key}` is set twice; remove one, or begin a new node with [[node]]")
        }
        _ if is_size || message.contains("expected u") => {
            format!(
                "`{key}` takes a whole number, with no quotes or unit; {value} is not one in range"
            )
        }
        _ if message.ends_with("expected a sequence") => {
            format!("`{key}` takes a list; write {key} = [{value}]")
        }
        _ if message.ends_with("expected a boolean") => {
            format!("`{key}` takes true or false, with no quotes")
        }
        _ if message.contains("must be quoted") || message.ends_with("expected a string") => {
            format!("text needs quotes; write {key} = \"{value}\"")
        }
        _ => message.to_owned(),
    }
}

fn is_cluster_key(word: &str) -> bool {
    let unknown = |error: toml::de::Error| error.message().starts_with("unknown field");
    !toml::from_str::<Cluster>(&format!("{word:?} = 0")).is_err_and(unknown)
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../../deploy/cluster.toml");

    /// Makes one edit to the example, and expects a complaint about that very line.
    fn complaint(good: &str, bad: &str) -> String {
        let text = EXAMPLE.replacen(good, bad, 1);
        let (offset, what) = Cluster::parse(&text).unwrap_err();
        let line = |offset: usize| text[..offset].matches('\n').count();
        assert_eq!(line(offset), line(EXAMPLE.find(good).unwrap()), "{what}");
        what
    }

    #[test]
    fn the_example_is_valid() {
        assert_eq!(Cluster::parse(EXAMPLE).unwrap().storage_nodes, Some(9));
    }

    #[test]
    fn a_mistake_is_reported_with_its_line_and_its_fix() {
        for (good, bad, fix) in [
            ("cache_mb =", "cach_mb =", "did you mean `cache_mb`?"),
            ("groups = 400", "groups = 0", "from 1 to"),
            ("groups = 400", "journal_mb = 2049", "at most 2048"),
            ("\"storage\"", "\"storge\"", "did you mean `storage`?"),
            ("192.0.2.61:7400", "192.0.2.61", "write host:port"),
            ("192.0.2.62:7400", "192.0.2.61:7400", "already store-a1's address"),
            ("192.0.2.62:7400", "0.0.0.0:7400", "set advertise"),
            ("\"store-a2\"", "\"store-a1\"", "rename one"),
            ("https://", "http://", "use https"),
            ("192.0.2.62:7400", "192.0.2.61:7401", "already store-a1's address"),
            ("\"store-a2\"", "\"store a/2\"", "use letters"),
            ("groups = 400", "groups = \"400\"", "a whole number"),
            ("cache_mb = 16384", "cache_mb = 16GB", "no quotes or unit"),
            ("cache_mb = 16384", "groups = 3", "set twice"),
            ("zone = \"a\"", "zone = a", "write zone = \"a\""),
            ("zone = \"a\"", "cache_mb = 5", "move it above"),
            ("groups = 400", "archive = \"/backups\"", "write s3://BUCKET"),
            ("groups = 400", "archive_key = \"key\"", "set archive to a URL"),
            ("etcd = [", "etcd = \"x\"\nother = [", "write etcd = [\"x\"]"),
        ] {
            let what = complaint(good, bad);
            assert!(what.contains(fix), "{what}");
        }
    }

    #[test]
    fn listening_beyond_loopback_needs_tls_or_consent() {
        let plain = format!("no_tls = true\n{EXAMPLE}");
        assert!(Cluster::parse(&plain).unwrap_err().1.contains("no TLS"));
        Cluster::parse(&format!("insecure = true\n{plain}")).unwrap();
    }
}
