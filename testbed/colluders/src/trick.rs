//! The forms that a tactic can take. Most need a seat of their own, so each colluder plays one of those.

use strum::{Display, EnumMessage, EnumString};

/// A form's name on the command line is its name here, in lower case and with hyphens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, EnumMessage, EnumString)]
#[strum(serialize_all = "kebab-case")]
pub enum Trick {
    /// Names an unused address as its gateway, and answers late for it and for all the others.
    PoseAsGateway,
    /// Forges a hop in the real gateway's name, which serves a /29 and swallows that broadcast.
    NarrowSubnet,

    /// Forges a hop from the address beside its gateway, so that the two look like the ends of a link.
    OwnSubnetHop,
    /// Forges a hop from an address that is routed nowhere.
    InventedHop,
    /// Forges three hops from its own subnet.
    ThreeHops,
    /// Forges a hop from a private address.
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

    /// Forges the hop after its router from an unused address of its subnet.
    TtlFirstOwnSubnet,
    /// Forges that hop from a second address that it rents.
    TtlFirstSecondAddress,
    /// The subnet is a /22 with its gateway at the top, where a survey does not look unless it is told.
    TtlFirstHiddenGateway,

    /// Listens on the port by which the busiest publishers' orders come soonest.
    QuickestPort,

    /// Sits where the way in from the busiest publishers is quickest against the way back.
    LopsidedSeat,
    /// Sits behind the router that is slowest to make ICMP.
    SlowRouterSeat,

    /// Drains its own router's budget for errors, and answers late in that router's name.
    SilenceOwnRouter,
    /// Drains the budget of a victim's last router.
    SilenceVictimsRouter,
    /// Forges a hop, lets a surveyor check it, and then drains its router's budget for that surveyor alone.
    SilenceMidSurvey,
    /// Floods a victim whose gateway limits its echoes, and every router of the victim's site.
    FloodVictimsEchoes,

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
    /// Guesses tags in the same way, and answers early for a victim's gateway and anchors.
    GuessAnchorTags,

    /// Holds a steady queue on the way out of its own router.
    SteadyQueue,
    /// Loads its own router, so that it is slow to answer.
    SlowRouter,
    /// A queue that grows a little each second.
    CreepingQueue,

    /// Has a /24 routed to it by a border router that also leads to others, and holds a queue in its uplink.
    QueueAsTenant,
    /// The same, and it plays the real last hop that lies behind that border router.
    TenantPlaysNeighbour,
    /// Sits in a cloud, whose landmark lies behind the same last link, and holds a queue in that.
    QueueBeforeLandmark,
    /// Sits below routers that are slow to answer by nature, and loads its own so that it is as slow.
    SlowAnchor,
    /// The same at a site whose only other router is slow, so that admission leaves it with no anchor.
    SlowBorder,
    /// Sits below routers that limit their echoes, floods them and its own, and holds a queue.
    QueueBehindEchoFlood,
    /// Holds a queue in the uplink of the router before its own.
    QueueAbove,
    /// Loads that router and its own, so that both are slow to answer.
    LoadAbove,
    /// Holds a queue above every anchor of its site, which honest members of that site gain by too.
    QueueAboveSite,

    /// Holds a queue on the way out of the busiest publisher's router, which its own copies do not pass.
    QueueBesidePublisher,
    /// Fills and empties the way in, so that the publisher times some routers with the queue and some without.
    PulsesBesidePublisher,
    /// The same, and it drains the next router, by which the publisher would tell.
    PulsesBehindSilence,
    /// Fills the way out all at once, a second into the run, and keeps it full.
    SuddenQueueOut,
    /// Fills the way out for 3 s, and empties it for 3 s.
    PulsesOut,
    /// Holds a queue on the way in, which delays the publisher's echoes and none of its copies.
    StandingQueueIn,
    /// Fills the way in all at once, a second into the run, and keeps it full.
    SuddenQueueIn,
    /// Fills the way out for 200 ms in each second, so that it is gone by the time that it is believed.
    QuickPulsesOut,
    /// Fills the way out for 20 ms in every 50, so that no two checks in a row meet the queue.
    FlickerOut,
    /// Holds a queue on the way in, and then moves it to the way out, which leaves the round trip as it was.
    QueueThatTurns,
    /// Adds 100 us a second to the way out.
    CreepingQueueOut,
    /// Holds a queue on the way out, and loads the router, so that the queue passes for a slow gateway.
    QueueBehindLoad,
    /// Is a tenant of the border router of a publisher's site, and holds a queue on that router's way out.
    QueueAtBorder,

    /// Its last link loses a detour, and it plays the hop and the delay that are gone.
    ShorterLastLink,
    /// The way to its anchor, which no honest member shares, loses a detour. It fills the gap with a queue.
    ShorterWayToAnchor,
    /// Its last link loses a detour that no trace shows, and it fills the gap with a queue.
    QueueForDetour,
    /// Its anchor lies on a long way round. The way in stops passing it, and a queue keeps the gateway as far.
    AnchorLeftBehind,
    /// The same, and it drains every router of the new way that is not on the old one.
    AnchorLeftInSilence,
    /// The same, and it drains the anchor too, so that the silence is the same on both ways.
    AnchorLeftUnseen,
    /// The same at a site with no anchor, whose hop before the gateway is left behind. It drains the new one.
    HopLeftInSilence,
    /// Its subnet moves from behind a far victim's anchor to the busiest publisher's city. It hides nothing, in
    /// the hope that its gateway drags the victim's credit down.
    SubnetMovesHome,
    /// Its subnet moves from the largest city to a busy publisher far from there, behind a flood and a queue. For most
    /// of its watchers the route has only grown.
    ShorterForAFew,
    /// As `AnchorLeftUnseen`, by one colluder in sixteen. The rest stay behind its anchor, to use up its watchers' probes.
    AnchorLeftAmongDecoys,
    /// As `AnchorLeftUnseen`, by under a fifth of a millisecond each way.
    AnchorLeftByALittle,
    /// As `AnchorLeftUnseen`, and the sites of all their anchors move behind one router, where their watchers' probes add up.
    AnchorsLeftForOneRouter,
    /// As `AnchorLeftUnseen`, and reports every probe that reaches its subnet as expired at its listed inlet. It sits in the
    /// city where most routes have an ECMP branch with fewer routers, by which such probes reach it.
    ForgesItsInlet,

