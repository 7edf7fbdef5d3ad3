//! An edit by a user who does not own the file. Only root can set that up, so elsewhere this checks nothing.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use nix::unistd::{setfsgid, setfsuid};

#[test]
fn an_edit_keeps_the_group_that_reads_the_file_or_changes_nothing() {
    // The user `nobody` is not in the file's group, so it reads the file only as its owner.
    let cases = [(990, 990, "new"), (990, 1001, "old"), (1001, 1001, "new"), (65534, 990, "old")];
    for (owner, editors_group, text) in cases {
        let directory = tempfile::tempdir_in("/tmp").unwrap();
        let path = directory.path().join("posts.toml");
        fs::write(&path, "old").unwrap();
        if chown(&path, Some(owner), Some(990)).is_err() {
            return;
        }
        fs::set_permissions(&path, Permissions::from_mode(0o660)).unwrap();
        // A new file here gets the directory's group.
        fs::set_permissions(&directory, Permissions::from_mode(0o2777)).unwrap();
        let is_edited = as_user(1001, editors_group, || evencast_config::replace(&path, "new").is_ok());
        assert_eq!(is_edited, text == "new");
        assert_eq!(fs::read_to_string(&path).unwrap(), text);
        // A node must be able to replace its own files, whatever their group.
        assert!(owner == 1001 || path.metadata().unwrap().gid() == 990);
    }
}

/// Runs `action` as a user who has only this group.
fn as_user<T: Send>(user: u32, group: u32, action: impl FnOnce() -> T + Send) -> T {
    let act = || {
        setfsgid(group.into());
        setfsuid(user.into());
        action()
    };
    std::thread::scope(|scope| scope.spawn(act).join().unwrap())
}

#[test]
fn the_lock_that_one_writer_of_a_directory_has_left_lets_in_the_others_and_nobody_else() {
    let directory = tempfile::tempdir_in("/tmp").unwrap();
    if chown(&directory, Some(991), Some(992)).is_err() {
        return;
    }
    fs::set_permissions(&directory, Permissions::from_mode(0o775)).unwrap();
    // Some file systems have no access lists.
    if rustix::fs::getxattr(directory.path(), "system.posix_acl_access", &mut [0; 0][..])
        != Err(rustix::io::Errno::NODATA)
    {
        return;
    }
    let (path, lock) = (directory.path().join("posts.toml"), directory.path().join(".evencast.lock"));
    for (user, group) in [(991, 991), (1001, 992)] {
        let _held = as_user(user, group, || evencast_config::lock_directory_of(&path).unwrap());
        let may_open =
            |(user, group)| as_user(user, group, || fs::File::options().write(true).open(&lock).is_ok());
        assert_eq!([(991, 991), (1002, 992), (1003, 991)].map(may_open), [true, true, false]);
    }
}

#[test]
fn an_edit_and_a_new_key_keep_the_files_access_list() {
    let directory = tempfile::tempdir_in("/tmp").unwrap();
    let path = directory.path().join("posts.toml");
    fs::write(&path, "old").unwrap();
    // Its owner reads and writes, and the user 991 reads.
    let list = hex::decode(
        "0200000001000600ffffffff02000400df03000004000000ffffffff10000400ffffffff20000000ffffffff",
    )
    .unwrap();
    if rustix::fs::setxattr(&path, "system.posix_acl_access", &list, rustix::fs::XattrFlags::empty()).is_err()
    {
        return;
    }
    evencast_config::replace(&path, "new").unwrap();
    let key = directory.path().join("next.key");
    evencast_config::write_key_like(&key, &evencast_config::generate_key(), &path).unwrap();
    for file in [path, key] {
        let mut kept = [0; 44];
        assert_eq!(rustix::fs::getxattr(&file, "system.posix_acl_access", &mut kept[..]), Ok(44));
        assert_eq!(kept[..], list);
    }
}
