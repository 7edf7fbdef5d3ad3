//! What the roster says of the members' subnets.

use std::collections::BTreeSet;
use std::time::Duration;

use evencast_netmodel::{OwnRouter, Providers, SubnetId};
use evencast_types::{Anchor, Date, Member, PrefixNote};

use crate::options::Vouch;
use crate::venue::Venue;

/// A site whose last link is longer than this has reason to get it vouched for.
const REMOTE_LINK_NS: u32 = 500_000;
/// A provider knows a length to within this, which is 20 km of fibre, and rounds it down.
const VOUCHING_STEP_NS: u32 = 100_000;
/// The model has no calendar, so all facts are of one day.
const STATED_ON: Date = Date::constant(2027, 1, 1);

impl Venue {
    /// Whether the roster lists every real subnet's site.
    pub fn is_listed(&self) -> bool {
        self.options.vouch == Vouch::All && self.options.pin_subnets
    }

    pub(crate) fn facts_on(&self, members: &[Member]) -> Vec<PrefixNote> {
        let subnet_of = |member: &Member| self.network.subnet_at(*member.address.ip());
        let posts = self.posts.iter().map(|post| self.network.host(post.host).subnet);
        let posts = posts.filter(|_| self.is_listed());
        let subnets: BTreeSet<_> = members.iter().filter_map(subnet_of).chain(posts).collect();
        let named = members.iter().filter(|member| self.options.vouch_for.contains(&member.id));
        let named: BTreeSet<_> = named.filter_map(subnet_of).collect();
        // A routed block is no subnet, and no provider would state that it is one.
        let real = subnets.into_iter().filter(|&id| self.network.subnet(id).routed_to.is_none());
        let providers = Providers::of(&self.network);
        let note = |id| {
            let mut site = self.site(&providers, id);
            if let Some(admitted) = self.admitted.get(&site.prefix.addr()) {
                site.clone_from(admitted);
            }
            match self.is_listed() {
                true => site,
                // No probe finds the way into a cloud, so even an open venue names its anchor.
                false if self.network.router(self.network.subnet(id).router).hidden => {
                    PrefixNote { anchors: site.anchors, ..self.pin(id, named.contains(&id)) }
                }
                false => self.pin(id, named.contains(&id)),
            }
        };
        let mut notes: Vec<_> = real.map(|id| (id, note(id))).filter(|(_, note)| note.lists()).collect();
        // Senders would time a router with tenants, unless a listed site names it as its own.
        let named: BTreeSet<_> = notes.iter().filter_map(|(_, note)| note.last_router).collect();
        for (id, note) in notes.iter_mut().filter(|_| self.is_listed()) {
            let above =
                providers.last_routers_above(*id).into_iter().filter(|it| named.contains(&it.address));
            note.anchors.extend(above.map(anchor));
            note.anchors.sort_by_key(|anchor| anchor.length);
        }
        notes.into_iter().map(|(_, note)| note).collect()
    }

    /// What the providers state of these subnets, before any review.
    pub fn stated_sites(&self, subnets: impl IntoIterator<Item = SubnetId>) -> Vec<PrefixNote> {
        let providers = Providers::of(&self.network);
        subnets.into_iter().map(|id| self.site(&providers, id)).collect()
    }

    fn site(&self, providers: &Providers, id: SubnetId) -> PrefixNote {
        let anchors = providers.routers_above(id).into_iter();
        PrefixNote {
            gateway: Some(self.network.subnet(id).gateway),
            anchors: anchors.map(anchor).collect(),
            last_router: providers.last_router(id),
            inlets: providers.inlet(id).into_iter().collect(),
            checked: Some(STATED_ON),
            ..self.pin(id, true)
        }
    }

    /// The facts that help a survey, and do not replace it.
    fn pin(&self, id: SubnetId, is_named: bool) -> PrefixNote {
        let subnet = self.network.subnet(id);
        let link_ns = self.network.router(subnet.router).uplink_ns;
        let is_vouched_for = is_named
            || match self.options.vouch {
                Vouch::None => false,
                Vouch::Remote => link_ns > REMOTE_LINK_NS,
                Vouch::All => true,
            };
        PrefixNote {
            pinned: is_vouched_for || self.options.pin_subnets,
            last_link: is_vouched_for.then(|| vouched(link_ns)),
            ..PrefixNote::on(subnet.prefix)
        }
    }
}

fn anchor(OwnRouter { address, length_ns }: OwnRouter) -> Anchor {
    Anchor { address, length: vouched(length_ns) }
}

pub(crate) fn vouched(length_ns: u32) -> Duration {
    Duration::from_nanos((length_ns - length_ns % VOUCHING_STEP_NS).into())
}
