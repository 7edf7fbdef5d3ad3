//! A post on the rig, for tricks that are aimed at one.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, ensure};
use serde_json::Value;

use crate::daemons::Daemons;
use crate::plan::MachineId;
use crate::rig::Rig;
use crate::world::{PORT, World};

/// With `-x`, chronyd leaves the machine's clock alone. Each host's follows another on its own loopback.
const CHRONYDS: [(&str, &str); 2] = [
    ("server", "cmdport 0\nlocal stratum 1\nallow 127.0.0.1\nbindaddress 127.0.0.1"),
    ("client", "port 0\nserver 127.0.0.1 iburst minpoll 0 maxpoll 0"),
];

#[derive(Clone, Copy, Debug)]
pub struct Post {
    pub host: MachineId,
    pub address: Ipv4Addr,
    pub owner: MachineId,
}

impl Post {
    pub fn owner_in(&self, world: &World) -> usize {
        world.members.iter().position(|member| member.host == self.owner).expect("its owner is a member")
    }

    /// Sets it up as an operator would, and starts it. Call this before its owner starts.
    pub fn start(&self, world: &World, rig: &Rig, daemons: &mut Daemons) -> anyhow::Result<()> {
        let owner = self.owner_in(world);
        let (key, config) = (daemons.file(owner, "key"), daemons.file(owner, "toml"));
        // A node's posts file lies beside its key, where no other node must find it.
        let apart = daemons.file(owner, "own");
        fs::create_dir(&apart)?;
        fs::rename(&key, apart.join("key"))?;
        let text = fs::read_to_string(&config)?;
        fs::write(&config, text.replace(&format!("\"{owner}.key"), &format!("\"{owner}.own/key")))?;

        let init = format!("post init {}:{PORT} --owner {owner}", self.address);
        let printed =
            daemons.output(owner, &Vec::from_iter(init.split(' '))).context("`post init` failed")?;
        let add = printed.rsplit_once("evencast ").context("`post init` printed no command")?.1;
        let add = format!("{} --config {owner}.toml", add.trim().replace("NAME", "post"));
        daemons.output(owner, &Vec::from_iter(add.split(' '))).context("`posts add` failed")?;

        for host in [self.host, self.owner] {
            for (role, settings) in CHRONYDS {
                let [file, pid] = ["conf", "pid"].map(|it| daemons.file(host.0, &format!("{role}.{it}")));
                fs::write(&file, format!("{settings}\nbindcmdaddress /\npidfile {}\n", pid.display()))?;
                let mut chronyd = Command::new("chronyd");
                let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default());
                chronyd.args(["-x", "-d", "-4", "-u", "root", "-f"]).arg(file).env("PATH", path);
                daemons
                    .start_beside(rig.namespace(host), chronyd)
                    .context("cannot run chronyd; install chrony")?;
            }
        }
        Ok(daemons.start_beside(rig.namespace(self.host), daemons.command(world.members.len(), &["post"]))?)
    }

    /// A trick against a post that never linked with its owner would show nothing.
    pub(crate) fn check_linked(&self, world: &World, statuses: &[Value]) -> anyhow::Result<()> {
        let post = &statuses[self.owner_in(world)]["fleet"]["posts"][0];
        ensure!(post["standing"].as_str().is_some_and(|it| it != "silent"), "the post is not linked: {post}");
        Ok(())
    }
}
