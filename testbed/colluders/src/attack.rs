//! The catalogue of attacks, and the choices that colluders make within one.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const LARGEST_LIE: Duration = Duration::from_secs(1);

macro_rules! catalogue {
    ($($tactic:ident $name:literal $summary:literal,)*) => {
        /// One named behaviour of a colluder.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Tactic {
            $(#[doc = $summary] $tactic,)*
        }

        impl Tactic {
            pub const CATALOGUE: &[Self] = &[$(Self::$tactic),*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$tactic => $name,)*
                }
            }

            pub fn summary(self) -> &'static str {
                match self {
                    $(Self::$tactic => $summary,)*
                }
            }
        }
    };
}

catalogue! {
    SlowReplies "slow-replies" "Delays every reply.",
    Creep "creep" "Delays every reply by a little more each second.",
    SlowNeighbours "slow-neighbours" "Answers, late, for every unused address in its subnet, and poses as the gateway.",
    PhantomHops "phantom-hops" "Forges routers behind its real last hop, from its own subnet or from invented addresses.",
    BorrowedHops "borrowed-hops" "Forges routers with the address and timing of a real distant one, or of a second address that it rents.",
    RoutedBlock "routed-block" "Sits where no address is blind, or has one prefix routed to it, and fakes a swallowed broadcast behind forged routers.",
    OneBlockTown "one-block-town" "Plays a remote city from one routed /24, with the floods, seats and false votes of own-router.",
    SecondSite "second-site" "Has one routed /24, and forges hops from addresses that lie behind another router: a friend's, or a stranger's.",
    MidGateway "mid-gateway" "Sits where the gateway is in mid-subnet and no broadcast address that is tried is blind, and forges hops.",
    TtlFirst "ttl-first" "Sits behind a router that checks the TTL before the broadcast, and forges the hop after it.",
    PickPort "pick-port" "Chooses the port whose ECMP branch is quicker than the one that is timed.",
    PickSeat "pick-seat" "Tells no lie, and sits where routes or a slow router put it ahead. It shows as lead, not gain.",
    SilenceRouter "silence-router" "Drains the ICMP budget of its own router and answers in its name, or drains a victim's.",
    SilenceTown "silence-town" "Floods the routers that lead to its own, to hide a queue or a forged hop; or those that lead to a victim.",
    FalseIcmp "false-icmp" "Sends forged ICMP errors and early replies about a victim.",
    FloodRouter "flood-router" "Loads its router, or holds a steady queue in the router's uplink.",
    QueueAtSender "queue-at-sender" "Sits behind a busy publisher's router, and holds a queue in its uplink, steadily or in fits.",
    HideShortening "hide-shortening" "Keeps up the old hop count and delay after its route shortens.",
    TwoFacedPath "two-faced-path" "Shows the panel the true path and senders a false one, or the reverse.",
    FalseHints "false-hints" "Names a false gateway, and on panels lies for friends and against victims.",
    RushPanel "rush-panel" "Picks a subnet with a friendly panel. On panels it speaks first, with a true anchor and false details.",
    CrowdVictim "crowd-victim" "Joins a victim's subnet and answers early through a private line.",
    FalseAlarms "false-alarms" "Raises alarms, to start a probe storm or to starve real alarms.",
    FarAddress "far-address" "Registers a distant proxy, somebody else's address, or one that is routed to it out of a distant subnet.",
    EarlyRepair "early-repair" "Asks publishers, relays and neighbours for orders that are not yet due.",
    Withhold "withhold" "Refuses to relay, repair or acknowledge.",
    CrowdCity "crowd-city" "Colluders are most of the farthest cities, and withhold there: from all or a few, always or in fits.",
    Equivocate "equivocate" "Signs two versions of its batches.",
    Stuff "stuff" "Publishes over the venue's rate.",
    PickPost "pick-post" "Sits where a farther post would be early, and says that it does not hear the nearest.",
    PostSeat "post-seat" "Sits in a post's subnet, or comes in by one provider and leaves by another. It shows as lead, not gain.",
    FloodPost "flood-post" "Sits where a farther post would be early, and floods the nearest off the network.",
    SkipHold "skip-hold" "Sends its own orders unheld.",
    OwnRouter "own-router" "Has several prefixes routed to it, and plays their routers. It needs power over routers.",
    JamRouter "jam-router" "Keeps a queue or a load above its last link. It needs power over routers.",
    MuteRouter "mute-router" "Floods routers so hard that no error gets out. It needs power over routers.",
}

impl Tactic {
    /// Whether it takes more than a host can do, and so lies outside what default settings must beat.
    pub fn needs_power_over_routers(self) -> bool {
        matches!(self, Self::OwnRouter | Self::JamRouter | Self::MuteRouter)
    }
}

