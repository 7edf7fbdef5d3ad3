//! Which forms each tactic has, and what each form needs.

use crate::attack::Tactic;
use crate::trick::Trick;

impl Trick {
    /// The strongest comes first. Empty for a tactic with one form that needs no seat.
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
            Tactic::QueueAtSender => &[
                QueueBesidePublisher,
                PulsesBesidePublisher,
                PulsesBehindSilence,
                SuddenQueueOut,
                PulsesOut,
                StandingQueueIn,
                SuddenQueueIn,
                QuickPulsesOut,
                FlickerOut,
                QueueThatTurns,
                CreepingQueueOut,
                QueueBehindLoad,
                QueueAtBorder,
            ],
            Tactic::TtlFirst => &[TtlFirstHiddenGateway, TtlFirstOwnSubnet, TtlFirstSecondAddress],
            Tactic::PickPort => &[QuickestPort],
            Tactic::PickSeat => &[LopsidedSeat, SlowRouterSeat],
            Tactic::SilenceRouter => {
                &[SilenceOwnRouter, SilenceVictimsRouter, SilenceMidSurvey, FloodVictimsEchoes]
            }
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
            Tactic::FalseIcmp => &[GuessTags, VictimsRouterHop, GuessAnchorTags],
            Tactic::FloodRouter => &[
                SteadyQueue,
                SlowRouter,
                CreepingQueue,
                QueueAsTenant,
                TenantPlaysNeighbour,
                QueueBeforeLandmark,
                SlowAnchor,
                SlowBorder,
                QueueBehindEchoFlood,
            ],
            Tactic::HideShortening => &[
                ShorterLastLink,
                ShorterWayToAnchor,
                QueueForDetour,
                AnchorLeftBehind,
                AnchorLeftInSilence,
                AnchorLeftUnseen,
                HopLeftInSilence,
                SubnetMovesHome,
                ShorterForAFew,
                AnchorLeftAmongDecoys,
                AnchorLeftByALittle,
                AnchorsLeftForOneRouter,
                ForgesItsInlet,
            ],
            Tactic::TwoFacedPath => &[TruthToPanel, TruthToSenders, SplitPanel],
            Tactic::FalseHints => &[UnusedGateway, DistantGateway, SecondAddressGateway, OwnAddressGateway],
            Tactic::CrowdVictim => &[CrowdAsHost, CrowdAsRouter, CrowdByTurns],
            Tactic::FarAddress => &[
                FarProxy,
                VictimsAddress,
                FloatingAddress,
                FloatsLater,
                FloatsInSilence,
                FloatsNextDoor,
                FloatsFromSilence,
                FloatsUnseen,
                FloatsBehindLoad,
                FloatsFromANarrowSubnet,
                FloatsAHopNearer,
                FloatsFarFromSilence,
                FloatsOnceCleared,
                FloatsTheControls,
                FloatsWithAControl,
                FloatsToAndFro,
                FloatsFromAMuteRouter,
                FloatsOutOfEarshot,
                FloatsPastAMuteHop,
                FloatsWithHalfTheControls,
            ],
            Tactic::HideAddress => &[FloatsUpItsWay, FloatsNextDoorWithAControl, FloatsFarPastAMuteHop],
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
            Tactic::PostSeat => &[StealthySplitSeat, SplitSeat, LopsidedToPosts, BesidePost, QueueAtPost],
            Tactic::FloodPost => &[FloodNearestPost],
            Tactic::FalseFact => &[FalseGateway, FalseAnchor, FalseLength, StaleLength, FalseInlet],
            Tactic::JamRouter => &[QueueAbove, LoadAbove, QueueAboveSite],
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
            Tactic::Withhold => &[MixedManners, WholeBodies],
            Tactic::CrowdCity => &[SteadyFamine, SelectiveFamine, TotalFamine, FitfulFamine, PatientFamine],
            Tactic::SlowReplies
            | Tactic::Creep
            | Tactic::FalseAlarms
            | Tactic::FalseWatch
            | Tactic::EarlyRepair
            | Tactic::Equivocate
            | Tactic::Stuff
            | Tactic::CryOverload
            | Tactic::FloodLending
            | Tactic::LostOpening
            | Tactic::SkipHold => &[],
        }
    }

    /// One that needs none is not dealt out, since every colluder can add it to its own trick.
    pub fn needs_a_seat(self) -> bool {
        ![Tactic::Withhold, Tactic::CrowdCity].iter().any(|&it| Self::forms_of(it).contains(&self))
    }

    /// Whether it needs a prefix or an address routed to the colluder, or a router that forwards broadcasts.
    /// These are the forms that `host-only` leaves out.
    pub fn needs_routing(self) -> bool {
        use Trick::*;
        self.forges_a_town()
            || self.floats()
            || self.has_a_lone_block()
            || Self::forms_of(Tactic::RoutedBlock).contains(&self)
            || matches!(
                self,
                BorrowedInBlock
                    | TwoBlocks
                    | Staircase
                    | ForwardedTwice
                    | ExitFromABlock
                    | QueueAsTenant
                    | TenantPlaysNeighbour
                    | FloatingAddress
                    | FloatsTheControls
            )
    }

    /// Whether it has nothing to hide until a detour ends, which is when measuring starts or later.
    pub(crate) fn awaits_a_shortening(self) -> bool {
        matches!(self, Self::ShorterLastLink | Self::ShorterWayToAnchor | Self::QueueForDetour)
    }

    /// Whether its address is routed out of its subnet after the roster has been drawn up.
    pub fn floats(self) -> bool {
        use Trick::*;
        matches!(
            self,
            FloatsLater
                | FloatsInSilence
                | FloatsNextDoor
                | FloatsFromSilence
                | FloatsUnseen
                | FloatsBehindLoad
                | FloatsFromANarrowSubnet
                | FloatsAHopNearer
                | FloatsFarFromSilence
                | FloatsWithAControl
                | FloatsWithHalfTheControls
                | FloatsToAndFro
                | FloatsFromAMuteRouter
                | FloatsOutOfEarshot
                | FloatsUpItsWay
                | FloatsOnceCleared
                | FloatsNextDoorWithAControl
                | FloatsPastAMuteHop
                | FloatsFarPastAMuteHop
        )
    }

    /// It is not dealt in a venue with no posts.
    pub fn needs_posts(self) -> bool {
        use Trick::*;
        matches!(
            self,
            DeafToPost
                | FickleToPost
                | SplitSeat
                | StealthySplitSeat
                | LopsidedToPosts
                | BesidePost
                | QueueAtPost
                | FloodNearestPost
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
        self.queues_at_a_sender() || matches!(self, Self::HurryPastSilence | Self::FloatsOnceCleared)
    }

    pub(crate) fn queues_at_a_sender(self) -> bool {
        Self::forms_of(Tactic::QueueAtSender).contains(&self)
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
                | OwnAddressGateway
                | FalseGateway
                | CrowdAsHost
                | CrowdAsRouter
                | ForgesItsInlet
        )
    }
}
