//! A server, and a stand-in for the core that a test can steer.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use evencast_api::{Access, Link, Settings};
use evencast_client::{Endpoint, Event, Order, Subscriber, Target};
use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::crypto::{Production, SecretKey};
use evencast_proto::store::{Record, Store};
use evencast_store::{Log, Options};
use evencast_types::{Arrival, Conditions, NodeId, OrderId, Refusal, Roster, Rules, Sequence, WallTime};
use tokio::task::JoinHandle;

pub const ME: NodeId = NodeId(3);
/// Far longer than anything takes. It only turns a hang into a failure.
pub const PATIENCE: Duration = Duration::from_secs(40);

/// Far in the future, so that no order grows stale however slowly a test runs.
pub const INSTANT_NS: u64 = 8_000_000_000_000_000_000;

pub struct Core {
    pub link: Option<Link>,
    pub log: Log,
    pub refusal: Option<Refusal>,
    /// The one order that the refusal is for. With none, it is for all.
    pub refuses_only: Option<OrderId>,
    /// An id that the core knows with other bytes.
    pub taken_by_others: Option<OrderId>,
    /// It takes an order only this often, and is overloaded in between.
    pub pace: Option<(Duration, std::time::Instant)>,
    pub confirms: bool,
    pub is_stuck: bool,
    pub sequences: HashMap<OrderId, u64>,
    pub submissions: usize,
    /// What peers can give the log.
    pub at_peers: Vec<Batch>,
}

impl Core {
    pub fn link(&mut self) -> &mut Link {
        self.link.as_mut().expect("the server runs")
    }
}

pub struct Rig {
    pub target: Target,
    pub settings: Settings,
    core: Arc<Mutex<Core>>,
    turns: JoinHandle<()>,
    pub directory: tempfile::TempDir,
}

impl Rig {
    pub fn unix() -> Self {
        Self::start(|directory| Endpoint::Unix(directory.join("api.sock")), None)
    }

    /// Its log keeps so many bytes, however young they are.
    pub fn retaining(retention_bytes: u64) -> Self {
        let rig = Self::unix();
        let dir = rig.directory.path().join("small-log");
        rig.core().log =
            Log::open_hasty(Options { dir, venue: "test".into(), node: ME, retention_bytes }).unwrap();
        rig.restart();
        rig
    }

    pub fn tcp(credential: Option<&str>) -> Self {
        Self::start(|_| "127.0.0.1:0".parse().unwrap(), credential)
    }

    fn start(endpoint: impl FnOnce(&Path) -> Endpoint, credential: Option<&str>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (dir, venue) = (directory.path().join("log"), String::from("test"));
        let log =
            Log::open(Options { dir, venue: venue.clone(), node: ME, retention_bytes: 1 << 30 }, |_| {})
                .unwrap();
        let roster = Arc::new(Roster::new(venue, [0; 32], Rules::default(), Vec::new(), Vec::new()).unwrap());
        let settings = Settings {
            listen: vec![endpoint(directory.path())],
            access: Access::new(credential),
            node: ME,
            roster,
            tape: Default::default(),
        };
        let link = evencast_api::start(settings.clone(), log.reader(), || {}).unwrap();
        let target = Target {
            credential: credential.map(String::from),
            silence_limit: PATIENCE,
            ..Target::new(link.endpoints()[0].clone())
        };
        let (link, sequences) = (Some(link), HashMap::new());
        let core = Core {
            link,
            log,
            refusal: None,
            refuses_only: None,
            taken_by_others: None,
            pace: None,
            confirms: true,
            is_stuck: false,
            sequences,
            submissions: 0,
            at_peers: Vec::new(),
        };
        let core = Arc::new(Mutex::new(core));
        let turns = tokio::spawn(take_turns(core.clone()));
        Self { target, settings, core, turns, directory }
    }

