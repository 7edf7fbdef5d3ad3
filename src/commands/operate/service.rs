//! The user that the package's units run as, and the files that it needs.

use std::ffi::CString;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, ensure};
use nix::unistd::{Gid, User, geteuid, getgrouplist};

use super::text::print;

const USER: &str = "evencast";
pub const CONFIG_DIR: &str = "/etc/evencast";
pub const DATA_DIR: &str = "/var/lib/evencast";

const READ: u32 = 0o4;
const SEARCH: u32 = 0o1;

/// The service's group will not do, because traders join that to use the Unix socket.
pub fn give_key(key_file: &Path) -> anyhow::Result<()> {
    if !path::absolute(key_file)?.starts_with(CONFIG_DIR) {
        return Ok(());
    }
    let shown = key_file.display();
    let Some(user) = User::from_name(USER)? else {
        print(&format!("there is no user {USER:?} yet; once there is, run `chown {USER} {shown}`"))?;
        return Ok(());
    };
    chown(key_file, Some(user.uid.as_raw()), None)
        .with_context(|| format!("cannot let the service read {shown}"))
}

/// Root can read any file, so its own success says nothing of whether the service can read `config` and `files`.
pub fn check_readable(config: &Path, files: Vec<PathBuf>) -> anyhow::Result<()> {
    let is_services = geteuid().is_root() && path::absolute(config)?.starts_with(CONFIG_DIR);
    let Some(user) = User::from_name(USER).ok().flatten().filter(|it| is_services && !it.uid.is_root())
    else {
        return Ok(());
    };
    let groups = getgrouplist(&CString::new(USER)?, user.gid)?;
    let denies = |path: &Path, right: u32| {
        // With an access list, the mode does not tell.
        let has_list = rustix::fs::getxattr(path, "system.posix_acl_access", &mut [0_u8; 0][..]).is_ok();
        path.metadata().is_ok_and(|it| {
            let (is_owner, is_member) =
                (it.uid() == user.uid.as_raw(), groups.contains(&Gid::from_raw(it.gid())));
            let shift = [(is_owner, 6), (is_member, 3)].iter().find(|it| it.0).map_or(0, |it| it.1);
            !has_list && (it.mode() >> shift) & right == 0
        })
    };
    let mut closed = std::collections::BTreeSet::new();
    for file in files.into_iter().chain([config.to_owned()]).filter_map(|it| it.canonicalize().ok()) {
        let needs = file.ancestors().zip([READ].into_iter().chain(std::iter::repeat(SEARCH)));
        closed
            .extend(needs.filter(|&(path, right)| denies(path, right)).map(|it| it.0.display().to_string()));
    }
    let closed = Vec::from_iter(closed).join(", ");
    ensure!(closed.is_empty(), "the service runs as the user {USER}, which may not read {closed}");
    Ok(())
}
