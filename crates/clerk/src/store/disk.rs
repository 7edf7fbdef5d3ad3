//! The one file that a clerk keeps.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use evencast_durable::{DurableFile, RealDisk, make_folder, read_around_errors, rename};

/// The next draft keeps this much room, so that a file that a burst has swollen can shrink on a disk that is full.
const SPARE_BYTES: u32 = 1 << 20;
const READ_PATIENCE: Duration = Duration::from_secs(60);

pub trait Disk {
    /// What the file held at the start, if there was one. It is called once.
    fn read(&mut self) -> Option<Vec<u8>>;
    /// After a power cut the file holds either what it held before, or all of `bytes`.
    fn replace(&mut self, bytes: &[u8]) -> io::Result<()>;
    /// It is called only after [`Self::replace`].
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
}

pub struct FileDisk {
    directory: PathBuf,
    device: Arc<dyn evencast_durable::Disk>,
    found: Option<Vec<u8>>,
    file: Option<DurableFile>,
}

impl FileDisk {
    pub const NAME: &str = "clerk.log";

    /// Reads the file. An error may pass, so it is damage only if it has lasted for `failing_for`, and part of the file
    /// can be read.
    pub fn open(directory: &Path, failing_for: Duration) -> io::Result<Self> {
        Self::open_on(Arc::new(RealDisk), directory, failing_for)
    }

    pub fn open_on(
        device: Arc<dyn evencast_durable::Disk>,
        directory: &Path,
        failing_for: Duration,
    ) -> io::Result<Self> {
        let path = directory.join(Self::NAME);
        let read =
            File::open(&path).and_then(|file| match read_around_errors(&file, file.metadata()?.len()) {
                (bytes, Some(error)) if failing_for < READ_PATIENCE || bytes.iter().all(|&it| it == 0) => {
                    Err(error)
                }
                (bytes, _) => Ok(bytes),
            });
        let found = match read {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => {
                return Err(io::Error::new(
                    error.kind(),
                    format!("{} cannot be read: {error}", path.display()),
                ));
            }
            Ok(bytes) => Some(bytes),
        };
        Ok(Self { directory: directory.to_owned(), device, found, file: None })
    }

    fn file(&self) -> io::Result<&DurableFile> {
        self.file.as_ref().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl Disk for FileDisk {
    fn read(&mut self) -> Option<Vec<u8>> {
        self.found.take()
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.file.take().is_none() || !self.directory.exists() {
            make_folder(&self.directory)?;
        }
        let path = self.directory.join(Self::NAME);
        let draft = path.with_extension("new");
        let spare = File::options().read(true).write(true).create(true).truncate(false).open(&draft)?;
        let file = DurableFile::over(&self.device, Arc::new(spare));
        // Linux caches one write in folios as large as that write, and counts a whole folio as written when a byte of it is.
        let (heads, records) = bytes.split_at(bytes.len().min(super::log::FIRST_RECORD));
        let written = file.append(heads).and_then(|_| file.append(records));
        written.inspect_err(|_| drop(file.file().set_len(SPARE_BYTES.into())))?;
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
