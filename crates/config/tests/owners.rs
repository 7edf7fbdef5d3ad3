//! An edit by a user who does not own the file.
//!
//! Any user can play one who may give a file to nobody, in a user namespace with no ids. Only root can play several
//! users, so the tests that need them are ignored. `.ci/gate` runs those too, if it is root.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::process::Command;

use nix::unistd::{setfsgid, setfsuid};

const ACCESS_LIST: &str = "system.posix_acl_access";

/// Runs the calling test again as a stranger to every file. True in that process.
fn as_stranger() -> bool {
    if std::env::var_os("STRANGER").is_some() {
        return true;
    }
    let (program, test) = (std::env::current_exe().unwrap(), std::thread::current());
    let mut again = Command::new("unshare");
    again.arg("--user").arg(program).args(["--exact", test.name().unwrap()]).env("STRANGER", "1");
    let output = again.output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed;"), "{output:?}");
    false
}

#[test]
fn a_stranger_edits_only_a_file_that_all_may_read() {
    if !as_stranger() {
        return;
    }
    for (mode, text) in [(0o600, "old"), (0o660, "old"), (0o644, "new")] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("posts.toml");
        fs::write(&path, "old").unwrap();
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        assert_eq!(evencast_config::replace(&path, "new").is_ok(), text == "new");
        assert_eq!(fs::read_to_string(&path).unwrap(), text);
        assert_eq!(path.metadata().unwrap().mode() & 0o777, mode);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}

/// The modes of a directory, and then of its lock.
fn assert_locks_have(modes: [(u32, u32); 3]) {
    for (directorys, locks) in modes {
        let directory = tempfile::tempdir().unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(directorys)).unwrap();
        let _held = evencast_config::lock_directory_of(&directory.path().join("posts.toml")).unwrap();
        assert_eq!(directory.path().join(".evencast.lock").metadata().unwrap().mode() & 0o777, locks);
    }
}

#[test]
fn only_the_writers_of_a_directory_may_open_its_lock() {
    assert_locks_have([(0o755, 0o200), (0o775, 0o220), (0o777, 0o222)]);
}

#[test]
fn a_stranger_does_not_open_its_lock_to_its_own_group() {
    if as_stranger() {
        assert_locks_have([(0o755, 0o200), (0o775, 0o200), (0o777, 0o202)]);
    }
}

#[test]
#[ignore = "it needs root"]
fn an_edit_keeps_the_group_that_reads_the_file_or_changes_nothing() {
    // The user `nobody` is not in the file's group, so it reads the file only as its owner.
    let cases = [(990, 990, "new"), (990, 1001, "old"), (1001, 1001, "new"), (65534, 990, "old")];
    for (owner, editors_group, text) in cases {
        let directory = tempfile::tempdir_in("/tmp").unwrap();
        let path = directory.path().join("posts.toml");
        fs::write(&path, "old").unwrap();
        chown(&path, Some(owner), Some(990)).unwrap();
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
#[ignore = "it needs root"]
fn the_lock_that_one_writer_of_a_directory_has_left_lets_in_the_others_and_nobody_else() {
    let directory = tempfile::tempdir_in("/tmp").unwrap();
    chown(&directory, Some(991), Some(992)).unwrap();
    fs::set_permissions(&directory, Permissions::from_mode(0o775)).unwrap();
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
    rustix::fs::setxattr(&path, ACCESS_LIST, &list, rustix::fs::XattrFlags::empty())
        .expect("/tmp has access lists");
    evencast_config::replace(&path, "new").unwrap();
    let key = directory.path().join("next.key");
    evencast_config::write_key_like(&key, &evencast_config::generate_key(), &path).unwrap();
    for file in [path, key] {
        let mut kept = [0; 44];
        assert_eq!(rustix::fs::getxattr(&file, ACCESS_LIST, &mut kept[..]), Ok(44));
        assert_eq!(kept[..], list);
    }
}
