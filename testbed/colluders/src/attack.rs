//! The catalogue of attacks, and the choices that colluders make within one.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::trick::Trick;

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
    QueueAtSender "queue-at-sender" "Sits behind a busy publisher's router, and holds a queue in its uplink, in either direction, steadily or in fits.",
    HideShortening "hide-shortening" "Keeps up the old hop count and delay after its route shortens.",
    TwoFacedPath "two-faced-path" "Shows the panel the true path and senders a false one, or the reverse.",
    FalseHints "false-hints" "Names a false gateway, and on panels lies for friends and against victims.",
    RushPanel "rush-panel" "Picks a subnet with a friendly panel. On panels it speaks first, with a true anchor and false details.",
    CrowdVictim "crowd-victim" "Joins a victim's subnet and answers early through a private line.",
    FalseAlarms "false-alarms" "Raises alarms and reports honest members, to start a probe storm or to starve real alarms.",
    FalseWatch "false-watch" "As a watcher, accuses every honest site, names false hops for friends and victims, and cries flood.",
    FarAddress "far-address" "Registers a distant proxy, somebody else's address, or one that is routed to it out of a distant subnet.",
    HideAddress "hide-address" "Has its address routed out of its subnet, to a place that senders cannot tell from an honest one. It still pays.",
    EarlyRepair "early-repair" "Asks publishers, relays and neighbours for orders that are not yet due.",
    Withhold "withhold" "Refuses to relay, repair or acknowledge.",
    CrowdCity "crowd-city" "Colluders are most of the farthest cities, and withhold there: from all or a few, always or in fits.",
    Equivocate "equivocate" "Signs two versions of its batches.",
    Stuff "stuff" "Publishes over the venue's rate.",
    CryOverload "cry-overload" "As a witness, says that it can take nothing more. As a publisher, keeps to no ration.",
    PickPost "pick-post" "Sits where a farther post would be early, and says that it does not hear the nearest.",
    PostSeat "post-seat" "Sits in a post's subnet, or comes in by one provider and leaves by another. It shows as lead, not gain.",
    FloodPost "flood-post" "Sits where a farther post would be early, and floods the nearest off the network.",
    FloodLending "flood-lending" "Fills lenders' posts with junk shares, and floods a peer with empty bodies and shares.",
    LostOpening "lost-opening" "Offers the clerks an opening that loses to its own chain, and a batch that builds on it.",
    SkipHold "skip-hold" "Sends its own orders unheld.",
    OwnRouter "own-router" "Has several prefixes routed to it, and plays their routers. It needs power over routers.",
    JamRouter "jam-router" "Keeps a queue or a load above its last link. It needs power over routers.",
    FalseFact "false-fact" "Gets one wrong gateway, anchor, inlet or length past the signers. It counts as power over routers.",
    MuteRouter "mute-router" "Floods routers so hard that no error gets out. It needs power over routers.",
}

impl Tactic {
    /// Whether it takes more than a host can do, and so lies outside what default settings must beat.
    pub fn needs_power_over_routers(self) -> bool {
        matches!(self, Self::OwnRouter | Self::JamRouter | Self::MuteRouter | Self::FalseFact)
    }
}

/// Tactics that a coalition runs together, and its choices.
///
/// It is written as names joined by `+`, then any choices: `slow-replies+phantom-hops:lie=30ms:form=three-hops`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Attack {
    /// Sorted, with no repeats.
    pub(crate) tactics: Vec<Tactic>,
    /// Forms of those tactics that nobody plays. The colluders spread over the others.
    pub(crate) left_out: BTreeSet<Trick>,
    /// The round trip that each colluder fakes. With none, they spread over a range of sizes.
    pub lie: Option<Duration>,
    /// When the lying starts, counted from the start of measuring. With none, before the first survey.
    pub start: Option<Duration>,
}

impl Attack {
    pub fn new(tactics: impl IntoIterator<Item = Tactic>) -> Self {
        let tactics = tactics.into_iter().collect::<BTreeSet<_>>().into_iter().collect();
        Self { tactics, left_out: BTreeSet::new(), lie: None, start: None }
    }

    /// Everything that a host can do, but for `skip-hold`, which is measured as overtaking, `flood-post`,
    /// which is a fault that makes a metro late, `flood-lending`, whose packets would swamp a large run, and
    /// `lost-opening`, which only real clerks can feel.
    pub fn all() -> Self {
        let is_in = |tactic: &Tactic| {
            !matches!(
                tactic,
                Tactic::SkipHold | Tactic::LostOpening | Tactic::FloodPost | Tactic::FloodLending
            ) && !tactic.needs_power_over_routers()
        };
        Self::new(Tactic::CATALOGUE.iter().copied().filter(is_in))
    }

