//! The sizes of the nodes' caches, where `cache_mb` and `storage_cache_mb` do not give them.

use std::ops::RangeInclusive;
use std::path::Path;

use ledgerline_memory::DEFAULT_LIMIT_BYTES;

use super::{Cluster, Node, Role};

const LEAST_MB: u64 = 128;
/// For the nodes that `up` starts, on a machine that has other uses.
const LOCAL_MB: RangeInclusive<u64> = LEAST_MB..=16_384;
/// For a node that cannot tell how much memory there is, or how many others share it.
const MODEST_MB: u64 = 2048;
/// A smaller share of a machine than this leaves storage its own default.
const LEAST_STORAGE_MB: u64 = 256;
/// Beside its cache, a storage node that archives needs this, and a byte for every so many that it stores.
const STORAGE_BASE_MB: u64 = 1600;
const STORED_PER_MEMORY: u64 = 1024;

/// What a storage node can tell of where it runs.
#[derive(Clone, Copy)]
struct Machine {
    memory_mb: u64,
    disk_mb: u64,
    /// Whether that memory may also be counted by nodes that go by other hosts' names.
    may_have_strangers: bool,
}

impl Cluster {
    pub fn cache_bytes(&self, node: &Node) -> usize {
        let default = || memory_mb().map_or(MODEST_MB, |memory| self.share_mb(node, memory));
        (self.cache_mb.map_or_else(default, u64::from) as usize) << 20
    }

    /// `None` stands for storage's own default.
    pub fn storage_cache_bytes(&self, node: &Node) -> Option<usize> {
        let default = || {
            let disk = rustix::fs::statvfs(node.data.as_ref()?).ok()?;
            let machine = Machine {
                memory_mb: memory_mb()?,
                disk_mb: disk.f_blocks.saturating_mul(disk.f_frsize) >> 20,
                may_have_strangers: is_container_without_limit(Path::new("/")),
            };
            self.storage_share_mb(node, machine)
        };
        Some((self.storage_cache_mb.map(u64::from).or_else(default)? as usize) << 20)
    }

    /// Storage nodes on loopback keep the default cache, on a machine that has other uses. But without a filter,
    /// each insert of a random key reads a disk, so they also share a sixteenth of the memory for those alone.
    /// It is taken only as such keys come.
    pub fn storage_filter_bytes(&self, node: &Node) -> usize {
        let is_wanted = self.storage_cache_mb.is_none() && node.advertised().is_loopback();
        let nodes = self.with_role(Role::Storage).count() as u64;
        let share = memory_mb().filter(|_| is_wanted).and_then(|it| (it / 16).checked_div(nodes));
        (share.unwrap_or(0) as usize) << 20
    }

    /// A machine's storage nodes share a third of its memory, since random keys need filters in proportion
    /// to the data. Beside a database node, or others that cannot be counted, they share a sixteenth. On
    /// loopback the default stays.
    fn storage_share_mb(&self, node: &Node, machine: Machine) -> Option<u64> {
        let address = node.advertised();
        let here = |role| {
            self.with_role(role).filter(|it| it.advertised().host == address.host).count() as u64
        };
        // Flags list no nodes.
        let has_machine =
            here(Role::Storage) > 0 && here(Role::Db) == 0 && !machine.may_have_strangers;
        let own_mb = machine.memory_mb / here(Role::Storage).max(1);
        let spare_mb = own_mb.saturating_sub(STORAGE_BASE_MB + machine.disk_mb / STORED_PER_MEMORY);
        let share = spare_mb.min(own_mb / if has_machine { 3 } else { 16 });
        (!address.is_loopback() && share > LEAST_STORAGE_MB).then_some(share)
    }

    /// What `up` gives each database node. They share two thirds of the memory, and the rest is for
    /// storage and clients.
    pub fn local_cache_mb(&self) -> Option<u32> {
        let share = memory_mb()? * 2 / 3 / self.with_role(Role::Db).count() as u64;
        Some(share.clamp(*LOCAL_MB.start(), *LOCAL_MB.end()) as u32)
    }

    /// A machine's database nodes share half of its memory, or less if their clients may hold the rest.
    fn share_mb(&self, node: &Node, memory_mb: u64) -> u64 {
        let address = node.advertised();
        let sharers = self.with_role(Role::Db).filter(|it| it.advertised().host == address.host);
        let own_mb = memory_mb / sharers.count().max(1) as u64;
        let clients_mb = self.client_memory_mb.map_or(DEFAULT_LIMIT_BYTES as u64 >> 20, u64::from);
        let spare_mb = own_mb.saturating_sub(clients_mb) * 3 / 4;
        let share = (own_mb / 2).clamp(LEAST_MB, spare_mb.max(MODEST_MB));
        // On loopback the whole cluster is on this machine, and flags do not say how large it is.
        if address.is_loopback() { share.min(MODEST_MB) } else { share }
    }
}

