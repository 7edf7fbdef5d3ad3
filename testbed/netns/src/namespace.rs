//! User and network namespaces.

use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use nix::fcntl::{OFlag, open};
use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::stat::Mode;
use nix::unistd::{getegid, geteuid, write};

/// Moves this process into a new user namespace, where it is root, and a new network namespace with no
/// links. The kernel refuses once the process has a second thread: then use [`isolate_child`].
pub fn isolate() -> io::Result<()> {
    IdMaps::of_this_process().enter()
}

/// Makes `command` start as if it had called [`isolate`] first.
pub fn isolate_child(command: &mut Command) -> &mut Command {
    let maps = IdMaps::of_this_process();
    // SAFETY: `enter` makes only system calls, on strings built before the fork. It takes no lock and
    // allocates nothing.
    unsafe { command.pre_exec(move || maps.enter()) }
}

/// Moves this single-threaded process into the user namespace of process `pid`, and into the network
/// namespace that `pid` holds open as `descriptor`.
pub fn join(pid: u32, descriptor: RawFd) -> io::Result<()> {
    let user = File::open(format!("/proc/{pid}/ns/user"))?;
    setns(user, CloneFlags::CLONE_NEWUSER)?;
    let network = File::open(format!("/proc/{pid}/fd/{descriptor}"))?;
    Ok(setns(network, CloneFlags::CLONE_NEWNET)?)
}

/// How many files this process may have open, which bounds its namespaces.
pub fn descriptor_limit() -> io::Result<u64> {
    Ok(getrlimit(Resource::RLIMIT_NOFILE)?.0)
}

struct IdMaps {
    user: String,
    group: String,
}

impl IdMaps {
    fn of_this_process() -> Self {
        Self { user: format!("0 {} 1", geteuid()), group: format!("0 {} 1", getegid()) }
    }

    fn enter(&self) -> io::Result<()> {
        fn set(path: &CStr, value: &str) -> nix::Result<usize> {
            write(open(path, OFlag::O_WRONLY | OFlag::O_CLOEXEC, Mode::empty())?, value.as_bytes())
        }
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)?;
        set(c"/proc/self/setgroups", "deny")?;
        set(c"/proc/self/uid_map", &self.user)?;
        set(c"/proc/self/gid_map", &self.group)?;
        // Each namespace is held open by a descriptor, and the usual soft limit is 1,024.
        let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
        Ok(setrlimit(Resource::RLIMIT_NOFILE, most, most)?)
    }
}

/// A network namespace. It lasts as long as this handle, or any process or socket in it.
#[derive(Debug)]
pub struct Namespace(File);

impl Namespace {
    /// The one that the calling thread is in.
    pub fn current() -> io::Result<Self> {
        File::open("/proc/thread-self/ns/net").map(Self)
    }

    /// A new one, with nothing in it but a loopback link that is down.
    pub fn create() -> io::Result<Self> {
        let _home = Home::leave()?;
        unshare(CloneFlags::CLONE_NEWNET)?;
        Self::current()
    }

    /// Runs `work` with the calling thread inside this namespace. The sockets, threads and child
    /// processes that it makes stay there.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> io::Result<T> {
        let _home = Home::leave()?;
        setns(&self.0, CloneFlags::CLONE_NEWNET)?;
        Ok(work())
    }

    /// Sets a value under /proc/sys/net, such as `ipv4/ip_forward`. Each call costs time in proportion to
    /// the number of namespaces that have been visited this way, so it is for a few dozen.
    pub fn set_sysctl(&self, name: &str, value: &str) -> io::Result<()> {
        self.run(|| std::fs::write(Path::new("/proc/sys/net").join(name), value))?
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        self.0.try_clone().map(Self)
    }

    /// What another process passes to [`join`].
    pub fn descriptor(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

impl AsFd for Namespace {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Takes the thread back to where it was, even through a panic.
struct Home(Namespace);

impl Home {
    /// Fails outside [`isolate`], unless the process is root, since there would be no way back.
    fn leave() -> io::Result<Self> {
        let home = Namespace::current()?;
        setns(&home, CloneFlags::CLONE_NEWNET)?;
        Ok(Self(home))
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        setns(&self.0, CloneFlags::CLONE_NEWNET).expect("entering this namespace worked a moment ago");
    }
}
