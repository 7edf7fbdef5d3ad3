//! Reading, replacing and blaming a text file.

use std::fmt::{self, Display};
use std::fs::{self, File, Metadata, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use evencast_client::Endpoint;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use toml::Spanned;

use crate::access::keep_readers;

/// Twice the largest roster, with a comment on every line.
const MAX_FILE_BYTES: u64 = 64 << 20;
/// Of the venue file and the config.
pub(crate) const VERSION: u32 = 1;

/// Shown as `path:line: cause`.
#[derive(Debug, thiserror::Error)]
pub struct FileError {
    pub path: PathBuf,
    pub line: Option<usize>,
    pub cause: String,
}

impl FileError {
    pub(crate) fn new(path: &Path, cause: impl Display) -> Self {
        Self { path: path.to_owned(), line: None, cause: cause.to_string() }
    }
}

impl Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.path.display())?;
        if let Some(line) = self.line {
            write!(f, ":{line}")?;
        }
        write!(f, ": {}", self.cause)
    }
}

/// A file's text, for errors that name a line.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub path: &'a Path,
    pub text: &'a str,
}

impl Source<'_> {
    pub fn error(&self, span: Range<usize>, cause: impl Display) -> FileError {
        let line = self.text.bytes().take(span.start).filter(|&byte| byte == b'\n').count() + 1;
        FileError { line: Some(line), ..FileError::new(self.path, cause) }
    }

    /// Where a path that this file names leads.
    pub fn beside(&self, path: PathBuf) -> PathBuf {
        self.path.parent().unwrap_or(Path::new("")).join(path)
    }

    /// A slip would put the data on another disk than was meant. Data that is there already stays in use.
    pub fn data_dir(&self, typed: Spanned<PathBuf>) -> Result<PathBuf, FileError> {
        let is_slip = typed.get_ref().to_string_lossy().chars().next().is_none_or(|it| it == '~');
        let dir = self.beside(typed.get_ref().clone());
        if is_slip && !crate::has_run(&dir) {
            return Err(
                self.error(typed.span(), "data_dir cannot be empty or begin with ~; write the path in full")
            );
        }
        Ok(dir)
    }

    pub fn endpoint_beside(&self, endpoint: Endpoint) -> Endpoint {
        match endpoint {
            Endpoint::Unix(path) => Endpoint::Unix(self.beside(path)),
            other => other,
        }
    }

    /// The version is judged first, since a later version may have keys that this one refuses.
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, FileError> {
        toml::from_str(self.text).map_err(|error| {
            #[derive(serde::Deserialize)]
            struct Versioned {
                version: Spanned<u32>,
            }
            let version = toml::from_str(self.text).map(|file: Versioned| self.check_version(&file.version));
            match (version, error.span()) {
                (Ok(Err(unknown)), _) => unknown,
                (_, Some(span))
                    if self.text.get(span.clone()).is_some_and(|text| text.starts_with('\u{a0}')) =>
                {
                    self.error(span, "this line has a no-break space, where TOML needs a plain one")
                }
                (_, Some(span)) => self.error(span, error.message()),
                (_, None) => FileError::new(self.path, error.message()),
            }
        })
    }

    pub fn within(
        &self,
        value: &Option<Spanned<u32>>,
        name: &str,
        range: RangeInclusive<u32>,
    ) -> Result<Option<u32>, FileError> {
        match value {
            Some(value) if !range.contains(value.get_ref()) => {
                Err(self
                    .error(value.span(), format!("{name} must be from {} to {}", range.start(), range.end())))
            }
            _ => Ok(value.as_ref().map(|value| *value.get_ref())),
        }
    }

    pub fn check_version(&self, version: &Spanned<u32>) -> Result<(), FileError> {
        match *version.get_ref() {
            VERSION => Ok(()),
            other => Err(self.error(
                version.span(),
                format!("this file is of version {other}, and this build reads version {VERSION}"),
            )),
        }
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String, FileError> {
    if path.is_dir() {
        return Err(FileError::new(path, "it is a directory, so the name of a file is empty or cut short"));
    }
    let mut text = String::new();
    File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text))
        .map_err(|error| FileError::new(path, error))?;
    if text.len() as u64 > MAX_FILE_BYTES {
        return Err(FileError::new(path, format!("the file is over {} MiB", MAX_FILE_BYTES >> 20)));
    }
    Ok(text)
}

/// Reads a file that other users must not be able to read.
pub(crate) fn read_secret(path: &Path) -> Result<zeroize::Zeroizing<String>, FileError> {
    let text = zeroize::Zeroizing::new(read_text(path)?);
    let mode = fs::metadata(path).map_err(|error| FileError::new(path, error))?.permissions().mode();
    if mode & 0o027 != 0 {
        let fix = format!("chmod 600 {}", path.display());
        return Err(FileError::new(
            path,
            format!("it is a secret, but other users have access; run `{fix}`"),
        ));
    }
    Ok(text)
}

/// Makes a file that only its owner can read. An existing file is never overwritten.
pub(crate) fn write_secret(path: &Path, text: &str) -> Result<(), FileError> {
    create(path, text, 0o600).map_err(|error| match error.kind() {
        ErrorKind::AlreadyExists => {
            FileError::new(path, "the file exists, and a secret is never overwritten")
        }
        _ => FileError::new(path, error),
    })
}

pub(crate) fn write_new(path: &Path, text: &str) -> Result<(), FileError> {
    create(path, text, 0o666).map_err(|error| FileError::new(path, error))
}

/// It is on disk when this returns. A failure leaves no file, so that the command can be run again.
fn create(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path)?;
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    written.and_then(|()| sync_directory_of(path)).inspect_err(|_| drop(fs::remove_file(path)))
}

pub(crate) fn sync_directory_of(path: &Path) -> io::Result<()> {
    File::open(directory_of(path))?.sync_all()
}

/// Replaces the file in one step, so that a node which is reading it never sees half. It is on disk when this
/// returns, and a loss of power leaves the old file or the new one, whole.
pub fn replace(path: &Path, text: &str) -> Result<(), FileError> {
    let write = || -> io::Result<()> {
        let target = fs::canonicalize(path).unwrap_or_else(|_| path.to_owned());
        let mut file = NamedTempFile::new_in(directory_of(&target))?;
        let old = fs::metadata(&target).ok();
        file.as_file()
            .set_permissions(old.as_ref().map_or(Permissions::from_mode(0o644), Metadata::permissions))?;
        old.map_or(Ok(()), |old| keep_readers(file.as_file(), &old, &target))?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&target)?;
        sync_directory_of(&target)
    };
    write().map_err(|error| FileError::new(path, error))
}

/// The file whose name is that of `path`, or of a link's target, with one more extension.
pub fn beside(path: &Path, extension: &str) -> PathBuf {
    let target = fs::canonicalize(path).ok().filter(|_| path.is_symlink());
    target.as_deref().unwrap_or(path).with_added_extension(extension)
}

pub(crate) fn directory_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
