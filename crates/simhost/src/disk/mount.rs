//! A drive as one process sees it. Each call takes time, and takes effect at its end.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use ledgerline_host::{Birth, Disk, File, Memo};
use parking_lot::Mutex;

use super::content::Inode;
use super::{Claim, DiskConditions, Drive, FailedSync, NameChange, State};
use crate::executor::TaskSet;

const FREE_BYTES: u64 = 1 << 40;

#[derive(Clone)]
pub(super) struct Mount {
    pub drive: Drive,
    pub process: Arc<TaskSet>,
}

struct Handle {
    mount: Mount,
    inode: Arc<Mutex<Inode>>,
    claim: OnceLock<Arc<Claim>>,
}

struct NamedMemo {
    mount: Mount,
    name: String,
}

impl Mount {
    fn call<'a, T>(
        &'a self,
        effect: impl FnOnce(&mut State) -> io::Result<T> + Send + 'a,
    ) -> BoxFuture<'a, io::Result<T>> {
        self.timed(|conditions| &conditions.latency, effect)
    }

    fn timed<'a, T>(
        &'a self,
        latency: fn(&DiskConditions) -> &Range<Duration>,
        effect: impl FnOnce(&mut State) -> io::Result<T> + Send + 'a,
    ) -> BoxFuture<'a, io::Result<T>> {
        Box::pin(async move {
            let Drive { executor, state } = &self.drive;
            let latency = {
                let state = &mut *state.lock();
                state.rng.duration(latency(&state.conditions).clone())
            };
            executor.sleep(latency).await;
            if !self.process.is_alive() {
                return Err(io::Error::other("the process has ended"));
            }
            effect(&mut state.lock())
        })
    }

    fn handle(&self, inode: Arc<Mutex<Inode>>) -> Arc<dyn File> {
        Arc::new(Handle { mount: self.clone(), inode, claim: OnceLock::new() })
    }
}

impl State {
    fn free_bytes(&self) -> u64 {
        let claimed = self.claimed.iter().filter_map(Weak::upgrade).map(|claim| claim.0.clone());
        let used = || {
            self.names.values().cloned().chain(claimed).map(|inode| inode.lock().cached.size).sum()
        };
        let free = self.conditions.capacity.map_or(FREE_BYTES, |it| it.saturating_sub(used()));
        if self.conditions.full { 0 } else { free }
    }

    fn find(&self, name: &str) -> io::Result<Arc<Mutex<Inode>>> {
        Ok(self.names.get(name).ok_or(ErrorKind::NotFound)?.clone())
    }
}

impl Disk for Mount {
    fn create<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>> {
        self.call(move |state| {
            if state.conditions.full {
                return Err(ErrorKind::StorageFull.into());
            }
            let inode = Arc::new(Mutex::new(Inode::empty(state.name_changes)));
            state.change_names(NameChange {
                unlink: None,
                link: Some((name.into(), inode.clone())),
            });
            Ok(self.handle(inode))
        })
    }

    fn open<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Arc<dyn File>>> {
        self.call(move |state| Ok(self.handle(state.find(name)?)))
    }

