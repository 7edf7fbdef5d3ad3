//! Posts on the rig.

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
pub struct PostHost {
    pub host: MachineId,
    pub address: Ipv4Addr,
}

/// One that a trick is aimed at.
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

    pub(crate) fn seat(&self) -> PostHost {
        PostHost { host: self.host, address: self.address }
    }

    /// Call this before its owner starts.
    pub fn start(&self, world: &World, rig: &Rig, daemons: &mut Daemons) -> anyhow::Result<()> {
        start_fleet(&[self.seat()], &[self.owner_in(world)], world, rig, daemons)
    }

    /// A trick against a post that never linked with its owner would show nothing.
    pub(crate) fn check_linked(&self, world: &World, statuses: &[Value]) -> anyhow::Result<()> {
        let post = &statuses[self.owner_in(world)]["fleet"]["posts"][0];
        ensure!(post["standing"].as_str().is_some_and(|it| it != "silent"), "the post is not linked: {post}");
        Ok(())
    }
}

/// Sets up posts that these members share, as an operator would, and starts them. Call it before the owners start.
pub(crate) fn start_fleet(
    posts: &[PostHost],
    owners: &[usize],
    world: &World,
    rig: &Rig,
    daemons: &mut Daemons,
) -> anyhow::Result<()> {
    let run = |line: String| {
        daemons
            .output(owners[0], &Vec::from_iter(line.split(' ')))
            .with_context(|| format!("`{line}` failed"))
    };
    let (named, mut fleet) =
        (String::from_iter(owners.iter().map(|it| format!(" --owner {it}"))), String::new());
    for (number, post) in posts.iter().enumerate() {
        fs::create_dir(daemons.file(number, "post"))?;
        run(format!(
            "post init {}:{PORT}{named} --venue-file venue.toml --config {number}.post/post.toml",
            post.address
        ))?;
        fleet += &fs::read_to_string(daemons.file(number, "post").join("post.entry"))?;
    }
    for &owner in owners {
        // A node's posts file lies beside its key, where no other node must find it.
        let [key, config, apart] = ["key", "toml", "own"].map(|it| daemons.file(owner, it));
        fs::create_dir(&apart)?;
        fs::rename(&key, apart.join("key"))?;
        let text = fs::read_to_string(&config)?;
        fs::write(&config, text.replace(&format!("\"{owner}.key"), &format!("\"{owner}.own/key")))?;
        fs::write(apart.join("fleet.toml"), &fleet)?;
        run(format!("posts import {owner}.own/fleet.toml --config {owner}.toml"))?;
    }
    for host in posts.iter().map(|post| post.host).chain(owners.iter().map(|&id| world.members[id].host)) {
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
    for (number, post) in posts.iter().enumerate() {
        let config = format!("{number}.post/post.toml");
        let command = daemons.command(world.members.len() + number, &["post", "--config", &config]);
        daemons.start_beside(rig.namespace(post.host), command)?;
    }
    Ok(())
}
