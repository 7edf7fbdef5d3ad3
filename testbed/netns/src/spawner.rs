//! Child processes and files that cannot outlive this process, however it ends.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use nix::sched::{CloneFlags, unshare};

use super::Namespace;

/// Waits for its input to close, and then removes a directory. The second try is for files that a dying
/// process made during the first.
const JANITOR: &str = r#"read -r _; rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; }"#;

struct Request {
    command: Command,
    namespace: Namespace,
    reply: SyncSender<io::Result<Child>>,
}

/// Starts programs in a process namespace of their own. Its first process only waits on a pipe from this
/// one, and when that closes the kernel kills all the others, and whatever they started.
pub struct Spawner {
    requests: SyncSender<Request>,
}

impl Spawner {
    /// `scratch` is removed with all that is in it when the spawner is dropped or this process dies.
    /// Call it after [`super::isolate`].
    pub fn start(scratch: &Path) -> io::Result<Self> {
        let (janitor_input, keeper_output) = io::pipe()?;
        let mut janitor = shell(JANITOR).arg(scratch).stdin(janitor_input).spawn()?;
        let (requests, inbox) = sync_channel(0);
        let (started, outcome) = sync_channel(1);
        std::thread::Builder::new().name("lab-spawner".into()).spawn(move || {
            // This affects only the children of this thread, which can start no thread afterwards.
            let keeper = unshare(CloneFlags::CLONE_NEWPID)
                .map_err(io::Error::from)
                .and_then(move |()| shell("read -r _").stdin(Stdio::piped()).stdout(keeper_output).spawn());
            match keeper {
                Ok(mut keeper) => {
                    let _ = started.send(Ok(()));
                    serve(&inbox);
                    let _ = keeper.wait();
                }
                Err(error) => drop(started.send(Err(error))),
            }
            let _ = janitor.wait();
        })?;
        outcome.recv().map_err(io::Error::other)??;
        Ok(Self { requests })
    }

    /// Starts `command` in `namespace`. It runs on the cores that the caller of [`Self::start`] had.
    pub fn spawn(&self, namespace: &Namespace, command: Command) -> io::Result<Child> {
        let (reply, outcome) = sync_channel(1);
        let request = Request { command, namespace: namespace.try_clone()?, reply };
        self.requests.send(request).map_err(|_| io::Error::other("the spawner has stopped"))?;
        outcome.recv().map_err(io::Error::other)?
    }
}

fn serve(inbox: &Receiver<Request>) {
    for Request { mut command, namespace, reply } in inbox {
        // Entering the namespace here, and not between fork and exec, lets the standard library use
        // posix_spawn. A fork would stall every thread of this process on copy-on-write faults.
        let child = namespace.run(|| command.process_group(0).spawn()).flatten();
        drop(command);
        let _ = reply.send(child);
    }
}

/// In a process group of its own, so that Ctrl-C does not end it before it has done its job.
fn shell(script: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script, "evencast-lab"]).process_group(0).stdout(Stdio::null()).stderr(Stdio::null());
    command
}
