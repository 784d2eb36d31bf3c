//! Where a cluster is archived, and where a restored one came from.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use jiff::{Span, SpanRelativeTo};
use ledgerline_archive::{DEFAULT_RETENTION, Key, Location, Settings, Site, SiteId};
use ledgerline_host::Disk;
use ledgerline_host::real;
use ledgerline_host::real::Folder;
use ledgerline_protocol::origin::Origin;

use super::certificates::AUTHORITY;
use super::{Cluster, Role, secrets};

/// The settings of storage nodes' continuous backup.
#[derive(Clone, Default, clap::Args)]
pub struct ArchiveFlags {
    /// Back the volume up continuously, to s3://BUCKET/PREFIX or file:///FOLDER
    #[arg(long, value_name = "URL", value_parser = checked_url)]
    archive: Option<String>,
    /// How far back the archive reaches, as in 36h or 30d [default: 7d]
    #[arg(long, value_name = "TIME", value_parser = checked_retention)]
    archive_retention: Option<String>,
    /// Encrypt the archive with the 64 hex digits in this file, as from `openssl rand -hex 32`
    #[arg(long, value_name = "FILE", value_parser = absolute)]
    pub archive_key: Option<PathBuf>,
}

impl ArchiveFlags {
    pub fn names_url(&self) -> bool {
        self.archive.is_some()
    }

    /// Applies the flags that were given, and says whether that changed anything.
    pub fn apply(&self, cluster: &mut Cluster) -> bool {
        fn set<T: Clone + PartialEq>(setting: &mut Option<T>, flag: &Option<T>) -> bool {
            flag.is_some() && std::mem::replace(setting, flag.clone()) != *flag
        }
        set(&mut cluster.archive, &self.archive)
            | set(&mut cluster.archive_retention, &self.archive_retention)
            | set(&mut cluster.archive_key, &self.archive_key)
    }
}

pub fn absolute(path: &str) -> std::io::Result<PathBuf> {
    std::path::absolute(path)
}

pub fn checked_url(url: &str) -> Result<String, String> {
    real::check_object_store_url(url).map(|()| url.to_owned())
}

fn checked_retention(text: &str) -> Result<String, String> {
    length_of_time(text).map(|_| text.to_owned())
}

pub(super) fn length_of_time(text: &str) -> Result<Duration, String> {
    let span = text.parse::<Span>();
    let span = span.and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    let duration = span.ok().and_then(|span| Duration::try_from(span).ok());
    (duration.filter(|duration| !duration.is_zero()))
        .ok_or_else(|| format!("`{text}` is not a length of time; write it as 36h or 30d"))
}

/// Opens the store at a URL, and reads the key. It makes no request.
pub fn location(url: &str, key_file: Option<&Path>) -> anyhow::Result<Location> {
    let read_key = |path: &Path| {
        let key = secrets::read_private(path)?.parse::<Key>().ok();
        key.with_context(|| format!("{} must hold 64 hex digits", path.display()))
    };
    let key = key_file.map(read_key).transpose()?;
    Ok(Location { url: url.to_owned(), store: real::object_store(url)?, key })
}

pub fn location_of(origin: &Origin) -> anyhow::Result<Location> {
    location(&origin.url, origin.key_file.as_deref().map(Path::new))
}

/// Lets a storage node reach whichever archive a restore names.
#[derive(Debug)]
pub struct RealOrigins;

impl ledgerline_storage::Origins for RealOrigins {
    fn locate(&self, origin: &Origin) -> Result<Location, String> {
        location_of(origin).map_err(|error| format!("{error:#}"))
    }
}

impl Cluster {
    pub fn archive_location(&self) -> anyhow::Result<Option<Location>> {
        self.archive.as_ref().map(|url| location(url, self.archive_key.as_deref())).transpose()
    }

    pub fn archive_settings(&self) -> anyhow::Result<Option<Settings>> {
        let Some(location) = self.archive_location()? else { return Ok(None) };
        let retention =
            self.archive_retention.as_deref().map_or(Ok(DEFAULT_RETENTION), length_of_time);
        Ok(Some(Settings {
            location,
            site: self.site()?,
            retention: retention.map_err(|why| anyhow!(why))?,
            tuning: Default::default(),
        }))
    }

