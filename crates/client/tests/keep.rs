//! Replicas that keep their snapshots in one folder.

use std::time::SystemTime;
use std::{fs, thread};

use evencast_client::{BlockHash, Snapshot};

#[test]
fn two_replicas_may_keep_their_snapshots_in_one_folder() {
    let folder = tempfile::tempdir().unwrap();
    let dead = fs::File::create(folder.path().join("book.0123456789abcdef.draft")).unwrap();
    dead.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    let replica = || {
        for block in 0..100_u64 {
            let state = block.to_le_bytes().to_vec();
            Snapshot::new("book".parse().unwrap(), block, BlockHash([0; 32]), state)
                .keep(folder.path())
                .unwrap();
        }
    };
    thread::scope(|scope| {
        scope.spawn(replica);
        replica();
    });
    let mut kept = fs::read_dir(folder.path()).unwrap().peekable();
    assert!(kept.peek().is_some() && kept.all(|it| it.unwrap().path().extension().unwrap() != "draft"));
}
