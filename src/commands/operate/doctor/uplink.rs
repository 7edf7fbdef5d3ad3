//! Who can hold a queue in this host's uplink, and whether the node then has another way out.

use evencast_proto::post::FleetStatus;
use evencast_types::{Member, NodeId, PrefixNote, Roster};

use super::super::text::{counted, millis};
use super::{Finding, Grade};

const MOST_NAMED: usize = 8;
const GET_A_WAY_OUT: &str = "`evencast posts borrow --from-venue` has the venue's lenders time its orders while there \
                             is a queue. Or name your own lenders, rent posts, or get a router with no other tenant";

/// By the roster: in the same subnet, or behind this host's router or one above it.
fn shares_link(roster: &Roster, me: &Member, other: &Member) -> bool {
    let [own, theirs] = [me, other].map(|it| roster.note_on(it.id));
    let is_on_the_way = |(own, theirs): (&PrefixNote, &PrefixNote)| {
        let mut routers = own.last_router.into_iter().chain(own.anchors.iter().map(|it| it.address));
        (own.pinned && own.prefix == theirs.prefix) || routers.any(|it| Some(it) == theirs.last_router)
    };
    let is_below = own.and_then(|it| it.last_router).zip(theirs);
    own.zip(theirs).is_some_and(is_on_the_way)
        || is_below.is_some_and(|(router, theirs)| theirs.anchors.iter().any(|it| it.address == router))
        || (me.gateway.is_some() && me.gateway == other.gateway)
}

pub fn shared(roster: &Roster, me: NodeId, fleet: Option<&FleetStatus>) -> Finding {
    let shares = |other: &&Member| {
        other.id != me && roster.member(me).is_some_and(|me| shares_link(roster, me, other))
    };
    let names: Vec<_> = roster.members().filter(shares).map(|it| format!("{:?}", it.name)).collect();
    let who = match names.split_at(names.len().min(MOST_NAMED)) {
        ([], _) => "the roster shows no other member on it".to_owned(),
        (names, []) => format!("it is shared with {}", names.join(", ")),
        (names, rest) => {
            format!("it is shared with {} and {}", names.join(", "), counted(rest.len(), "other"))
        }
    };
    let Some(fleet) = fleet.filter(|it| it.uplink_queue_us > 0) else { return Grade::Good.seen(who) };
    let seen = format!("it has lately held a queue of {}, and {who}", millis(fleet.uplink_queue_us.into()));
    if fleet.is_borrowing || (!fleet.posts.is_empty() && fleet.own_peers == 0) {
        Grade::Good.seen(format!("{seen}; other hosts time this node's orders"))
    } else if fleet.posts.is_empty() {
        Grade::Warning.seen(seen).fix(GET_A_WAY_OUT)
    } else {
        Grade::Warning
            .seen(seen)
            .fix("rent a post near this host, on a router of its own; `evencast posts plan` says where")
    }
}
