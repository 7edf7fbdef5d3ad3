//! Who may use a file that this user makes in another's place.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use nix::unistd::{Group, User};
use rustix::fs::{XattrFlags, fsetxattr, getxattr};

const ACCESS_LIST: &str = "system.posix_acl_access";
/// The most that Linux allows an attribute.
const MOST_LIST_BYTES: usize = 64 << 10;

/// An edit must leave the file readable by the node's user. Only root may give a file away, and only a member may give
/// it to a group.
pub(crate) fn keep_readers(new: &File, old: &Metadata, old_path: &Path) -> io::Result<()> {
    copy_access_list(old_path, new)?;
    let has_group = fchown(new, None, Some(old.gid())).is_ok();
    let has_owner = fchown(new, Some(old.uid()), None).is_ok();
    let [group_reads, all_read] = [0o040, 0o004].map(|bit| old.mode() & bit != 0);
    if all_read || has_owner || group_reads && has_group && is_owner_in_group(old) {
        return Ok(());
    }
    Err(io::Error::other("left unchanged: this user cannot keep its owner and group, so run this as root"))
}

/// Where a file has such a list, the group's part of its mode means something else.
pub(crate) fn copy_access_list(from: &Path, to: &File) -> io::Result<()> {
    let mut list = vec![0; MOST_LIST_BYTES];
    let Ok(length) = getxattr(from, ACCESS_LIST, &mut list[..]) else { return Ok(()) };
    Ok(fsetxattr(to, ACCESS_LIST, &list[..length], XattrFlags::empty())?)
}

/// A user with no account is taken to be only in the group of its own number.
fn is_owner_in_group(file: &Metadata) -> bool {
    let Ok(Some(owner)) = User::from_uid(file.uid().into()) else { return file.uid() == file.gid() };
    let group = Group::from_gid(file.gid().into()).ok().flatten();
    owner.uid.is_root()
        || owner.gid.as_raw() == file.gid()
        || group.is_some_and(|it| it.mem.contains(&owner.name))
}

/// Lets whoever may write in `directory` write `file` too, by an access list, since it cannot be given to them.
pub(crate) fn admit_writers_of(directory: &Metadata, file: &File) -> io::Result<()> {
    const VERSION: u32 = 2;
    const WRITE: u16 = 2;
    const NO_ID: u32 = u32::MAX;
    let [by_group, by_others] = [3, 0].map(|shift| (directory.mode() >> shift) as u16 & WRITE);
    // By their tags: the owner, a user, the file's group, a group, the most that those three get, and all others.
    let entries: [(u16, u16, u32); 6] = [
        (0x01, WRITE, NO_ID),
        (0x02, WRITE, directory.uid()),
        (0x04, by_others, NO_ID),
        (0x08, by_group, directory.gid()),
        (0x10, WRITE, NO_ID),
        (0x20, by_others, NO_ID),
    ];
    let mut list = VERSION.to_le_bytes().to_vec();
    for (tag, rights, id) in entries {
        list.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    Ok(fsetxattr(file, ACCESS_LIST, &list, XattrFlags::empty())?)
}
