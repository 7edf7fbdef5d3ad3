//! The peers' side of their handshakes with the subject.

use evencast_proto::crypto::{NoiseMessage, Parties, SessionKey};
use evencast_proto::keys::{HelloKey, prologue};
use evencast_proto::wire::hello::{Hello, KeyHint, Step};
use evencast_proto::{Production, SecretKey, Suite};
use evencast_sys::host::clock;
use evencast_types::{NodeId, PublicKey};

use crate::cast::Cast;

/// With one ephemeral key a peer needs no state, and an offer that comes twice gets the same answer.
const EPHEMERAL: [u8; 32] = [1; 32];

pub struct Greeter {
    pub secret: SecretKey,
    id: NodeId,
    subject: PublicKey,
    tagger: HelloKey,
    /// For the subject's offers, and for this peer's.
    prologues: [Vec<u8>; 2],
    /// Only a colluder makes offers.
    offer: Option<NoiseMessage>,
}

impl Greeter {
    pub fn new(cast: &Cast, id: NodeId) -> Self {
        let (secret, subject) = (cast.venue.secret(id), cast.venue.secret(cast.subject).public());
        let venue = cast.roster.name();
        let tagger = HelloKey::agree::<Production>(&secret, &subject, venue).expect("the key is real");
        let prologues = [prologue(venue, cast.subject, id), prologue(venue, id, cast.subject)];
        let mut greeter = Self { secret, id, subject, tagger, prologues, offer: None };
        greeter.offer = cast.is_colluder(id).then(|| greeter.initiate().1);
        greeter
    }

    fn parties(&self, offers: bool) -> Parties<'_> {
        Parties { mine: &self.secret, theirs: &self.subject, prologue: &self.prologues[usize::from(offers)] }
    }

    fn initiate(&self) -> (<Production as Suite>::Initiator, NoiseMessage) {
        Production::initiate(self.parties(true), EPHEMERAL).expect("the key is real")
    }

    /// A new offer, said to be from `from`.
    pub fn offer(&self, from: NodeId, key: KeyHint) -> Vec<u8> {
        let (time, noise) = (clock::now().wall, self.offer.expect("it colludes"));
        let name = time.as_nanos();
        self.tagger.datagram(&Hello {
            from,
            key,
            step: Step::Offer,
            name,
            time,
            token: 0,
            stamp: 0,
            stamp_echo: 0,
            noise,
            release: evencast_proto::wire::Release::THIS,
        })
    }

    pub fn answer(&self, offer: &Hello) -> Option<(SessionKey, Vec<u8>)> {
        let (session, noise) = Production::respond(self.parties(false), EPHEMERAL, &offer.noise)?;
        let key = KeyHint::of(&self.secret.public());
        let answer =
            Hello { from: self.id, key, step: Step::Answer, stamp_echo: offer.stamp, noise, ..*offer };
        Some((session, self.tagger.datagram(&answer)))
    }

    pub fn finish(&self, answer: &Hello) -> Option<SessionKey> {
        Production::finish(self.initiate().0, &answer.noise)
    }
}
