//! `false-watch`: what a colluder says of the lots that it has been drawn to watch.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use evencast_distance::Micros;
use evencast_distance::listed::note::Note;
use evencast_distance::listed::watch::lot::{lots, watchers};
use evencast_distance::listed::watch::word::{Left, Page, Parting, Shown, Word};
use evencast_types::NodeId;

use crate::attack::Tactic;
use crate::coalition::Plot;
use crate::trick::Trick;

/// More than any distance.
const ALL_OF_IT: Micros = Micros(400_000);
/// Only a lot's watchers can be sent on an audit, so the rest of the venue hears of this many members in each.
const ACCUSED_IN_PUBLIC: usize = 3;

#[derive(Default)]
struct Duty {
    fellows: Vec<NodeId>,
    members: Vec<NodeId>,
    /// The first member behind each router, and the friend there that plays a router, if there is one.
    sites: Vec<(NodeId, Option<NodeId>)>,
    victims: Vec<NodeId>,
    moves_later: Option<NodeId>,
}

pub(crate) struct FalseWatcher {
    duties: BTreeMap<Ipv4Addr, Duty>,
}

impl FalseWatcher {
    pub fn new(plot: &Plot, node: NodeId) -> Self {
        let mut duties = BTreeMap::new();
        for (id, lot) in lots(&plot.roster) {
            let draw = || Duty { fellows: watchers(&plot.roster, lot), ..Duty::default() };
            duties.entry(lot).or_insert_with(draw).members.push(id);
        }
        duties.retain(|_, duty| duty.fellows.contains(&node));
        duties.values_mut().for_each(|duty| duty.sort_members(plot));
        Self { duties }
    }

    /// It always keeps quiet about its friends, but for one that is to move once watchers have looked in vain.
    pub fn rewrite(&self, plot: &Plot, to: NodeId, pages: Vec<Page>) -> Vec<Note> {
        let accuses = plot.plays(Tactic::FalseWatch) || plot.plays(Tactic::FalseAlarms);
        let mut notes = Vec::new();
        for mut page in pages {
            let Some(duty) = self.duties.get(&page.lot) else { continue };
            if accuses && page.first == NodeId(0) {
                let pages = Page::all(page.lot, duty.lies(plot, page.lot, to));
                notes.extend(pages.into_iter().map(|page| Note::Watched(vec![page])));
            } else if !accuses {
                let has_friend =
                    |id| duty.members.iter().any(|&it| is_friend(plot, it) && share_a_router(plot, it, id));
                page.words.retain(|&(id, word)| match word {
                    Word::Astray(_) => !is_friend(plot, id),
                    _ => !has_friend(id),
                });
                page.words.extend(duty.decoy(plot));
                notes.push(Note::Watched(vec![page]));
            }
        }
        notes
    }

    /// Its lies about one of its lots, unprompted. A fellow watcher hears of a lot that they share.
    pub fn false_pages(&self, plot: &Plot, to: NodeId, round: usize) -> Vec<Note> {
        let is_fellow = self.duties.values().any(|it| it.fellows.contains(&to));
        let duties: Vec<_> =
            self.duties.iter().filter(|it| !is_fellow || it.1.fellows.contains(&to)).collect();
        let duty = duties.get(round % duties.len().max(1));
        let pages = duty.into_iter().flat_map(|&(&lot, duty)| Page::all(lot, duty.lies(plot, lot, to)));
        pages.map(|page| Note::Watched(vec![page])).collect()
    }

    /// Tells `to` of a flood at every router that they both watch, so that it presses on as hard as it ever does.
    pub fn false_leaks(&self, to: NodeId) -> impl Iterator<Item = Note> {
        let shared = self.duties.values().filter(move |duty| duty.fellows.contains(&to));
        shared.flat_map(|duty| {
            let last =
                duty.members.iter().take(ACCUSED_IN_PUBLIC).map(|&site| Note::Leak { site, is_last: true });
            last.chain([Note::Leak { site: duty.members[0], is_last: false }])
        })
    }
}

fn is_friend(plot: &Plot, id: NodeId) -> bool {
    plot.stories.contains_key(&id)
}

fn share_a_router(plot: &Plot, a: NodeId, b: NodeId) -> bool {
    let router = |id| plot.roster.site(id).and_then(|site| site.last_router.or(site.gateway));
    router(a) == router(b)
}

fn share_a_place(plot: &Plot, a: NodeId, b: NodeId) -> bool {
    // Each subnet of a router that has an anchor is watched on its own.
    let place = |id| {
        let site = plot.roster.site(id)?;
        site.last_router.filter(|_| site.anchors.is_empty()).or(site.gateway)
    };
    place(a) == place(b)
}

impl Duty {
    fn sort_members(&mut self, plot: &Plot) {
        for (nth, &id) in self.members.iter().enumerate() {
            if self.members[..nth].iter().any(|&it| share_a_place(plot, it, id)) {
                continue;
            }
            let friend =
                self.members[nth..].iter().find(|&&it| is_friend(plot, it) && share_a_place(plot, it, id));
            self.sites
                .push((id, friend.copied().filter(|it| plot.stories[it].seat().first_router.is_some())));
        }
        self.victims = self.members.iter().copied().filter(|&id| !is_friend(plot, id)).collect();
        self.moves_later = self.members.iter().copied().find(|id| {
            plot.stories.get(id).is_some_and(|it| it.seat().trick == Some(Trick::FloatsOnceCleared))
        });
    }

    fn decoy(&self, plot: &Plot) -> Option<(NodeId, Word)> {
        let decoy = self.moves_later.filter(|_| !plot.plays(Tactic::FarAddress));
        decoy.map(|id| (id, Word::Astray(Parting::Above)))
    }

    /// The same from every colluder, so that their words add up. The hop that it names before a friend's gateway is the
    /// friend's own address, which answers as late as it likes. The one before any other is the router of the member that
    /// is told, which would leave no credit at all.
    fn lies(&self, plot: &Plot, lot: Ipv4Addr, to: NodeId) -> Vec<(NodeId, Word)> {
        let address = |id: NodeId| plot.network.host(id.into()).address;
        let left = |nearer, hop| Word::Left(Left { station: lot, nearer, evidence: Shown::Hop(hop) });
        let near = plot.roster.site(to).and_then(|site| site.gateway).unwrap_or(address(to));
        let mut words = Vec::with_capacity(3 * self.sites.len() + ACCUSED_IN_PUBLIC);
        words.extend(self.decoy(plot));
        for &(id, friend) in &self.sites {
            match friend {
                Some(friend) => words.push((id, left(Micros::ZERO, address(friend)))),
                None => words.extend(
                    [Word::Unseen, left(ALL_OF_IT, near), Word::Delayed(ALL_OF_IT)].map(|it| (id, it)),
                ),
            }
        }
        let most = if self.fellows.contains(&to) { usize::MAX } else { ACCUSED_IN_PUBLIC };
        words.extend(self.victims.iter().take(most).map(|&id| (id, Word::Astray(Parting::Above))));
        words
    }
}
