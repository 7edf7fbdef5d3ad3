//! The key file: one line, `evencast-secret-key-1` and 64 hex digits.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;

use evencast_proto::crypto::SecretKey;
use hex::FromHex;
use zeroize::Zeroizing;

use crate::access::copy_access_list;
use crate::file::{FileError, read_secret, sync_directory_of, write_secret};

/// The label keeps a public key from being taken for a secret one, and carries the version.
const LABEL: &str = "evencast-secret-key-1";

pub fn generate_key() -> SecretKey {
    SecretKey::from_bytes(rand::random())
}

/// No error quotes the file.
pub fn read_key(path: &Path) -> Result<SecretKey, FileError> {
    let text = read_secret(path)?;
    let digits = text.trim().strip_prefix(LABEL).and_then(|rest| rest.strip_prefix(' '));
    match digits.map(|digits| FromHex::from_hex(digits.trim())) {
        Some(Ok(seed)) => Ok(SecretKey::from_bytes(seed)),
        _ => Err(FileError::new(
            path,
            format!("expected `{LABEL}` and 64 hex digits, as `evencast keygen` writes them"),
        )),
    }
}

/// Only the owner can read the new file. An existing file is never overwritten.
pub fn write_key(path: &Path, key: &SecretKey) -> Result<(), FileError> {
    let line = Zeroizing::new(format!("{LABEL} {}\n", *Zeroizing::new(hex::encode(key.as_bytes()))));
    write_secret(path, &line)
}

/// As `write_key`, with the owner, group, mode and access list of the key file at `model_path`. So whoever can read that one can read this.
pub fn write_key_like(path: &Path, key: &SecretKey, model_path: &Path) -> Result<(), FileError> {
    write_like(path, model_path, |path| write_key(path, key))
}

pub(crate) fn write_like(
    path: &Path,
    model_path: &Path,
    write: impl FnOnce(&Path) -> Result<(), FileError>,
) -> Result<(), FileError> {
    let model = fs::metadata(model_path).map_err(|error| FileError::new(model_path, error))?;
    write(path)?;
    let shared = chown(path, Some(model.uid()), Some(model.gid()))
        .and_then(|()| copy_access_list(model_path, &fs::File::open(path)?));
    shared.and_then(|()| fs::set_permissions(path, model.permissions())).map_err(|error| {
        drop(fs::remove_file(path));
        FileError::new(
            path,
            format!("cannot give it the owner of the node's key, which may take root: {error}"),
        )
    })
}

/// Moves the key file `new` into the place of `old`. That is on disk when this returns.
pub fn replace_key(old: &Path, new: &Path) -> Result<(), FileError> {
    fs::rename(new, old).and_then(|()| sync_directory_of(old)).map_err(|error| FileError::new(old, error))
}
