//! The lab's posts: each is the production daemon on a host of its own, under the id of that host.

use std::fs;

use evencast_config::{
    PostConfig, add_posts, lend_posts, revoke_post, set_lenders, trust_venue_lenders, write_key,
};
use evencast_netns as sys;
use evencast_types::NodeId;
use evencast_world::{PostFault, Venue};

use crate::files::Files;
use crate::lab::Lab;

impl Files {
    pub fn write_post(&self, venue: &Venue, post: usize) -> anyhow::Result<()> {
        let seat = &venue.posts[post];
        let file = self.post_config(seat.id());
        let config = PostConfig {
            venue_file: self.venue(),
            ..PostConfig::new(
                venue.network.host(seat.host).socket(),
                vec![venue.names[seat.owner.index()].clone()],
            )
        };
        let key_file = file.with_file_name(&config.key_file);
        fs::create_dir_all(self.disk(seat.id()))?;
        let _ = fs::remove_file(&key_file);
        write_key(&key_file, &venue.post_secret(post))?;
        Ok(config.write(&file)?)
    }

    pub fn write_fleet(&self, venue: &Venue, owner: NodeId) -> anyhow::Result<()> {
        let (plan, file) = (venue.fleet_of(owner, &[]), self.posts(owner));
        if !plan.posts.is_empty() {
            let mut text =
                format!("version = 1\nunlisted_credit_us = {}\n", plan.unlisted_credit.as_micros());
            text.extend(plan.dense_credit.map(|it| format!("dense_credit_us = {}\n", it.as_micros())));
            fs::write(&file, text)?;
        }
        if plan.lends {
            lend_posts(&file, true)?;
        }
        if plan.trusts_venue {
            trust_venue_lenders(&file)?;
        }
        if !plan.lenders.is_empty() {
            set_lenders(&file, &plan.lenders)?;
        }
        Ok(add_posts(&file, &plan.posts)?)
    }
}

impl Lab {
    pub(crate) fn apply_to_post(&mut self, post: usize, fault: PostFault) -> anyhow::Result<()> {
        let seat = self.venue().posts[post].clone();
        let (host, file) = (seat.id(), self.files.posts(seat.owner));
        match fault {
            PostFault::Revoke(_) if !self.hosted.has(seat.owner) => {}
            PostFault::Revoke(true) => revoke_post(&file, &seat.name)?,
            PostFault::Revoke(false) => {
                let plan = self.venue().fleet_of(seat.owner, &[]);
                add_posts(&file, &Vec::from_iter(plan.posts.into_iter().filter(|it| it.name == seat.name)))?;
            }
            _ if !self.hosted.has(host) => {}
            PostFault::Kill => self.member(host).kill(),
            PostFault::Start => {
                self.member(host).kill();
                self.spawn(host)?;
            }
            PostFault::Pause => self.member(host).process().map_or(Ok(()), sys::pause)?,
            PostFault::Resume => self.member(host).process().map_or(Ok(()), sys::resume)?,
            PostFault::ClockStep { by_ns } => self.cue(host, |cue| cue.wall_step_ns += by_ns),
            PostFault::Loss(_) => unreachable!("the venue has made it a change to the network"),
        }
        Ok(())
    }
}