    /// A cluster without TLS has no keys to tell it from its copy, so its embedded store does for both.
    pub fn site(&self) -> anyhow::Result<Site> {
        let mut etcd = self.etcd.clone();
        etcd.sort_unstable();
        etcd.extend(self.etcd_prefix.clone());
        let metadata = self.meta.as_ref().map_or(etcd.join(" "), ToString::to_string);
        let Some(folder) = self.secrets.as_ref().filter(|_| self.uses_tls()) else {
            let embedded = self.with_role(Role::Meta).next().map(|it| it.advertised().to_string());
            let id = SiteId::new(embedded.unwrap_or_default().as_bytes(), metadata.as_bytes());
            return Ok(Site::new(move || id));
        };
        let path = folder.join(AUTHORITY);
        let keys =
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let last_keys = parking_lot::Mutex::new(keys);
        Ok(Site::new(move || {
            let mut keys = last_keys.lock();
            // The file may be away for a moment while it is replaced.
            if let Ok(read) = std::fs::read(&path) {
                *keys = read;
            }
            SiteId::new(&keys, metadata.as_bytes())
        }))
    }

    /// Returns the directory that holds the embedded store's, with its fingerprint, if no other machine can use that store.
    pub fn local_directory(&self) -> Option<(String, Option<u64>)> {
        let store = self.with_role(Role::Meta).find(|it| it.advertised().is_loopback())?;
        let path = store.data.as_ref()?.parent()?.canonicalize().ok()?;
        let fingerprint = Folder::read_only(&path).ok().and_then(|it| it.fingerprint());
        Some((path.to_string_lossy().into_owned(), fingerprint))
    }

    /// Fails with the key that is wrong, and how.
    pub(super) fn check_archive(&self) -> Result<(), (&'static str, String)> {
        self.archive.as_deref().map(checked_url).transpose().map_err(|why| ("archive", why))?;
        let retention = self.archive_retention.as_deref().map(length_of_time).transpose();
        retention.map_err(|why| ("archive_retention", why))?;
        let stray = match (&self.archive, &self.archive_key, &self.archive_retention) {
            (None, Some(_), _) => "archive_key",
            (None, _, Some(_)) => "archive_retention",
            _ => return Ok(()),
        };
        Err((stray, format!("nothing is backed up yet; set archive to a URL, or drop {stray}")))
    }
}

/// A time in microseconds since 1970, which prints as `--to-time` takes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment(pub i64);

impl std::str::FromStr for Moment {
    type Err = &'static str;

    /// Reads RFC 3339, and what PostgreSQL prints. A time without an offset is in UTC.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim().trim_end_matches("UTC").trim_end();
        let time = text.parse::<jiff::Timestamp>().or_else(|_| format!("{text}Z").parse());
        let time = time.map_err(|_| "write it as 2027-01-31T14:05:00Z, or as SELECT now() does")?;
        Ok(Self(time.as_microsecond()))
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match jiff::Timestamp::from_microsecond(self.0) {
            Ok(time) => write!(f, "{time:.6}"),
            Err(_) => write!(f, "{} µs after 1970", self.0),
        }
    }
}

impl serde::Serialize for Moment {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_postgresql_or_rfc_3339_writes_it() {
        for text in [
            "2027-01-31T14:05:00.25Z",
            "2027-01-31 14:05:00.25+00",
            "2027-01-31 19:35:00.250000+05:30",
            "2027-01-31 14:05:00.25 UTC",
            "2027-01-31 14:05:00.25",
        ] {
            assert_eq!(text.parse::<Moment>().unwrap().to_string(), "2027-01-31T14:05:00.250000Z");
        }
        for text in ["yesterday", "2027-01-31", "2027-01-31 14:05 PST", "1800000000"] {
            assert!(text.parse::<Moment>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_copy_is_known_by_its_own_etcd_as_soon_as_it_has_its_own_keys() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let set_keys =
            |at: usize, keys| std::fs::write(folders[at].path().join(AUTHORITY), keys).unwrap();
        let [original, copy] = [0, 1].map(|at| {
            set_keys(at, "first");
            let (secrets, etcd) =
                (Some(folders[at].path().into()), vec![format!("http://127.0.0.1:{at}")]);
            Cluster { secrets, etcd, ..Cluster::default() }.site().unwrap()
        });
        assert!(!copy.id().is_other_than(original.id()));
        set_keys(1, "second");
        assert!(copy.id().is_other_than(original.id()));
    }

    #[test]
    fn retention_needs_a_unit_of_fixed_length() {
        assert_eq!(length_of_time("1d 12h"), Ok(Duration::from_secs(36 * 3600)));
        for text in ["7", "0s", "-1d", "1mo"] {
            assert!(length_of_time(text).is_err(), "{text}");
        }
    }
}
