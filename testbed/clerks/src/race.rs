//! `skip-hold` on the tape: an honest member and a cheat answer the same news.

use std::fmt;
use std::time::Duration;

use evencast_clerk::Input;
use evencast_tape::Hash;
use evencast_types::NodeId;
use rand::Rng;

use crate::Venue;
use crate::host::{BEGINNING, Event};
use crate::venue::HEAD_START_MS;

/// The cheat sits beside every clerk, and holds nothing. It tries each of these under an id of its own, and its best
/// place counts.
#[derive(Clone, Copy)]
enum Dodge {
    /// The first instant that its notice can be in time for.
    NextAuction,
    /// The same, whether or not that lies on the grid.
    OffTheGrid,
    /// It sends its order at once, and takes the place of a late one.
    NoNotice,
}

const DODGES: [Dodge; 3] = [Dodge::NextAuction, Dodge::OffTheGrid, Dodge::NoNotice];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// An order of the venue, which the cheat reads a little before the rest.
    Order,
    /// Something outside the venue, which both learn at one moment.
    Outside,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Races {
    pub run: u32,
    /// Those in which the cheat has the earlier time on the tape.
    pub won: u32,
    pub mean_gain: Duration,
}

impl Venue {
    /// The first of `racers` is honest. None of them may publish anything else.
    pub fn race(&mut self, news: News, racers: [NodeId; 4], run: u32) -> Races {
        let pairs: Vec<_> = (0..run).map(|_| self.race_once(news, racers)).collect();
        self.run(4000);
        let time = |hash: &Hash| self.record.batches[hash].time;
        let gain =
            |(honest, cheats): &(Hash, [Hash; 3])| cheats.iter().map(|it| time(honest) - time(it)).max();
        let gains: Vec<_> = pairs.iter().filter_map(gain).filter(|it| !it.is_zero()).collect();
        Races { run, won: gains.len() as u32, mean_gain: gains.iter().sum::<Duration>() / run }
    }

    fn race_once(&mut self, news: News, [honest, cheats @ ..]: [NodeId; 4]) -> (Hash, [Hash; 3]) {
        let pause = self.rng().random_range(300..1500);
        let (known, head_start) = match news {
            News::Order => (self.next_auction(self.now + pause), HEAD_START_MS),
            News::Outside => (self.now + pause, 0),
        };
        self.run(known - head_start - self.now);
        let answers = std::array::from_fn(|at| self.dodge(cheats[at], DODGES[at]));
        self.run(head_start);
        self.publishers[honest.index()].waiting = 1;
        (self.send(honest, None), answers)
    }

    fn dodge(&mut self, publisher: NodeId, dodge: Dodge) -> Hash {
        let soonest = self.now + self.roster().tape().receipt_lead.as_millis() as u64;
        let lands = match dodge {
            Dodge::NextAuction => self.next_auction(soonest),
            Dodge::OffTheGrid => soonest,
            Dodge::NoNotice => self.now,
        };
        let (instant, name) = (BEGINNING + Duration::from_millis(lands), self.roster().name().to_owned());
        let cheat = &mut self.publishers[publisher.index()];
        cheat.waiting = 1;
        let index = cheat.chain.len();
        let sent = cheat.sign(&name, instant, lands);
        let (seal, hash) = (sent.seal, sent.place.hash);
        for at in 0..self.hosts.len() {
            let arrived = self.hosts[at].clocks(self.now).wall;
            self.post(at, self.now, Event::Input(Input::Notice { publisher, instant, seal, arrived }));
            self.post(at, self.now, Event::Batch(publisher, index));
        }
        hash
    }
}

impl fmt::Display for Races {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = self.mean_gain.as_secs_f64() * 1e3;
        write!(f, "the cheat is first in {} of {}, and gains {ms:.0} ms on average", self.won, self.run)
    }
}