    pub fn core(&self) -> MutexGuard<'_, Core> {
        self.core.lock().unwrap()
    }

    pub fn counters(&self) -> evencast_api::Counters {
        self.core().link().counters()
    }

    pub fn stop(&self) {
        self.core().link = None;
    }

    pub fn restart(&self) {
        self.stop();
        let mut core = self.core();
        core.link = Some(evencast_api::start(self.settings.clone(), core.log.reader(), || {}).unwrap());
    }

    pub fn append(&self, record: Record) {
        let core = &mut *self.core();
        core.log.append(record);
        core.link.iter_mut().for_each(Link::flush);
    }

    /// The tape has the batch's chain up to its end.
    pub fn tape(&self, batch: &Batch) {
        let (publisher, place) = (batch.header().publisher, batch.receipt().place());
        let links = vec![evencast_proto::FinalPlace { publisher, place, batch: None }];
        self.core().link().handle_final(&evencast_proto::Final { links, ..Default::default() });
    }

    /// From now on the tape seems to be running, however slow the test is, or else to have stopped.
    pub fn set_tape_running(&self, is_running: bool) {
        let (now, hour) = (evencast_sys::host::clock::mono(), Duration::from_secs(3600));
        self.settings.tape.reader.set_lag(now + hour, if is_running { Duration::ZERO } else { 2 * hour });
        self.core().link().handle_final(&evencast_proto::Final { blocks: 1, ..Default::default() });
    }

    pub fn address(&self) -> std::net::SocketAddr {
        let Endpoint::Tcp(address) = self.target.endpoint else { panic!("this rig has no TCP port") };
        address
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        self.turns.abort();
        self.core.lock().into_iter().for_each(|mut core| core.link = None);
    }
}

async fn take_turns(core: Arc<Mutex<Core>>) {
    loop {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let core = &mut *core.lock().unwrap();
        for hole in core.log.holes().into_iter().filter(|hole| !hole.is_damage) {
            match core.at_peers.iter().find(|batch| batch.receipt().place() == hole.last) {
                Some(batch) => core.log.fill(batch.clone(), WallTime::ZERO),
                None => core.log.give_up(hole, None),
            }
        }
        let Some(link) = core.link.as_mut().filter(|_| !core.is_stuck) else { continue };
        while link.take_submissions(|id, _, errand| {
            core.submissions += 1;
            if core.taken_by_others == Some(id) {
                return Err(Refusal::IdReused);
            }
            if errand.only_asks {
                let known = core.sequences.get(&id).filter(|_| errand.is_retry && core.refusal.is_none());
                return known.copied().ok_or(Refusal::Expired);
            }
            if let Some((gap, last)) = &mut core.pace {
                if last.elapsed() < *gap {
                    return Err(Refusal::Overloaded);
                }
                *last = std::time::Instant::now();
            }
            let next = core.sequences.len() as u64;
            let refusal = core.refusal.filter(|_| core.refuses_only.is_none_or(|only| only == id));
            refusal.map_or_else(|| Ok(*core.sequences.entry(id).or_insert(next)), Err)
        }) {}
        link.answer_queries(|query| format!("{query:?}"));
        link.set_accepted(core.sequences.len() as u64);
        if core.confirms {
            link.set_confirmed(core.sequences.len() as u64);
        }
        link.flush();
    }
}

/// One publisher's batches. A clone is a rolled-back disk.
#[derive(Clone)]
pub struct Chain {
    publisher: NodeId,
    place: Place,
    /// Which [`key`] signs.
    pub key: u8,
    pub conditions: Conditions,
}

impl Chain {
    pub fn new(publisher: u16) -> Self {
        Self { publisher: NodeId(publisher), place: Place::default(), key: 1, conditions: Conditions::NONE }
    }

    pub fn next(&mut self, ids: impl IntoIterator<Item = u128>, order: &[u8]) -> Batch {
        self.open(self.place.end.0, ids, order)
    }

    pub fn open(&mut self, first: u64, ids: impl IntoIterator<Item = u128>, order: &[u8]) -> Batch {
        let mut draft = Draft::default();
        ids.into_iter().for_each(|id| draft.push_with(OrderId(id), order, &self.conditions));
        let instant = WallTime::from_nanos(INSTANT_NS);
        let header = Header {
            publisher: self.publisher,
            previous: self.place,
            first: Sequence(first),
            count: 0,
            instant,
        };
        let batch = draft.sign::<Production>(header, &key(self.key), "test");
        self.place = batch.receipt().place();
        batch
    }
}

pub fn key(number: u8) -> SecretKey {
    SecretKey::from_bytes([number; 32])
}

pub fn handed_over(batch: Batch) -> Record {
    Record::Batch { batch, arrived: WallTime::from_nanos(INSTANT_NS + 50), arrival: Arrival::OnTime }
}

pub async fn until(mut holds: impl FnMut() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.expect("the condition never held");
}

pub async fn next_where<T>(subscriber: &mut Subscriber, mut pick: impl FnMut(Event) -> Option<T>) -> T {
    let waiting = async {
        loop {
            if let Some(picked) = pick(subscriber.next().await.unwrap()) {
                return picked;
            }
        }
    };
    tokio::time::timeout(PATIENCE, waiting).await.expect("the event never came")
}

pub async fn next_order(subscriber: &mut Subscriber) -> Order {
    next_where(subscriber, |event| if let Event::Order(order) = event { Some(order) } else { None }).await
}
