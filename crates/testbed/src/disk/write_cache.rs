//! A data folder behind a write cache that a power cut empties. `kill -9` alone keeps all that a
//! process wrote, and so cannot tell a missing fsync from a present one.
//!
//! This is a FUSE file system over one flat folder. Contents reach the folder only when they are
//! synced. Names reach it at once, so a missing sync of the folder itself is left to the simulator.

use std::collections::{BTreeMap, HashMap};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use fuser::{
    BackgroundSession, BsdFileFlags, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags,
    Generation, INodeNo, LockOwner, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate,
    ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyOpen, ReplyStatfs, ReplyWrite, Request,
    TimeOrNow, WriteFlags,
};
use parking_lot::Mutex;

/// What a disk writes whole or not at all.
const BLOCK: u64 = 4096;
/// The folder may be wiped or restored while the power is off, so the kernel is to remember no name.
const VALID_FOR: Duration = Duration::ZERO;
/// The kernel's own cache would hide writes from this one.
const UNCACHED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

/// It stays mounted through power cuts, since an unmount waits for any namespace that has a copy.
pub struct Mounted {
    cache: WriteCache,
    _session: BackgroundSession,
}

/// Shows `folder` at `mount_point`, once it has power. Needs root, or `fusermount3`.
pub fn mount(folder: &Path, mount_point: &Path) -> io::Result<Mounted> {
    fs::create_dir_all(mount_point)?;
    let cache = WriteCache { folder: folder.to_owned(), files: Arc::default() };
    let session = fuser::spawn_mount(cache.clone(), mount_point, &fuser::Config::default())?;
    Ok(Mounted { cache, _session: session })
}

impl Mounted {
    pub fn power_on(&self) -> io::Result<()> {
        let mut files = self.cache.files.lock();
        fs::create_dir_all(&self.cache.folder)?;
        for entry in fs::read_dir(&self.cache.folder)? {
            let entry = entry?;
            let stored = File::options().read(true).write(true).open(entry.path())?;
            files.add(entry.file_name(), stored)?;
        }
        Ok(())
    }

    /// Half of the files lose all that is unsynced, and the others some of it. The process that
    /// used the folder must have ended.
    pub fn cut_power(&self) -> io::Result<()> {
        let mut files = self.cache.files.lock();
        files.names.clear();
        let mut torn =
            std::mem::take(&mut files.by_number).into_values().filter(|_| rand::random());
        torn.try_for_each(|mut file| file.write_back(rand::random))
    }
}

struct CachedFile {
    stored: File,
    size: u64,
    /// Whole blocks, by offset.
    unsynced: BTreeMap<u64, Vec<u8>>,
}

impl CachedFile {
    fn block(&self, start: u64) -> io::Result<Vec<u8>> {
        if let Some(block) = self.unsynced.get(&start) {
            return Ok(block.clone());
        }
        let mut block = vec![0; BLOCK as usize];
        // What lies past the stored end is zeros.
        _ = self.stored.read_at(&mut block, start)?;
        Ok(block)
    }

    fn read(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let (skip, length) = (offset % BLOCK, length.min(self.size.saturating_sub(offset)));
        let mut bytes = Vec::new();
        for start in (offset - skip..offset + length).step_by(BLOCK as usize) {
            bytes.extend(self.block(start)?);
        }
        Ok(bytes.get(skip as usize..(skip + length) as usize).unwrap_or_default().to_vec())
    }

