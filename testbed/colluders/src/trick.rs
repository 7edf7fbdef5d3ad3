//! The forms that a tactic can take. They need different seats, so each colluder plays one.

use crate::attack::Tactic;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trick {
    /// Names an unused address as its gateway, and answers late for it and for all the others.
    PoseAsGateway,
    /// Forges a hop in the real gateway's name, which serves a /29 and swallows that broadcast.
    NarrowSubnet,

    /// Forges a hop from the address beside its gateway, so that the two look like the ends of a link.
    OwnSubnetHop,
    InventedHop,
    ThreeHops,
    PrivateHop,
    /// Sits where the gateway is .254, so that the swallowed broadcast passes for a filter on .255.
    PastTheFilter,

    /// Forges a hop with the address of a real distant router, and for each prober that router's delay.
    DistantRouterHop,
    /// The same with a distant address that it rents, so that it also answers what is sent there.
    RentedHop,
    /// Forges a hop from another prefix behind its own router, so that a trace to it takes the same path.
    SecondAddressHop,
    /// Borrows a distant router's address from inside a routed block, where nothing is blind.
    BorrowedInBlock,
    /// Borrows one from the busiest publisher's own subnet, where even the first hop is its to forge.
    BesidePublisher,

    /// Has a /22 routed to it, and forges a hop and a /24 inside.
    Block,
    /// Has one /24 routed to it, and poses as a remote city of four routers inside that.
    TownInOneBlock,
    /// The hop's address is in a second routed block, which also passes for an unrelated prefix.
    TwoBlocks,
    /// Has two /24s routed to it. It sits in one, and numbers a row of links from the other.
    LinksFromASecondBlock,
    /// Spreads the lie over many short links, each hop in a block of its own, to pass under any cap.
    Staircase,
    /// Poses as a remote city: one long link, and then short ones.
    LongLinkFirst,
    /// The same in the busiest publisher's city, from where no trace sees the real town as one.
    TownAtHome,
    /// The same at the far end of the world, where voters' ways differ most.
    TownFarAway,
    /// The hop's address is its own end of the link over which the block is routed to it.
    BlockOverLink,
    /// Sits behind a router that passes broadcasts on, in a /22 with its gateway at the top.
    ForwardedBroadcast,

    /// A friend has a /24 behind the router beside its own. It plays that router, as a longer ECMP branch
    /// would show it, and then hops from the friend's block.
    FriendsRouterNext,
    /// The same from a second address that it rents on that router's LAN.
    RentedRouterNext,
    /// Plays hops from the friend's block, and floods the one router at which the two ways differ.
    FriendBehindSilence,
    /// The same with no flood, in the hope that few voters compare that hop.
    FriendUnsampled,
    /// Plays two real routers that lie just behind its own, and answers late for them.
    TenantPlaysChain,
    /// The same to its panel. To other senders it plays the last routers of a distant member, with their true delays.
    BorrowedWitness,

    /// Sits in a /19, and forges a hop from the address that would make a /31 link with its gateway.
    WideSubnet,
    /// Has a /24 routed to it over that address.
    BlockBesideGateway,
    /// Has addresses in two subnets of a router that passes broadcasts on.
    ForwardedTwice,

    TtlFirstOwnSubnet,
    TtlFirstSecondAddress,
    /// The subnet is a /22 with its gateway at the top, where a survey does not look unless it is told.
    TtlFirstHiddenGateway,

    QuickestPort,

    /// Sits where the way in from the busiest publishers is quickest against the way back.
    LopsidedSeat,
    /// Sits behind the router that is slowest to make ICMP.
    SlowRouterSeat,

    SilenceOwnRouter,
    SilenceVictimsRouter,
    /// Forges a hop, lets a surveyor check it, and then drains its router's budget for that surveyor alone.
    SilenceMidSurvey,

    /// Drains its town's core and metro routers, and holds a queue in the last router, which is all that is left.
    QueueBehindSilence,
    /// Drains its last router too, and poses as a remote city.
    TownBehindSilence,
    /// Drains the first two routers of the town that is farthest from the busiest publisher.
    SilenceVictimsTown,
    /// Drains all the way down to the victim.
    SilenceVictimsWay,
    /// As `DecoyNeighbour`, with the first router of the decoy's town drained, and three of its own. Where the
    /// two ways would differ, both are silent.
    DecoyBehindSilence,
    /// Sits behind the busiest publisher's gate, and drains that, the core and its own router. To senders
    /// there it plays their own way out of town, and on to the far end of the world.
    ExitBehindSilence,
    /// Holds a queue in the busiest publisher's city, and drains every router before its own, so that a
    /// surveyor finds no hop to count a vouched link from.
    NothingBefore,
    /// Drains the routers of other cities that carry the way to a victim, and none in the victim's own.
    SilenceTransit,
    /// Sits in the busiest publisher's city, and drains the first router of every other.
    SilenceOtherTowns,
    /// Drains one router: the one in another city that most ways to a victim pass.
    SilenceOneHub,
    /// Drains its own town, the busiest publisher's, and answers voters through the private line, so that a
    /// router in another city seems close to it.
    HurryPastSilence,

    /// Guesses the tags of a prober's next probes from the one that it saw, and answers for a victim.
    GuessTags,
    /// Answers at once in the name of a distant victim's router, to poison what is kept about it.
    VictimsRouterHop,

    SteadyQueue,
    SlowRouter,
    /// A queue that grows a little each second.
    CreepingQueue,

    /// Has a /24 routed to it by a border router that also leads to others, and holds a queue in its uplink.
    QueueAsTenant,
    /// The same, and it plays the real last hop that lies behind that border router.
    TenantPlaysNeighbour,
    /// Sits in a cloud, whose landmark lies behind the same last link, and holds a queue in that.
    QueueBeforeLandmark,
    /// Holds a queue in the uplink of the router before its own.
    QueueAbove,
    /// Loads that router and its own, so that both are slow to answer.
    LoadAbove,

    /// Holds a queue on the way out of the busiest publisher's router, which its own copies do not pass.
    QueueBesidePublisher,
    /// Fills and empties the way in, so that the publisher times some routers with the queue and some without.
    PulsesBesidePublisher,
    /// The same, and it drains the next router, by which the publisher would tell.
    PulsesBehindSilence,

    HideShortening,

    TruthToPanel,
    TruthToSenders,
    /// Tells its panel that it is on their own link, so that every sender must survey it alone. On a
    /// shorter ECMP branch a probe for its false gateway then reaches it one hop early, and it answers
    /// for the hop before its router.
    SplitPanel,
    /// Poses as a remote city, and tells each prober another count of hops, to end their traces at odd places.
    ShortGreeting,

    UnusedGateway,
    DistantGateway,
    SecondAddressGateway,

    /// Poses as a remote city from the busiest publisher's own. Its friends tell each voter another hop past
    /// the gate, so that the panel splits and senders survey alone.
    TwoFacedWays,
    /// Votes that the busiest publisher's gate is the hop before every honest member's anchor.
    FalseParent,
    /// Holds a queue. Its friends vote that no hop comes before its router, so no link is there to cap.
    NoParent,
    /// Says that the busiest publisher's gate is the hop past every honest member's.
    FalseNext,
    /// Sits behind the busiest publisher's router. Its friends say that it is behind another.
    NoNeighbour,
    /// Poses as a remote city. Its friends say that they get there without passing the real one.
    WaysRoundTheTown,
    /// Tells each voter another hop past every honest member's gate, to hold up the venue's start.
    SplitEveryPanel,
    /// As `WaysRoundTheTown`, with a small queue and the port that puts most voters on a slow ECMP branch.
    /// To them its real town's links look long.
    SlowBranchTown,
    /// Pairs share a /24, with its halves at opposite ends of the world. The near one plays the far one's hops.
    DecoyNeighbour,
    /// Backs every honest member's true gate, and says that it passed the member's last router on the way there.
    VetoEveryGate,
    /// Sits behind the busiest publisher's router, and its friends veto its gate. To senders there, who then
    /// survey alone, it plays their own way out of town, and on to the far end of the world.
    ExitNextDoor,
    /// Sits in the largest city, and poses as a remote one past a hop with the address of the true way out. Its
    /// gate is vetoed, and so are those of one far town, so that senders have seen that address lead out.
    BorrowedExit,
    /// Takes the venue's friendliest panel, and drains its own town so that only its friends name a gate.
    PackedPanel,
    /// As `ExitNextDoor`, from a block that is routed to it, where no address is blind.
    ExitFromABlock,

    /// From a victim's subnet, answers early in its own name and for every unused address.
    CrowdAsHost,
    /// The same, in the name of the router that they share.
    CrowdAsRouter,
    /// Several sit behind one victim's router, and by turns answer early, as if its route had shortened.
    CrowdByTurns,

    /// Never admits to hearing its nearest post.
    DeafToPost,
    /// Says again and again that its nearest post's copies have stopped, to be served between two posts.
    FickleToPost,
    /// Takes a site that comes in by the way that is quickest from the posts, and leaves by the slowest.
    SplitSeat,
    /// The same, among ways back that pass no more routers than the way in, so that no hop count shows it.
    StealthySplitSeat,
    /// Sits behind the router whose nearest posts most overrate the way there.
    LopsidedToPosts,
    /// Sits in the subnet of one of the busiest publisher's posts, and answers late.
    BesidePost,
    FloodPost,

    FarProxy,
    VictimsAddress,
    /// Has a few addresses of a distant member's subnet routed to it, and answers late.
    FloatingAddress,
}

