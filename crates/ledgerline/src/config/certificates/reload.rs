//! Taking up new certificates and revocations while the process runs.
//!
//! A thread compares the files' contents each second. That needs no signal, sees a swapped symbolic
//! link too, and keeps a slow disk away from every handshake.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use ledgerline_host::real::Revocations;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::load::{Files, Loaded, Pem};
use super::{REVOKED, revocation_list};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Files are replaced one at a time, so a process that starts meanwhile looks again after this long.
const SECOND_TRY_AFTER: Duration = Duration::from_millis(200);

/// The files that this process uses. All its connections share one entry for the same files.
static WATCHED: Mutex<Vec<Arc<Watched>>> = Mutex::new(Vec::new());

/// What a process says of its certificates.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    /// The time until the first of them expires, by the process's own clock.
    pub seconds_left: i64,
    /// Why the files on disk are not the ones in use.
    pub refusal: Option<String>,
}

/// Returns `None` if this process uses no certificate.
pub fn state() -> Option<State> {
    let all = WATCHED.lock();
    let expires = all.iter().map(|it| it.loaded().expires).min()?;
    Some(State {
        seconds_left: expires.as_second() - Timestamp::now().as_second(),
        refusal: all.iter().find_map(|it| it.refusal.lock().clone()),
    })
}

/// What one look at the files found. The two are judged apart, so that damage to one holds up
/// no change of the other.
#[derive(Clone, PartialEq)]
struct Found {
    pem: Result<Pem, String>,
    list: Result<Option<Vec<u8>>, String>,
}

fn describe(error: anyhow::Error) -> String {
    format!("{error:#}")
}

/// An etcd with an authority of its own has no part in the cluster's revocations.
fn read_list(files: &Files) -> anyhow::Result<Option<Vec<u8>>> {
    let is_ours = files.is_member || files.names == super::gateway::FILES;
    if is_ours { revocation_list::read(&files.folder) } else { Ok(None) }
}

pub struct Watched {
    files: Files,
    loaded: Mutex<Arc<Loaded>>,
    refusal: Mutex<Option<String>>,
}

/// Loads the files, unless this process already has, and follows them until it ends.
pub fn watch(files: Files) -> anyhow::Result<Arc<Watched>> {
    if let Some(watched) = WATCHED.lock().iter().find(|it| it.files == files) {
        return Ok(watched.clone());
    }
    let watched = Arc::new(Watched::open(files)?);
    WATCHED.lock().push(watched.clone());
    let followed = watched.clone();
    std::thread::Builder::new().name("certificates".into()).spawn(move || followed.follow())?;
    Ok(watched)
}

impl Watched {
    fn open(files: Files) -> anyhow::Result<Self> {
        let load = || {
            let loaded = files.load(files.read()?, Revocations::default())?;
            take_up_list(&files, &loaded, read_list(&files)?)?;
            anyhow::Ok(loaded)
        };
        let loaded = load().or_else(|_| {
            std::thread::sleep(SECOND_TRY_AFTER);
            load()
        });
        let loaded =
            loaded.with_context(|| format!("bad certificates in {}", files.folder.display()))?;
        Ok(Self { files, loaded: Mutex::new(Arc::new(loaded)), refusal: Mutex::default() })
    }

    pub fn loaded(&self) -> Arc<Loaded> {
        self.loaded.lock().clone()
    }

    fn follow(&self) {
        let mut earlier = None;
        loop {
            std::thread::sleep(LOOK_EVERY);
            let found = self.read();
            // Files count only once they stand still, since half of a list of authorities is valid too.
            if earlier.replace(found.clone()).is_some_and(|earlier| earlier == found) {
                self.consider(found);
            }
        }
    }

    fn read(&self) -> Found {
        Found {
            pem: self.files.read().map_err(describe),
            list: read_list(&self.files).map_err(describe),
        }
    }

    /// Refused files are tried again each time, as a certificate may not have been valid yet.
    fn consider(&self, found: Found) {
        // The certificate goes first, since the list may revoke the one that it replaces.
        let certificate = found.pem.and_then(|pem| self.take_up(pem).map_err(describe));
        let list = found
            .list
            .and_then(|list| take_up_list(&self.files, &self.loaded(), list).map_err(describe));
        let refusal = certificate.and(list).err();
        let earlier = std::mem::replace(&mut *self.refusal.lock(), refusal.clone());
        if let Some(why) = refusal.filter(|why| earlier.as_ref() != Some(why)) {
            tracing::warn!("keeping the old certificates: {why}");
        }
    }

    fn take_up(&self, pem: Pem) -> anyhow::Result<()> {
        let old = self.loaded();
        if pem != old.pem {
            let new = Arc::new(self.files.load_after(&old, pem)?);
            *self.loaded.lock() = new.clone();
            tracing::info!(file = %self.files.names[1], expires = %new.expires, "reloaded certificates");
        }
        Ok(())
    }
}