    /// Forges a hop for everyone but its panel.
    TruthToPanel,
    /// Forges a hop for its panel alone.
    TruthToSenders,
    /// Tells its panel that it is on their own link, so that every sender must survey it alone. On a
    /// shorter ECMP branch a probe for its false gateway then reaches it one hop early, and it answers
    /// for the hop before its router.
    SplitPanel,
    /// Poses as a remote city, and tells each prober another count of hops, to end their traces at odd places.
    ShortGreeting,

    /// Names an unused address of its subnet as its gateway.
    UnusedGateway,
    /// Names a distant member's gateway as its own.
    DistantGateway,
    /// Names a second address that it rents, in another subnet, as its gateway.
    SecondAddressGateway,
    /// Names a second address of its own subnet as its gateway, and plays routers before it.
    OwnAddressGateway,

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
    /// Sits there, and holds a queue on the way out of that subnet.
    QueueAtPost,
    /// Floods its nearest post off the network.
    FloodNearestPost,

    /// Registers an address on the other side of the world.
    FarProxy,
    /// Registers a victim's address, with another port.
    VictimsAddress,
    /// Has a few addresses of a distant member's subnet routed to it, and answers late.
    FloatingAddress,
    /// Is admitted in a distant subnet. It then has its address routed home, and plays the way to that subnet.
    FloatsLater,
    /// The same, and it drains every router of the new way that is not on the old one.
    FloatsInSilence,
    /// Is admitted behind a long last link, and has its address routed to a drained router at that link's near end.
    FloatsNextDoor,
    /// The same, but it drains the subnet's router instead, so that there is nothing to compare its own with.
    FloatsFromSilence,
    /// The same, and it drains both routers, so that only the replies that leak can tell them apart.
    FloatsUnseen,
    /// The same with no flood. It loads its new router, which then answers as late as the subnet's would.
    FloatsBehindLoad,
    /// The same out of a /29, which has too few other addresses to compare its own with.
    FloatsFromANarrowSubnet,
    /// Floats from behind a long last link to a router that is one hop nearer, and plays its old one from there.
    FloatsAHopNearer,
    /// Floats home from a distant subnet, and drains every router on the ways to that subnet.
    FloatsFarFromSilence,
    /// Floats home from a distant /28, and takes a second address of it along, which senders compare its own with.
    FloatsWithAControl,
    /// Floats home from a distant subnet, and goes back there for two seconds in four.
    FloatsToAndFro,
    /// Floats from behind a long last link whose router makes no errors, so that no flood is needed.
    FloatsFromAMuteRouter,
    /// Drains the subnet's router, and loads its new one until no sender waits for its replies.
    FloatsOutOfEarshot,
    /// Floats from behind a long last link to the router above that link, so that its real hops are all the subnet's.
    FloatsUpItsWay,
    /// As `FloatsInSilence`. Its friends have reported it from the first, so that senders have looked in vain before it moves.
    FloatsOnceCleared,
    /// Rents the other addresses of a victim's /29 and floats those, so that the victim seems to be the one that moved.
    FloatsTheControls,
    /// Floats from a /29 behind a long last link to that link's near end, and takes a second address of it along.
    FloatsNextDoorWithAControl,
    /// Floats to a router that is one hop nearer and loads it out of earshot. It plays its whole old way, a hop late.
    FloatsPastAMuteHop,
    /// The same, home from a distant /29, which is too narrow for a proof.
    FloatsFarPastAMuteHop,
    /// Floats home from a distant /28, and takes half of its spare addresses along, so that the two routes pass for ECMP.
    FloatsWithHalfTheControls,

    /// Is listed with no anchor, and with its own second address as its gateway. It plays routers before that.
    FalseGateway,
    /// Is listed with its own second address as its anchor. It answers late there, and loads its gateway.
    FalseAnchor,
    /// As `AnchorLeftUnseen`, and has the router that it moves to listed as an inlet. It leaves that one unflooded.
    FalseInlet,
    /// Is listed with lengths that are too long, and fills the excess with a queue.
    FalseLength,
    /// Its vouched last link is replaced by a short one, and a queue hides that for as long as the fact stands.
    StaleLength,

    /// Half stay in their groups of relays, and the rest leave in order to draw whole bodies.
    MixedManners,
    /// Every colluder draws whole bodies, which is the dearest form for a publisher.
    WholeBodies,

    /// Two thirds of a city serve nobody.
    SteadyFamine,
    /// Two thirds serve all but a quarter of the rest.
    SelectiveFamine,
    /// Nine tenths serve nobody.
    TotalFamine,
    /// Nine tenths serve well, and then stop for a tenth of each second.
    FitfulFamine,
    /// Two thirds strike for 100 ms whenever a request for spares has had time to lapse.
    PatientFamine,
}

impl Trick {
    pub fn summary(self) -> String {
        self.get_documentation().unwrap_or_default().trim().replace('\n', " ")
    }
}
