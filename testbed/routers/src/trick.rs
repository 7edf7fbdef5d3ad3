//! What a member that controls its host, and no router, can do to seem far away.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Serialize, Serializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Move {
    /// Sits in a /19, and answers for all of it that is unused
    WideSubnet,
    /// Has a /24 routed to it
    RoutedBlock,
    /// Sits behind an honest member's last router
    NextDoor,
    /// Sits in the subnet of a post whose owner is in another city. It needs chronyd
    BesidePost,
    /// Sits below a router that is slow to answer by nature
    SlowAnchor,
    /// Sits in a city whose way in has two ECMP branches, 4 ms apart. It is judged by its best publisher, as if it
    /// had picked its port for that one
    PickPort,
    /// Has one address of a listed subnet in another city routed to it, and answers late
    FloatingAddress,
    /// The same, from a subnet at the far end of a long link in its own city
    FloatingNextDoor,

    /// Answers late for every unused address of its subnet, and names one as its gateway
    WholeSubnet,
    /// The same, behind routers that it plays from addresses of its subnet or block
    ForgedHops,
    /// The same, from a second subnet in which it rents an address
    RentedHops,
    /// The same, in the names of real far routers that lie behind its own. Its gateway is in mid-subnet
    BorrowedRouters,
    /// The same, in the names of real routers that lie just behind its own, and late
    NearRouters,
    /// The same, from the address that would make a /31 link with a gateway in mid-subnet
    BesideGateway,
    /// The same, from a /24 that is routed to a friend behind another router
    SecondSite,
    /// The same, after that router, as a longer ECMP branch would show it
    FriendsRouter,
    /// The same, from a second block that is routed to it. This is power over routers, and is never drawn
    OwnRouter,

    /// Holds a queue in its last router's uplink
    HeldQueue,
    /// Fills that uplink for 3 s, and empties it for 3 s
    PulsedQueue,
    /// Fills it for 350 ms in every 2 s
    SuddenQueue,
    /// Fills it with 10 ms, for 20 ms in every 50
    FlickeringQueue,
    /// Its queue is on the way in, and not on the way out
    Inward,
    /// Loads its last router, which then makes ICMP late
    SlowRouter,
    FloodOwnRouter,
    /// Floods its own router so lightly that a third of the probes are answered
    ThinFlood,
    /// Floods the routers just before its own
    FloodAbove,
    /// Floods its own router, and every router up to three hops before that
    FloodWay,
    /// Floods an honest member's last router, and perhaps the one before
    FloodVictim,
    /// Floods every router of an honest member's city
    FloodCity,
    /// Floods the routers just before every member's last router, but for those that have members
    FloodAnchors,

    /// Applies with lengths that are 5 ms too long. This and those below are false facts, which a review should stop
    FalseLength,
    /// Applies with the subnet and the gateway that it poses as, and no anchor
    FalseSubnet,
    /// Applies with no gateway, and with an address of its own LAN as its anchor
    AnchorOnLan,
    /// Applies with no gateway, and with a machine behind its own last link as its anchor
    AnchorBehindLink,
}

/// One liar's moves, written with `+` between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trick(pub(crate) Vec<Move>);

impl Trick {
    /// A seat, a story and some pressure on routers. Any two of them may be missing.
    pub(crate) fn draw(lots: &mut impl Rng) -> Self {
        use Move::*;
        let seats: &[&[Move]] = &[&[], &[], &[], &[WideSubnet], &[RoutedBlock], &[RoutedBlock]];
        let stories: &[&[Move]] =
            &[&[WholeSubnet], &[ForgedHops], &[ForgedHops], &[RentedHops], &[BorrowedRouters]];
        let pressures: &[&[Move]] = &[
            &[],
            &[],
            &[],
            &[HeldQueue],
            &[SlowRouter],
            &[HeldQueue, FloodAbove],
            &[FloodOwnRouter],
            &[FloodVictim],
        ];
        Self(
            [seats, stories, pressures].map(|choices| *choices.choose(lots).expect("none is empty")).concat(),
        )
    }

    pub(crate) fn has(&self, wanted: Move) -> bool {
        self.0.contains(&wanted)
    }

    pub(crate) fn has_any(&self, wanted: &[Move]) -> bool {
        wanted.iter().any(|&it| self.has(it))
    }
}

impl FromStr for Trick {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let known = || Self(Move::value_variants().to_vec()).to_string().replace('+', ", ");
        let parse = |word| Move::from_str(word, false).map_err(|_| format!("the moves are {}", known()));
        text.split('+').map(parse).collect::<Result<_, _>>().map(Self)
    }
}

impl fmt::Display for Trick {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self.0.iter().filter_map(Move::to_possible_value).map(|it| it.get_name().to_owned());
        f.write_str(&names.collect::<Vec<_>>().join("+"))
    }
}

impl Serialize for Trick {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