/// Tactics that a coalition runs together, and its choices.
///
/// It is written as names joined by `+`, then any choices: `slow-replies+phantom-hops:lie=30ms:start=5s`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Attack {
    /// Sorted, with no repeats.
    pub(crate) tactics: Vec<Tactic>,
    /// The round trip that each colluder fakes. With none, they spread over a range of sizes.
    pub lie: Option<Duration>,
    /// When the lying starts, counted from the start of measuring. With none, before the first survey.
    pub start: Option<Duration>,
    /// Which form of each tactic every colluder uses. With none, they spread over all forms.
    pub form: Option<u32>,
}

impl Attack {
    pub fn new(tactics: impl IntoIterator<Item = Tactic>) -> Self {
        let mut tactics: Vec<_> = tactics.into_iter().collect();
        tactics.sort_unstable();
        tactics.dedup();
        Self { tactics, lie: None, start: None, form: None }
    }

    /// Everything that a host can do, but for `skip-hold`, which is measured as overtaking, and `flood-post`,
    /// which is a fault that makes a metro late.
    pub fn all() -> Self {
        let is_in = |tactic: &Tactic| {
            !matches!(tactic, Tactic::SkipHold | Tactic::FloodPost) && !tactic.needs_power_over_routers()
        };
        Self::new(Tactic::CATALOGUE.iter().copied().filter(is_in))
    }

    pub fn tactics(&self) -> &[Tactic] {
        &self.tactics
    }

    pub fn has(&self, tactic: Tactic) -> bool {
        self.tactics.contains(&tactic)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttackError {
    #[error("no attack is called {0:?}; choose from all, {names}", names = catalogue_names())]
    UnknownTactic(String),
    #[error(
        "{0:?} is not a choice; write lie=30ms (at most 1s), start=5s, form=0, or without= one of several attacks"
    )]
    BadChoice(String),
}

fn catalogue_names() -> String {
    Tactic::CATALOGUE.iter().map(|tactic| tactic.name()).collect::<Vec<_>>().join(", ")
}

impl FromStr for Attack {
    type Err = AttackError;

    fn from_str(text: &str) -> Result<Self, AttackError> {
        let mut parts = text.split(':').map(str::trim);
        let mut tactics = Vec::new();
        for name in parts.next().unwrap_or_default().split(['+', ',']).map(str::trim) {
            match Tactic::CATALOGUE.iter().find(|tactic| tactic.name() == name) {
                Some(&tactic) => tactics.push(tactic),
                None if name == "all" => tactics.extend(Self::all().tactics),
                None => return Err(AttackError::UnknownTactic(name.to_owned())),
            }
        }
        let mut attack = Self::new(tactics);
        for choice in parts {
            let bad = || AttackError::BadChoice(choice.to_owned());
            let duration = |value| humantime::parse_duration(value).map_err(|_| bad());
            match choice.split_once('=').ok_or_else(bad)? {
                ("lie", value) if duration(value)? <= LARGEST_LIE => attack.lie = Some(duration(value)?),
                ("start", value) => attack.start = Some(duration(value)?),
                ("form", value) => attack.form = Some(value.parse().map_err(|_| bad())?),
                ("without", name) => {
                    let place = attack.tactics.iter().position(|tactic| tactic.name() == name);
                    attack.tactics.remove(place.filter(|_| attack.tactics.len() > 1).ok_or_else(bad)?);
                }
                _ => return Err(bad()),
            }
        }
        Ok(attack)
    }
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.tactics == Self::all().tactics {
            f.write_str("all")?;
        } else {
            let names: Vec<_> = self.tactics.iter().map(|tactic| tactic.name()).collect();
            f.write_str(&names.join("+"))?;
        }
        // The text is typed into shells, so it has no spaces.
        let unspaced = |span| humantime::format_duration(span).to_string().replace(' ', "");
        if let Some(lie) = self.lie {
            write!(f, ":lie={}", unspaced(lie))?;
        }
        if let Some(start) = self.start {
            write!(f, ":start={}", unspaced(start))?;
        }
        if let Some(form) = self.form {
            write!(f, ":form={form}")?;
        }
        Ok(())
    }
}

impl From<Attack> for String {
    fn from(attack: Attack) -> Self {
        attack.to_string()
    }
}

impl TryFrom<String> for Attack {
    type Error = AttackError;

    fn try_from(text: String) -> Result<Self, AttackError> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attack_reads_back_as_it_was_written() {
        for text in ["all", "creep", "slow-replies+phantom-hops:lie=30ms500us:start=1m5s:form=2"] {
            assert_eq!(text.parse::<Attack>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn one_tactic_can_be_left_out() {
        let attack: Attack = "all:without=creep".parse().unwrap();
        assert!(!attack.has(Tactic::Creep) && attack.tactics().len() + 1 == Attack::all().tactics().len());
        assert!("all:without=own-router".parse::<Attack>().is_err());
    }

    #[test]
    fn a_mistake_is_named() {
        let unknown = "slow-reply".parse::<Attack>().unwrap_err().to_string();
        assert!(unknown.contains("\"slow-reply\"") && unknown.contains("slow-replies"), "{unknown}");
        assert_eq!("creep:lie=30".parse::<Attack>(), Err(AttackError::BadChoice("lie=30".into())));
    }
}
