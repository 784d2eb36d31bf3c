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
/// Nothing else changes the folder while it is mounted.
const VALID_FOR: Duration = Duration::from_secs(60);
/// The kernel's own cache would hide writes from this one.
const UNCACHED: FopenFlags = FopenFlags::FOPEN_DIRECT_IO;

pub struct Mounted(BackgroundSession);

/// Shows `folder` at `mount_point`. Needs root, or `fusermount3`.
pub fn mount(folder: &Path, mount_point: &Path) -> io::Result<Mounted> {
    fs::create_dir_all(folder)?;
    fs::create_dir_all(mount_point)?;
    let mut files = Files::default();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        files.add(entry.file_name(), File::options().read(true).write(true).open(entry.path())?)?;
    }
    let cache = WriteCache { folder: folder.to_owned(), files: Mutex::new(files) };
    fuser::spawn_mount(cache, mount_point, &fuser::Config::default()).map(Mounted)
}

impl Mounted {
    /// The process that used the folder must have ended.
    pub fn cut_power(self) -> io::Result<()> {
        self.0.umount_and_join()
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

struct WriteCache {
    folder: PathBuf,
    files: Mutex<Files>,
}

fn answer(reply: ReplyEmpty, outcome: io::Result<()>) {
    match outcome {
        Ok(()) => reply.ok(),
        Err(error) => reply.error(error.into()),
    }
}

impl Filesystem for WriteCache {
    /// The power cut. Half of the files lose all that is unsynced, and the others some of it.
    fn destroy(&self) {
        for file in self.files.lock().by_number.values_mut().filter(|_| rand::random()) {
            _ = file.write_back(rand::random);
        }
    }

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