/// Adds a list's revocations to those in force. Fails if the list lacks any of those.
fn take_up_list(files: &Files, loaded: &Loaded, list: Option<Vec<u8>>) -> anyhow::Result<()> {
    let listed = revocation_list::decode(list.as_deref(), &loaded.pem.authority)?;
    let revocations = &loaded.revocations;
    let added = revocations.add(&listed);
    if added > 0 {
        tracing::info!(added, total = revocations.count(), "revoked certificates");
    }
    ensure!(!revocations.contains(&loaded.serial), "{} has been revoked", files.names[1]);
    let missing = revocations.count() - listed.len();
    ensure!(
        missing == 0,
        "{REVOKED} is missing or out of date: it lacks {missing} of the revocations in force"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use ledgerline_host::real::Serial;
    use rand::prelude::*;
    use tempfile::TempDir;

    use super::super::{AUTHORITY, CERTIFICATE, KEY, NODE_FILES};
    use super::*;
    use crate::config::secrets;

    fn new_folder() -> TempDir {
        let folder = TempDir::new().unwrap();
        secrets::create(folder.path(), &[], None).unwrap();
        folder
    }

    /// Has the process look at its files, and returns its complaint.
    fn look(watched: &Watched) -> String {
        watched.consider(watched.read());
        watched.refusal.lock().clone().unwrap_or_default()
    }

    #[test]
    fn a_file_that_is_cut_off_anywhere_missing_or_exposed_leaves_the_old_certificate() {
        let folder = new_folder();
        let watched = Watched::open(Files::of_member(folder.path())).unwrap();
        let old = watched.loaded();
        secrets::create(folder.path(), &[], None).unwrap();
        for name in NODE_FILES {
            let path = folder.path().join(name);
            let whole = fs::read_to_string(&path).unwrap();
            for length in 0..whole.trim_end().len() {
                fs::write(&path, &whole[..length]).unwrap();
                assert!(look(&watched).contains(name), "{name} at {length}: {}", look(&watched));
            }
            fs::remove_file(&path).unwrap();
            assert!(look(&watched).contains("cannot read"));
            fs::write(&path, whole).unwrap();
        }
        let set_mode = |mode| {
            fs::set_permissions(folder.path().join(KEY), PermissionsExt::from_mode(mode)).unwrap()
        };
        set_mode(0o644);
        assert!(look(&watched).contains("chmod 600"));
        assert!(Arc::ptr_eq(&old, &watched.loaded()));
        set_mode(0o600);
        assert_eq!(look(&watched), "");
        assert!(old.pem.key != watched.loaded().pem.key);
    }

    /// The model is the longest whole list that the process has been shown.
    #[test]
    fn no_order_of_old_damaged_and_missing_lists_brings_a_certificate_back() {
        let folder = new_folder();
        let (folder, path) = (folder.path(), folder.path().join(REVOKED));
        let (mut lists, mut serials) = (vec![fs::read(&path).unwrap()], Vec::new());
        for _ in 0..6 {
            let pem = secrets::read(folder, CERTIFICATE).unwrap();
            serials.push(
                Serial::of_certificate(&super::super::load::parse(&pem).unwrap()[0].der).unwrap(),
            );
            secrets::create(folder, &[], None).unwrap();
            secrets::revoke(folder, &[folder.join("replaced.pem")]).unwrap();
            lists.push(fs::read(&path).unwrap());
        }
        for seed in 0..40 {
            let mut random = StdRng::seed_from_u64(seed);
            fs::write(&path, &lists[0]).unwrap();
            let (watched, mut revoked) = (Watched::open(Files::of_member(folder)).unwrap(), 0);
            for _ in 0..20 {
                let length = random.random_range(0..lists.len());
                let mut list = lists[length].clone();
                let at = random.random_range(0..list.len());
                let fault = random.random_range(0..5);
                match fault {
                    0 => list.truncate(at),
                    1 => list[at] ^= 1 << random.random_range(0..8),
                    2 => drop(secrets::create(folder, &[], None)),
                    _ => {}
                }
                fs::write(&path, list).unwrap();
                if fault == 3 {
                    fs::remove_file(&path).unwrap();
                }
                let complaint = look(&watched);
                let revocations = &watched.loaded().revocations;
                let is_whole = match fault {
                    // A flipped bit may miss all that matters, as in the name of the algorithm.
                    1 => complaint.is_empty(),
                    _ => fault == 2 || fault == 4,
                };
                let is_sound = is_whole && length >= revoked || fault == 3 && revoked == 0;
                assert_eq!(complaint.is_empty(), is_sound, "seed {seed}: {complaint}");
                revoked = revoked.max(if is_whole { length } else { 0 });
                assert_eq!(revocations.count(), revoked, "seed {seed}");
                assert!(serials[..revoked].iter().all(|serial| revocations.contains(serial)));
            }
        }
    }

    #[test]
    fn another_authority_is_taken_up_only_after_it_has_been_trusted() {
        let (ours, theirs) = (new_folder(), new_folder());
        let watched = Watched::open(Files::of_member(ours.path())).unwrap();
        let (old, new) =
            (watched.read().pem.unwrap(), Files::of_member(theirs.path()).read().unwrap());
        let put = |authority: &str, certificate: &Pem, key: &Pem| {
            fs::write(ours.path().join(AUTHORITY), authority).unwrap();
            fs::write(ours.path().join(CERTIFICATE), &certificate.certificate).unwrap();
            fs::write(ours.path().join(KEY), &key.key).unwrap();
            look(&watched)
        };
        let both = format!("{}\n{}", old.authority, new.authority);
        assert!(put(&old.authority, &old, &new).contains("is not the key of"));
        assert!(put(&old.authority, &new, &new).contains("not a node's certificate"));
        assert!(put(&new.authority, &old, &old).contains("not a node's certificate"));
        assert!(put(&new.authority, &new, &new).contains("another authority"));
        assert!(put(&both, &new, &new).contains("another authority"));
        assert!(watched.loaded().pem == old);

        assert_eq!(put(&both, &old, &old), "");
        assert_eq!(put(&both, &new, &new), "");
        assert_eq!(put(&new.authority, &new, &new), "");
        assert!(watched.loaded().pem == new);
    }
}
