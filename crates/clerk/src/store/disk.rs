//! The one file that a clerk keeps.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// The next draft keeps this much room, so that a file that a burst has swollen can shrink on a disk that is full.
const SPARE_BYTES: u32 = 1 << 20;

pub trait Disk {
    /// None if there is no file.
    fn read(&mut self) -> io::Result<Option<Vec<u8>>>;
    /// After a power cut the file holds either what it held before, or all of `bytes`.
    fn replace(&mut self, bytes: &[u8]) -> io::Result<()>;
    /// It is called only after [`Self::replace`].
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
}

pub struct FileDisk {
    directory: PathBuf,
    file: Option<File>,
}

impl FileDisk {
    pub const NAME: &str = "clerk.log";

    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned(), file: None }
    }

    fn file(&self) -> io::Result<&File> {
        self.file.as_ref().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl Disk for FileDisk {
    fn read(&mut self) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.directory.join(Self::NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.map(Some),
        }
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file = None;
        fs::create_dir_all(&self.directory)?;
        let path = self.directory.join(Self::NAME);
        let draft = path.with_extension("new");
        let mut file = File::options().write(true).create(true).truncate(false).open(&draft)?;
        file.write_all(bytes).inspect_err(|_| drop(file.set_len(SPARE_BYTES.into())))?;
        file.set_len(bytes.len() as u64)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(&self.directory)?.sync_all()?;
        let _ = File::create(draft).map(|it| nix::fcntl::posix_fallocate(it, 0, SPARE_BYTES.into()));
        self.file = Some(file);
        Ok(())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file()?.write_all_at(bytes, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file()?.sync_data()
    }
}
