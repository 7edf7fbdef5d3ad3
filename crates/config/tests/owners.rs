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
        let edit = || {
            setfsgid(editors_group.into());
            setfsuid(1001.into());
            evencast_config::replace(&path, "new").is_ok()
        };
        assert_eq!(std::thread::scope(|scope| scope.spawn(edit).join().unwrap()), text == "new");
        assert_eq!(fs::read_to_string(&path).unwrap(), text);
        // A node must be able to replace its own files, whatever their group.
        assert!(owner == 1001 || path.metadata().unwrap().gid() == 990);
    }
}
