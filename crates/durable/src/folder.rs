//! Names. A new one survives a power cut only once its folder has been synced.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Makes the folder unless it is there. It and the one above it may both be new, so the names of both are synced.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let device = fs::metadata(folder)?.dev();
    for above in fs::canonicalize(folder)?.ancestors().skip(1).take(2) {
        // A folder that this user may not open has no name of its making. Nor has one that the volume is mounted in,
        // whose file system may know no sync.
        if let Ok(above) = File::open(above)
            && above.metadata()?.dev() == device
        {
            above.sync_all()?;
        }
    }
    Ok(())
}

/// Only the new name is made durable, which is enough if both are in one folder.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_folder(&to.with_file_name("."))
}

/// Succeeds if there is no such file.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// Whether `path` is no longer the name of `file`, or is of one that `is_spoilt`. A failing disk shows neither.
pub fn has_lost_name(file: &File, path: &Path, is_spoilt: impl FnOnce(&Metadata) -> bool) -> bool {
    match (fs::metadata(path), file.metadata()) {
        (Ok(named), Ok(open)) => (named.dev(), named.ino()) != (open.dev(), open.ino()) || is_spoilt(&named),
        (Err(error), _) => error.kind() == ErrorKind::NotFound,
        (Ok(_), Err(_)) => false,
    }
}