    /// [`Self::all`], without the forms that [need routing](Trick::needs_routing).
    pub fn host_only() -> Self {
        let all = Self::all();
        Self { left_out: all.forms().map(|(_, form)| form).filter(|it| it.needs_routing()).collect(), ..all }
    }

    /// The attacks that are made of many tactics, by name.
    pub fn bundles() -> [(&'static str, Self); 2] {
        [("host-only", Self::host_only()), ("all", Self::all())]
    }

    /// Each tactic that has any of the `chosen` forms plays only those.
    pub fn narrowed_to(mut self, chosen: &[Trick]) -> Self {
        let lists = self.tactics.iter().map(|&tactic| Trick::forms_of(tactic));
        self.left_out.extend(lists.filter(|forms| forms.iter().any(|it| chosen.contains(it))).flatten());
        self.left_out.retain(|form| !chosen.contains(form));
        self
    }

    /// Each of its tactics alone, with the same choices.
    pub fn each_tactic(&self) -> Vec<Self> {
        let alone = |&tactic: &Tactic| {
            let left_out = Trick::forms_of(tactic).iter().copied().filter(|it| self.left_out.contains(it));
            Self { tactics: vec![tactic], left_out: left_out.collect(), ..*self }
        };
        let is_played = |it: &Self| it.left_out.is_empty() || it.forms().next().is_some();
        self.tactics.iter().map(alone).filter(is_played).collect()
    }

    /// Narrowed to each of its forms in turn. An attack with no forms gives itself.
    pub fn each_form(&self) -> Vec<Self> {
        let each: Vec<_> = self.forms().map(|(_, form)| self.clone().narrowed_to(&[form])).collect();
        if each.is_empty() { vec![self.clone()] } else { each }
    }

    pub fn tactics(&self) -> &[Tactic] {
        &self.tactics
    }

    pub fn has(&self, tactic: Tactic) -> bool {
        self.tactics.contains(&tactic)
    }

    /// The forms that are played, each with its tactic.
    pub fn forms(&self) -> impl Iterator<Item = (Tactic, Trick)> {
        self.tactics.iter().flat_map(|&tactic| self.forms_of(tactic).map(move |form| (tactic, form)))
    }

    /// Those of `tactic`'s forms that are not left out.
    pub(crate) fn forms_of(&self, tactic: Tactic) -> impl Iterator<Item = Trick> {
        Trick::forms_of(tactic).iter().copied().filter(|form| !self.left_out.contains(form))
    }

    fn form_called(&self, name: &str) -> Result<Trick, AttackError> {
        let forms = self.forms().map(|(_, form)| form);
        name.parse()
            .ok()
            .filter(|it| self.forms().any(|(_, form)| form == *it))
            .ok_or_else(|| AttackError::UnknownForm { name: name.to_owned(), choices: joined(forms, ", ") })
    }

    fn leave_out(&mut self, name: &str) -> Result<(), AttackError> {
        match self.tactics.iter().position(|tactic| tactic.name() == name) {
            Some(_) if self.tactics.len() == 1 => Err(AttackError::BadChoice(format!("without={name}"))),
            Some(place) => {
                self.tactics.remove(place);
                let tactics = &self.tactics;
                self.left_out.retain(|form| tactics.iter().any(|&it| Trick::forms_of(it).contains(form)));
                Ok(())
            }
            None => self.form_called(name).map(|form| _ = self.left_out.insert(form)),
        }
    }

    /// Every way of writing its tactics and forms that is worth trying.
    fn spellings(&self) -> Vec<String> {
        let names = joined(self.tactics.iter().map(|tactic| tactic.name()), "+");
        let plain = Self::new(self.tactics.iter().copied());
        let is_narrowed = |tactic| Trick::forms_of(tactic).iter().any(|it| self.left_out.contains(it));
        let chosen = self.forms().filter(|&(tactic, _)| is_narrowed(tactic)).map(|(_, form)| form);
        let mut spellings = vec![format!("{names}:form={}", joined(chosen, "+"))];
        for (name, base) in Self::bundles().into_iter().chain([(names.as_str(), plain)]) {
            let tactics = base.tactics.iter().filter(|&&it| !self.has(it)).map(|it| it.name().to_owned());
            let forms = self.left_out.difference(&base.left_out).map(Trick::to_string);
            let without = joined(tactics.chain(forms), "+");
            spellings.push(if without.is_empty() {
                name.into()
            } else {
                format!("{name}:without={without}")
            });
        }
        spellings
    }
}

fn joined(items: impl Iterator<Item = impl ToString>, separator: &str) -> String {
    items.map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttackError {
    #[error("no attack is called {0:?}; choose from all, host-only, {names}", names = catalogue_names())]
    UnknownTactic(String),
    #[error("this attack has no form called {name:?}; it has {}", if choices.is_empty() { "none" } else { choices })]
    UnknownForm { name: String, choices: String },
    #[error(
        "{0:?} is not a choice; write lie=30ms (at most 1s), start=5s, form= the name of a form, or without= \
         a form or one of several attacks"
    )]
    BadChoice(String),
}