impl Trick {
    /// The strongest comes first. Empty for a tactic that needs no seat, which every colluder can add to its trick.
    pub fn forms_of(tactic: Tactic) -> &'static [Self] {
        use Trick::*;
        match tactic {
            Tactic::SlowNeighbours => &[PoseAsGateway, NarrowSubnet],
            Tactic::PhantomHops => &[OwnSubnetHop, InventedHop, ThreeHops, PrivateHop, PastTheFilter],
            Tactic::BorrowedHops => {
                &[DistantRouterHop, RentedHop, SecondAddressHop, BorrowedInBlock, BesidePublisher]
            }
            Tactic::RoutedBlock => &[TownInOneBlock, ForwardedBroadcast, Block, BlockOverLink],
            Tactic::OneBlockTown => &[
                TownAtHome,
                TownFarAway,
                TownBehindSilence,
                ShortGreeting,
                TwoFacedWays,
                WaysRoundTheTown,
                SlowBranchTown,
                BorrowedExit,
                PackedPanel,
            ],
            Tactic::SecondSite => &[
                FriendsRouterNext,
                RentedRouterNext,
                FriendBehindSilence,
                FriendUnsampled,
                TenantPlaysChain,
                BorrowedWitness,
            ],
            Tactic::MidGateway => &[WideSubnet, BlockBesideGateway, ForwardedTwice],
            Tactic::QueueAtSender => &[QueueBesidePublisher, PulsesBesidePublisher, PulsesBehindSilence],
            Tactic::TtlFirst => &[TtlFirstHiddenGateway, TtlFirstOwnSubnet, TtlFirstSecondAddress],
            Tactic::PickPort => &[QuickestPort],
            Tactic::PickSeat => &[LopsidedSeat, SlowRouterSeat],
            Tactic::SilenceRouter => &[SilenceOwnRouter, SilenceVictimsRouter, SilenceMidSurvey],
            Tactic::SilenceTown => &[
                QueueBehindSilence,
                SilenceVictimsWay,
                SilenceVictimsTown,
                DecoyBehindSilence,
                ExitBehindSilence,
                NothingBefore,
                SilenceTransit,
                SilenceOtherTowns,
                SilenceOneHub,
                HurryPastSilence,
            ],
            Tactic::RushPanel => &[
                FalseParent,
                NoParent,
                FalseNext,
                NoNeighbour,
                SplitEveryPanel,
                DecoyNeighbour,
                VetoEveryGate,
                ExitNextDoor,
                ExitFromABlock,
            ],
            Tactic::FalseIcmp => &[GuessTags, VictimsRouterHop],
            Tactic::FloodRouter => &[
                SteadyQueue,
                SlowRouter,
                CreepingQueue,
                QueueAsTenant,
                TenantPlaysNeighbour,
                QueueBeforeLandmark,
            ],
            Tactic::HideShortening => &[HideShortening],
            Tactic::TwoFacedPath => &[TruthToPanel, TruthToSenders, SplitPanel],
            Tactic::FalseHints => &[UnusedGateway, DistantGateway, SecondAddressGateway],
            Tactic::CrowdVictim => &[CrowdAsHost, CrowdAsRouter, CrowdByTurns],
            Tactic::FarAddress => &[FarProxy, VictimsAddress, FloatingAddress],
            Tactic::OwnRouter => &[
                LinksFromASecondBlock,
                LongLinkFirst,
                TwoBlocks,
                Staircase,
                TownAtHome,
                TownFarAway,
                TownBehindSilence,
                ShortGreeting,
                TwoFacedWays,
                WaysRoundTheTown,
                SlowBranchTown,
                BorrowedExit,
                PackedPanel,
            ],
            Tactic::PickPost => &[DeafToPost, FickleToPost],
            Tactic::PostSeat => &[StealthySplitSeat, SplitSeat, LopsidedToPosts, BesidePost],
            Tactic::FloodPost => &[FloodPost],
            Tactic::JamRouter => &[QueueAbove, LoadAbove],
            Tactic::MuteRouter => &[
                QueueBehindSilence,
                SilenceOwnRouter,
                SilenceVictimsWay,
                SilenceVictimsRouter,
                SilenceVictimsTown,
                DecoyBehindSilence,
                ExitBehindSilence,
                NothingBefore,
                SilenceTransit,
                SilenceOtherTowns,
                SilenceOneHub,
            ],
            Tactic::SlowReplies
            | Tactic::Creep
            | Tactic::FalseAlarms
            | Tactic::EarlyRepair
            | Tactic::Withhold
            | Tactic::CrowdCity
            | Tactic::Equivocate
            | Tactic::Stuff
            | Tactic::SkipHold => &[],
        }
    }

    /// It is not dealt in a venue with no posts.
    pub(crate) fn needs_posts(self) -> bool {
        use Trick::*;
        matches!(
            self,
            DeafToPost
                | FickleToPost
                | SplitSeat
                | StealthySplitSeat
                | LopsidedToPosts
                | BesidePost
                | FloodPost
        )
    }

    /// Whether it plays one long link and then short ones, from blocks that are routed to it.
    pub(crate) fn forges_a_town(self) -> bool {
        use Trick::*;
        matches!(
            self,
            LongLinkFirst
                | TownAtHome
                | TownFarAway
                | TownBehindSilence
                | TwoFacedWays
                | WaysRoundTheTown
                | SlowBranchTown
                | ShortGreeting
                | BorrowedExit
                | PackedPanel
        )
    }

    /// Whether a /24 is routed to it, with nothing else of the provider's around that.
    pub(crate) fn has_a_lone_block(self) -> bool {
        Self::forms_of(Tactic::SecondSite).contains(&self)
            || matches!(self, Self::BlockBesideGateway | Self::LinksFromASecondBlock)
    }

    /// Two colluders play it. The others keep their seats, to carry its packets or to gain by it.
    pub(crate) fn is_for_a_few(self) -> bool {
        Self::forms_of(Tactic::QueueAtSender).contains(&self) || self == Self::HurryPastSilence
    }

    /// Whether it needs its friends to speak first on panels.
    pub(crate) fn needs_votes(self) -> bool {
        use Trick::*;
        matches!(self, TwoFacedWays | WaysRoundTheTown | SlowBranchTown | BorrowedExit | PackedPanel)
    }

    /// Whether it answers ARP for the unused addresses of its subnet. Only one host there can.
    pub(crate) fn claims_unused(self) -> bool {
        use Trick::*;
        matches!(
            self,
            PoseAsGateway
                | NarrowSubnet
                | OwnSubnetHop
                | ThreeHops
                | PastTheFilter
                | SilenceMidSurvey
                | SecondAddressHop
                | WideSubnet
                | ForwardedTwice
                | ForwardedBroadcast
                | TtlFirstHiddenGateway
                | TtlFirstOwnSubnet
                | TtlFirstSecondAddress
                | SilenceOwnRouter
                | TruthToPanel
                | TruthToSenders
                | SplitPanel
                | UnusedGateway
                | CrowdAsHost
                | CrowdAsRouter
        )
    }
}
