//! The one file that a clerk keeps.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use evencast_durable::{DurableFile, RealDisk, make_folder, rename};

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
    device: Arc<dyn evencast_durable::Disk>,
    file: Option<DurableFile>,
}

impl FileDisk {
    pub const NAME: &str = "clerk.log";

    pub fn new(directory: &Path) -> Self {
        Self::on(Arc::new(RealDisk), directory)
    }

    pub(crate) fn on(device: Arc<dyn evencast_durable::Disk>, directory: &Path) -> Self {
        Self { directory: directory.to_owned(), device, file: None }
    }

    fn file(&self) -> io::Result<&DurableFile> {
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
        if self.file.take().is_none() || !self.directory.exists() {
            make_folder(&self.directory)?;
        }
        let path = self.directory.join(Self::NAME);
        let draft = path.with_extension("new");
        let spare = File::options().read(true).write(true).create(true).truncate(false).open(&draft)?;
        let file = DurableFile::over(&self.device, Arc::new(spare));
        file.append(bytes).inspect_err(|_| drop(file.file().set_len(SPARE_BYTES.into())))?;
        file.file().set_len(bytes.len() as u64)?;
        file.sync()?;
        rename(&draft, &path)?;
        let _ = File::create(draft).map(|it| nix::fcntl::posix_fallocate(it, 0, SPARE_BYTES.into()));
        self.file = Some(file);
        Ok(())
    }

    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.file()?;
        if offset == file.end() { file.append(bytes).map(drop) } else { file.overwrite(offset, bytes) }
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file()?.sync().map(drop)
    }
}