    fn write(&mut self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let skip = offset % BLOCK;
            let (part, rest) = bytes.split_at(bytes.len().min((BLOCK - skip) as usize));
            let mut block = self.block(offset - skip)?;
            block[skip as usize..][..part.len()].copy_from_slice(part);
            self.unsynced.insert(offset - skip, block);
            (offset, bytes) = (offset + part.len() as u64, rest);
            self.size = self.size.max(offset);
        }
        Ok(())
    }

    /// Takes effect at once, as names do.
    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.unsynced.split_off(&size);
        if let Some(last) = self.unsynced.get_mut(&(size - size % BLOCK)) {
            last[(size % BLOCK) as usize..].fill(0);
        }
        self.size = size;
        self.stored.set_len(size)
    }

    /// Stores the unsynced blocks that `lands` picks, and forgets the rest.
    fn write_back(&mut self, mut lands: impl FnMut() -> bool) -> io::Result<()> {
        for (start, block) in std::mem::take(&mut self.unsynced).into_iter().filter(|_| lands()) {
            self.stored.write_all_at(&block[..BLOCK.min(self.size - start) as usize], start)?;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Files {
    names: HashMap<OsString, INodeNo>,
    /// Also those that are removed and still open.
    by_number: HashMap<INodeNo, CachedFile>,
    ever_added: u64,
    /// The names as they were when a listing began.
    listing: Vec<(OsString, INodeNo)>,
}

impl Files {
    fn add(&mut self, name: OsString, stored: File) -> io::Result<INodeNo> {
        self.ever_added += 1;
        let (number, size) = (INodeNo(INodeNo::ROOT.0 + self.ever_added), stored.metadata()?.len());
        self.by_number.insert(number, CachedFile { stored, size, unsynced: BTreeMap::new() });
        self.names.insert(name, number);
        Ok(number)
    }

    fn get(&mut self, number: INodeNo) -> io::Result<&mut CachedFile> {
        self.by_number.get_mut(&number).ok_or(io::ErrorKind::NotFound.into())
    }

    fn attributes(&self, number: INodeNo) -> FileAttr {
        let (file, never) = (self.by_number.get(&number), SystemTime::UNIX_EPOCH);
        let size = file.map_or(0, |file| file.size);
        FileAttr {
            ino: number,
            size,
            blocks: size.div_ceil(512),
            atime: never,
            mtime: never,
            ctime: never,
            crtime: never,
            kind: if file.is_some() { FileType::RegularFile } else { FileType::Directory },
            perm: 0o700,
            nlink: 1,
            uid: rustix::process::getuid().as_raw(),
            gid: rustix::process::getgid().as_raw(),
            rdev: 0,
            blksize: BLOCK as u32,
            flags: 0,
        }
    }
}

#[derive(Clone)]
struct WriteCache {
    folder: PathBuf,
    files: Arc<Mutex<Files>>,
}

fn answer(reply: ReplyEmpty, outcome: io::Result<()>) {
    match outcome {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error.into()),
    }
}

impl Filesystem for WriteCache {
    fn fsync(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        answer(reply, self.files.lock().get(number).and_then(|file| file.write_back(|| true)));
    }

    fn write(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.files.lock().get(number).and_then(|file| file.write(offset, bytes)) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(error) => reply.error(error.into()),
        }
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        match self.files.lock().get(number).and_then(|file| file.read(offset, length.into())) {
            Ok(bytes) => reply.data(&bytes),
            Err(error) => reply.error(error.into()),
        }
    }

    fn setattr(
        &self,
        _: &Request,
        number: INodeNo,
        _: Option<u32>,
        _: Option<u32>,
        _: Option<u32>,
        size: Option<u64>,
        _: Option<TimeOrNow>,
        _: Option<TimeOrNow>,
        _: Option<SystemTime>,
        _: Option<FileHandle>,
        _: Option<SystemTime>,
        _: Option<SystemTime>,
        _: Option<SystemTime>,
        _: Option<BsdFileFlags>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let mut files = self.files.lock();
        match size.map_or(Ok(()), |size| files.get(number)?.truncate(size)) {
            Ok(()) => reply.attr(&VALID_FOR, &files.attributes(number)),
            Err(error) => reply.error(error.into()),
        }
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&VALID_FOR, &self.files.lock().attributes(number));
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let files = self.files.lock();
        match files.names.get(name) {
            Some(&number) => reply.entry(&VALID_FOR, &files.attributes(number), Generation(0)),
            None => reply.error(Errno::ENOENT),
        }
    }

    fn forget(&self, _: &Request, number: INodeNo, _: u64) {
        let mut files = self.files.lock();
        if !files.names.values().any(|&named| named == number) {
            files.by_number.remove(&number);
        }
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), UNCACHED);
    }

    fn create(
        &self,
        _: &Request,
        _: INodeNo,
        name: &OsStr,
        _: u32,
        _: u32,
        _: i32,
        _: bool,
        _: Owner,
        reply: ReplyCreate,
    ) {
        let mut files = self.files.lock();
        let stored = File::create_new(self.folder.join(name));
        match stored.and_then(|stored| files.add(name.to_owned(), stored)) {
            Ok(number) => {
                let attributes = files.attributes(number);
                reply.created(&VALID_FOR, &attributes, Generation(0), FileHandle(0), UNCACHED);
            }
            Err(error) => reply.error(error.into()),
        }
    }

    fn unlink(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.files.lock().names.remove(name);
        answer(reply, fs::remove_file(self.folder.join(name)));
    }

    fn rename(
        &self,
        _: &Request,
        _: INodeNo,
        from: &OsStr,
        _: INodeNo,
        to: &OsStr,
        _: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let names = &mut self.files.lock().names;
        names.remove(from).and_then(|number| names.insert(to.to_owned(), number));
        answer(reply, fs::rename(self.folder.join(from), self.folder.join(to)));
    }

    fn readdir(&self, _: &Request, _: INodeNo, _: FileHandle, at: u64, mut reply: ReplyDirectory) {
        let mut files = self.files.lock();
        if at == 0 {
            files.listing = files.names.clone().into_iter().collect();
        }
        for (next, (name, number)) in (1..).zip(&files.listing).skip(at as usize) {
            if reply.add(*number, next, FileType::RegularFile, name) {
                break;
            }
        }
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        match rustix::fs::statvfs(&self.folder) {
            Ok(it) => {
                let block = it.f_frsize as u32;
                reply.statfs(it.f_blocks, it.f_bfree, it.f_bavail, 0, 0, block, 255, block);
            }
            Err(error) => reply.error(io::Error::from(error).into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_reads_back_every_write_and_stores_only_those_that_were_synced() {
        let stored = tempfile::tempfile().unwrap();
        let mut file = CachedFile { stored, size: 0, unsynced: BTreeMap::new() };
        file.write(10, &[1; 5000]).unwrap();
        file.write_back(|| true).unwrap();
        file.write(4000, &[2; 6000]).unwrap();
        assert_eq!(file.read(3999, 20_000).unwrap(), [&[1][..], &[2; 6000]].concat());

        file.write_back(|| false).unwrap();
        file.size = file.stored.metadata().unwrap().len();
        assert_eq!(file.read(0, 20_000).unwrap(), [&[0; 10][..], &[1; 5000]].concat());
    }
}