fn catalogue_names() -> String {
    joined(Tactic::CATALOGUE.iter().map(|tactic| tactic.name()), ", ")
}

impl FromStr for Attack {
    type Err = AttackError;

    fn from_str(text: &str) -> Result<Self, AttackError> {
        let mut parts = text.split(':').map(str::trim);
        let mut named = Vec::new();
        for name in parts.next().unwrap_or_default().split(['+', ',']).map(str::trim) {
            let tactic = Tactic::CATALOGUE.iter().find(|tactic| tactic.name() == name);
            let bundle = || Self::bundles().into_iter().find(|(it, _)| *it == name).map(|(_, bundle)| bundle);
            let attack = tactic.map(|&tactic| Self::new([tactic])).or_else(bundle);
            named.push(attack.ok_or_else(|| AttackError::UnknownTactic(name.to_owned()))?);
        }
        let mut attack = Self::new(named.iter().flat_map(Self::tactics).copied());
        let is_played = |form: &Trick| named.iter().flat_map(Self::forms).any(|(_, it)| it == *form);
        attack.left_out = attack.forms().map(|(_, form)| form).filter(|form| !is_played(form)).collect();
        for choice in parts {
            let bad = || AttackError::BadChoice(choice.to_owned());
            let duration = |value| humantime::parse_duration(value).map_err(|_| bad());
            match choice.split_once('=').ok_or_else(bad)? {
                ("lie", value) if duration(value)? <= LARGEST_LIE => attack.lie = Some(duration(value)?),
                ("start", value) => attack.start = Some(duration(value)?),
                ("form", names) => {
                    let chosen = names.split('+').map(|name| attack.form_called(name));
                    let chosen = chosen.collect::<Result<Vec<_>, _>>()?;
                    attack = attack.narrowed_to(&chosen);
                }
                ("without", names) => names.split('+').try_for_each(|name| attack.leave_out(name))?,
                _ => return Err(bad()),
            }
        }
        Ok(attack)
    }
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bare = Self { lie: None, start: None, ..self.clone() };
        let faithful = self.spellings().into_iter().filter(|text| text.parse().as_ref() == Ok(&bare));
        f.write_str(&faithful.min_by_key(String::len).ok_or(fmt::Error)?)?;
        // The text is typed into shells, so it has no spaces.
        let unspaced = |span| humantime::format_duration(span).to_string().replace(' ', "");
        if let Some(lie) = self.lie {
            write!(f, ":lie={}", unspaced(lie))?;
        }
        if let Some(start) = self.start {
            write!(f, ":start={}", unspaced(start))?;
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
        for text in [
            "all",
            "host-only",
            "creep",
            "slow-replies+phantom-hops:form=three-hops:lie=30ms500us:start=1m5s",
            "host-only:without=creep+wide-subnet",
        ] {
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
    fn a_named_form_narrows_only_its_own_tactic() {
        let attack: Attack = "mid-gateway+pick-port:form=forwarded-twice".parse().unwrap();
        let forms: Vec<_> = attack.forms().map(|(_, form)| form).collect();
        assert_eq!(forms, [Trick::ForwardedTwice, Trick::QuickestPort]);
    }

    #[test]
    fn every_form_can_be_named_and_says_what_it_does() {
        for (tactic, form) in Attack::new(Tactic::CATALOGUE.iter().copied()).forms() {
            let attack: Attack = format!("{}:form={form}", tactic.name()).parse().unwrap();
            assert_eq!(attack.forms().collect::<Vec<_>>(), [(tactic, form)]);
            assert_eq!(attack.to_string().parse(), Ok(attack));
            assert!(!form.summary().is_empty(), "{form}");
        }
    }

    #[test]
    fn a_mistake_is_named() {
        let numbered = "mid-gateway:form=2".parse::<Attack>().unwrap_err().to_string();
        assert!(numbered.contains("forwarded-twice"), "{numbered}");
        let unknown = "slow-reply".parse::<Attack>().unwrap_err().to_string();
        assert!(unknown.contains("\"slow-reply\"") && unknown.contains("slow-replies"), "{unknown}");
        assert_eq!("creep:lie=30".parse::<Attack>(), Err(AttackError::BadChoice("lie=30".into())));
    }
}