/// A machine's own root group has no such file.
fn is_container_without_limit(root: &Path) -> bool {
    let limit = std::fs::read_to_string(root.join("sys/fs/cgroup/memory.max"));
    limit.is_ok_and(|limit| limit.trim() == "max")
}

fn memory_mb() -> Option<u64> {
    memory_mb_under(Path::new("/"))
}

/// The machine's memory, or the lowest limit of a container or service that this process is in.
fn memory_mb_under(root: &Path) -> Option<u64> {
    let read = |path: &Path| std::fs::read_to_string(root.join(path)).ok();
    let machine_kb: u64 = read("proc/meminfo".as_ref())?.split_whitespace().nth(1)?.parse().ok()?;
    let groups = read("proc/self/cgroup".as_ref()).unwrap_or_default();
    let own_group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
    let files = Path::new(own_group).ancestors().map(|group| group.join("memory.max"));
    let limits = files.chain(["memory/memory.limit_in_bytes".into()]).filter_map(|file| {
        read(&Path::new("sys/fs/cgroup").join(file))?.trim().parse::<u64>().ok()
    });
    Some(limits.fold(machine_kb << 10, u64::min) >> 20)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_database_nodes_of_a_machine_share_half_of_it() {
        let node = |host| format!("[[node]]\nname = 'db'\nrole = 'db'\nlisten = '{host}:7000'\n");
        let file = ["alone", "shared", "shared", "127.0.0.1"].map(node).concat();
        let cluster: Cluster = toml::from_str(&file).unwrap();
        let shares =
            |memory| Vec::from_iter(cluster.nodes.iter().map(|it| cluster.share_mb(it, memory)));
        assert_eq!(shares(65_536), [32_768, 16_384, 16_384, 2048]);
        assert_eq!(shares(8192), [3072, 2048, 2048, 2048]);
        assert_eq!(shares(400), [200, 128, 128, 200]);
    }

    #[test]
    fn the_storage_nodes_of_a_machine_share_a_third_of_it() {
        let node = |(role, host)| {
            format!("[[node]]\nname = 'n'\nrole = '{role}'\nlisten = '{host}:7000'\n")
        };
        let stores =
            ["alone", "shared", "shared", "mixed", "127.0.0.1"].map(|host| ("storage", host));
        let file = stores.map(node).concat() + &node(("db", "mixed"));
        let cluster: Cluster = toml::from_str(&file).unwrap();
        let shares = |cluster_known: &Cluster, machine| {
            let share = |node| cluster_known.storage_share_mb(node, machine);
            Vec::from_iter(cluster.nodes[..5].iter().map(share))
        };
        let large = Machine { memory_mb: 49_152, disk_mb: 1 << 20, may_have_strangers: false };
        assert_eq!(
            shares(&cluster, large),
            [Some(16_384), Some(8192), Some(8192), Some(3072), None]
        );
        // Neither flags nor containers' names say which nodes share a machine.
        assert_eq!(shares(&Cluster::default(), large)[..4], [Some(3072); 4]);
        assert_eq!(shares(&cluster, Machine { may_have_strangers: true, ..large })[0], Some(3072));
        // These have only what the manual asks for, with an archive.
        for (memory_mb, disk_mb) in [(1800, 0), (1800 + 8 * 1024, 8 << 20)] {
            assert_eq!(shares(&cluster, Machine { memory_mb, disk_mb, ..large }), [None; 5]);
        }
    }

    #[test]
    fn only_a_container_has_a_limit_at_its_root() {
        let root = tempfile::tempdir().unwrap();
        let groups = root.path().join("sys/fs/cgroup");
        std::fs::create_dir_all(&groups).unwrap();
        assert!(!is_container_without_limit(root.path()));
        for (limit, is_without) in [("max\n", true), ("4294967296\n", false)] {
            std::fs::write(groups.join("memory.max"), limit).unwrap();
            assert_eq!(is_container_without_limit(root.path()), is_without);
        }
    }

    #[test]
    fn the_lowest_limit_around_the_process_counts() {
        let root = tempfile::tempdir().unwrap();
        let memory_with = |path: &str, text: &str| {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
            memory_mb_under(root.path())
        };
        assert_eq!(memory_with("proc/self/cgroup", "0::/slice/service\n"), None);
        assert_eq!(memory_with("proc/meminfo", "MemTotal:  8388608 kB\n"), Some(8192));
        assert_eq!(memory_with("sys/fs/cgroup/slice/service/memory.max", "max\n"), Some(8192));
        assert_eq!(memory_with("sys/fs/cgroup/memory.max", "4294967296\n"), Some(4096));
        assert_eq!(memory_with("sys/fs/cgroup/slice/memory.max", "1073741824\n"), Some(1024));
    }
}
