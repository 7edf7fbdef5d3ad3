//! What an owner keeps of its fleet across a restart: how near each post was to each peer, and how their clocks stood.
//!
//! A post that is down or deaf at a start cannot say where it is. It would count as the nearest host of every peer, and so make
//! every other host a stand-in. A clock that has moved would pass for a lopsided route.

use std::net::SocketAddrV4;

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use super::Fleet;
use super::search::UNJOINED_US;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::drift::SavedDrift;

/// Hosts are named by their addresses, so nothing is recalled of one that has moved.
#[derive(Serialize, Deserialize)]
struct Memory {
    posts: Vec<SocketAddrV4>,
    /// With the microseconds from each of those posts.
    peers: Vec<(NodeId, SocketAddrV4, Vec<u32>)>,
}

/// It follows the [`Memory`], in a file that has it.
#[derive(Serialize, Deserialize)]
struct Clocks {
    owner: Option<SocketAddrV4>,
    /// For each of the memory's posts.
    drifts: Vec<Option<SavedDrift>>,
}

fn own_address(context: &Context) -> Option<SocketAddrV4> {
    context.roster.member(context.me).map(|me| me.address)
}

impl<S: Suite> Fleet<S> {
    /// None without posts.
    pub fn save(&self, context: &Context) -> Option<Vec<u8>> {
        let prospects: Vec<_> = self.posts.iter().map(|post| post.prospect(self.is_dense)).collect();
        let peer = |&id: &NodeId| {
            let ward = self.wards.get(id.index())?;
            let nearness = ward.search.nearness_us(&prospects, &self.geometry, ward.bearing_us());
            let counted =
                nearness.zip(&self.posts).map(|(us, post)| if post.is_joining { UNJOINED_US } else { us });
            Some((id, context.roster.member(id)?.address, counted.collect()))
        };
        self.has_posts().then(|| {
            let posts = self.posts.iter().map(|post| post.delegation.address).collect();
            let peers = context.roster.ids().iter().filter_map(peer).collect();
            let drifts = self.posts.iter().map(|post| post.drift.save()).collect();
            let clocks = Clocks { owner: own_address(context), drifts };
            postcard::to_stdvec(&(Memory { posts, peers }, clocks)).expect("plain data")
        })
    }

    /// Call it once the plan is set.
    pub fn recall(&mut self, context: &Context, saved: &[u8]) {
        let Ok((Memory { posts, peers }, rest)) = postcard::take_from_bytes(saved) else { return };
        let clocks = postcard::from_bytes::<Clocks>(rest).ok().filter(|it| it.owner == own_address(context));
        for (&address, drift) in posts.iter().zip(clocks.into_iter().flat_map(|it| it.drifts)) {
            let post = self.posts.iter_mut().find(|it| it.delegation.address == address);
            post.zip(drift).into_iter().for_each(|(post, drift)| post.recall_drift(drift));
        }
        let number = |address| Some(self.posts.iter().find(|it| it.delegation.address == address)?.number);
        let numbers: Vec<_> = posts.into_iter().map(number).collect();
        for (id, address, nearness) in peers {
            let is_same = context.roster.member(id).is_some_and(|it| it.address == address);
            let Some(ward) = self.wards.get_mut(id.index()).filter(|_| is_same) else { continue };
            for (post, us) in numbers.iter().zip(nearness).filter_map(|(&post, us)| Some((post?, us))) {
                ward.search.recall(post, us);
            }
        }
    }
}
