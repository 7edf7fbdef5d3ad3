//! Keeps two commands from changing the files of one directory at once.
//!
//! Whoever can open a file can lock it, and `replace` gives a file a new inode. So the lock is on a file of its own,
//! which only those who may write in the directory can open.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use nix::libc::{O_NOFOLLOW, O_NONBLOCK};

use crate::access::admit_writers_of;
use crate::file::{FileError, directory_of};

/// Its file goes when it is dropped. One that a crash has left holds nobody up.
pub struct DirectoryLock {
    path: PathBuf,
    _file: File,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        drop(fs::remove_file(&self.path));
    }
}

/// For a command. If it has to wait, it says so on standard error.
pub fn lock_directory_of(path: &Path) -> Result<DirectoryLock, FileError> {
    let lock = take(path, try_lock).or_else(|error| {
        if error.kind() != ErrorKind::WouldBlock {
            return Err(error);
        }
        eprintln!("note: waiting for another command that is changing the files beside {}", path.display());
        take(path, File::lock)
    });
    lock.map_err(|error| FileError::new(path, error))
}

/// For a daemon, which must not wait for a command that somebody has suspended.
pub fn try_lock_directory_of(path: &Path) -> Result<DirectoryLock, FileError> {
    take(path, try_lock).map_err(|error| FileError::new(path, error))
}

fn try_lock(file: &File) -> io::Result<()> {
    Ok(file.try_lock()?)
}

fn take(beside: &Path, lock: fn(&File) -> io::Result<()>) -> io::Result<DirectoryLock> {
    let real = fs::canonicalize(beside).unwrap_or_else(|_| beside.to_owned());
    let path = directory_of(&real).join(".evencast.lock");
    loop {
        let Some(file) = open(&path)? else { continue };
        lock(&file)?;
        // The last holder removes the file, so whoever waited for it begins again.
        let inode = file.metadata()?.ino();
        if fs::symlink_metadata(&path).is_ok_and(|it| it.ino() == inode) {
            return Ok(DirectoryLock { path, _file: file });
        }
    }
}

/// None if the file went just now.
fn open(path: &Path) -> io::Result<Option<File>> {
    let mut options = File::options();
    options.write(true).mode(0o200).custom_flags(O_NOFOLLOW | O_NONBLOCK);
    match options.clone().create_new(true).open(path) {
        Ok(file) => {
            let directory = fs::metadata(directory_of(path))?;
            // Only root may give a file away, and only a member may give it to a group.
            let has_group = fchown(&file, None, Some(directory.gid())).is_ok();
            let has_owner = fchown(&file, Some(directory.uid()), None).is_ok();
            let writers = directory.mode() & if has_group { 0o022 } else { 0o002 };
            drop(file.set_permissions(Permissions::from_mode(0o200 | writers)));
            if !(has_group && has_owner) {
                drop(admit_writers_of(&directory, &file));
            }
            Ok(Some(file))
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => match options.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => {
                let advice = "another user's command has left it, unless that still runs";
                Err(io::Error::new(error.kind(), format!("{}: {error}; {advice}", path.display())))
            }
            Ok(file) => Ok(Some(file)),
        },
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_writer_can_hold_the_lock_and_it_leaves_nothing_behind() {
        let directory = tempfile::tempdir().unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
        let (path, reader) = (directory.path().join("venue.toml"), File::open(&directory).unwrap());
        reader.lock().unwrap();
        let lock = try_lock_directory_of(&path).unwrap();
        assert_eq!(fs::metadata(&lock.path).unwrap().mode() & 0o777, 0o200);
        assert!(try_lock_directory_of(&path).is_err());
        drop(lock);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    }

    #[test]
    fn no_two_hold_it_at_once() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("count");
        fs::write(&path, "").unwrap();
        let add_one = |_| {
            let _lock = lock_directory_of(&path).unwrap();
            fs::write(&path, fs::read_to_string(&path).unwrap() + "x").unwrap();
        };
        std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(|| (0..50).for_each(add_one)))));
        assert_eq!(fs::read(&path).unwrap().len(), 400);
    }
}