    fn rename<'a>(&'a self, from: &'a str, to: &'a str) -> BoxFuture<'a, io::Result<()>> {
        self.call(move |state| {
            let link = Some((to.into(), state.find(from)?));
            state.change_names(NameChange { unlink: Some(from.into()), link });
            Ok(())
        })
    }

    fn remove<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<()>> {
        self.call(move |state| {
            state.find(name)?;
            state.change_names(NameChange { unlink: Some(name.into()), link: None });
            Ok(())
        })
    }

    fn list(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        self.call(|state| Ok(state.names.keys().cloned().collect()))
    }

    fn sync_names(&self) -> BoxFuture<'_, io::Result<()>> {
        let changes = self.drive.state.lock().name_changes;
        let sync = move |state: &mut State| {
            state.sync_names(changes);
            Ok(())
        };
        self.timed(|conditions| &conditions.sync_latency, sync)
    }

    fn free_bytes(&self) -> BoxFuture<'_, io::Result<u64>> {
        self.call(|state| Ok(state.free_bytes()))
    }

    fn fingerprint(&self) -> Option<u64> {
        self.drive.state.lock().conditions.fingerprint
    }

    fn serial(&self, _name: &str) -> Option<u64> {
        self.drive.state.lock().conditions.serial
    }

    fn birth(&self, name: &str) -> Birth {
        let state = self.drive.state.lock();
        let born = state.names.get(name).map(|inode| inode.lock().cached.born);
        let time = born.map(|it| it + state.conditions.birth_error);
        Birth {
            fingerprint: time.filter(|_| state.conditions.shows_births),
            generation: born.filter(|_| state.conditions.shows_generations),
        }
    }

    fn memo(&self, name: &str) -> io::Result<Box<dyn Memo>> {
        Ok(Box::new(NamedMemo { mount: self.clone(), name: name.to_owned() }))
    }

    fn shared_memo(&self, name: &str) -> io::Result<Box<dyn Memo>> {
        let drive = self.drive.state.lock().neighbour.clone().unwrap_or_else(|| self.drive.clone());
        Self { drive, ..self.clone() }.memo(&format!("shared-{name}"))
    }

    fn vm_generation(&self) -> Option<u64> {
        self.drive.state.lock().conditions.vm_generation
    }
}

impl Memo for NamedMemo {
    fn read(&self) -> Option<Vec<u8>> {
        self.mount.drive.state.lock().memos.get(&self.name).cloned()
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        if self.mount.process.is_alive() {
            self.mount.drive.state.lock().memos.insert(self.name.clone(), bytes.to_vec());
        }
        Ok(())
    }
}

impl File for Handle {
    fn read_at<'a>(&'a self, offset: u64, buffer: &'a mut [u8]) -> BoxFuture<'a, io::Result<()>> {
        self.mount.call(move |_| {
            let content = &self.inode.lock().cached;
            if !buffer.is_empty() && offset.saturating_add(buffer.len() as u64) > content.size {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            content.read(offset, buffer);
            Ok(())
        })
    }

    fn write_at<'a>(&'a self, offset: u64, bytes: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        self.mount.call(move |state| {
            let free = state.free_bytes();
            let mut inode = self.inode.lock();
            let growth = (offset + bytes.len() as u64).saturating_sub(inode.cached.size);
            if growth > free || (state.conditions.full && state.conditions.copy_on_write) {
                // A write that finds the disk full may already have stored a part.
                let stored = if state.rng.chance(0.2) { state.rng.below(bytes.len()) } else { 0 };
                inode.write(offset, &bytes[..stored]);
                return Err(ErrorKind::StorageFull.into());
            }
            inode.write(offset, bytes);
            Ok(())
        })
    }

    fn size(&self) -> BoxFuture<'_, io::Result<u64>> {
        self.mount.call(|_| Ok(self.inode.lock().cached.size))
    }

    fn truncate(&self, size: u64) -> BoxFuture<'_, io::Result<()>> {
        self.mount.call(move |_| {
            self.inode.lock().truncate(size);
            Ok(())
        })
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        let changes = self.inode.lock().changes;
        let sync = move |state: &mut State| {
            state.syncs += 1;
            let mut inode = self.inode.lock();
            let Some(failure) = state.conditions.failed_sync else {
                inode.sync(changes);
                return Ok(());
            };
            inode.write_back_partly(&mut state.rng);
            if failure == FailedSync::DropsCache {
                inode.drop_cache();
            }
            Err(io::Error::other("input/output error"))
        };
        self.mount.timed(|conditions| &conditions.sync_latency, sync)
    }

    fn claim_if_removed(&self) -> bool {
        let mut state = self.mount.drive.state.lock();
        let is_removed = !state.names.values().any(|named| Arc::ptr_eq(named, &self.inode));
        state.claimed.retain(|inode| inode.strong_count() > 0);
        if is_removed {
            state
                .claimed
                .push(Arc::downgrade(self.claim.get_or_init(|| Claim(self.inode.clone()).into())));
        }
        is_removed
    }

    fn inode(&self) -> Option<u64> {
        Some(Arc::as_ptr(&self.inode).addr() as u64)
    }
}
