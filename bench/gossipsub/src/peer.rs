//! The peer's one loop: orders in from clients, messages through gossipsub, orders out to clients.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use evencast_client::{Cursor, Event, Health, Message, Order, Request, VERSION, Welcome, binary};
use evencast_types::{Arrival, NodeId, OrderId, Refusal, Roster, WallTime};
use futures::StreamExt;
use libp2p::Swarm;
use libp2p::gossipsub::{self, Behaviour, IdentTopic, MessageAcceptance};
use libp2p::identity::{Keypair, PublicKey};
use libp2p::swarm::SwarmEvent;
use libp2p::swarm::dial_opts::DialOpts;
use tokio::sync::mpsc::Receiver;
use tokio::time::{Instant, interval, sleep_until};

use crate::bundle::{Bundle, MOST_BYTES, SIGNATURE_BYTES};
use crate::clients::Client;
use crate::{Options, Signing, swarm};

/// Heartbeats that the mesh gets to settle, once every connection is up.
const SETTLING_BEATS: u32 = 4;
const MOST_WAITING: usize = 1 << 16;

pub struct Peer {
    options: Options,
    roster: Roster,
    me: NodeId,
    keypair: Keypair,
    keys: HashMap<NodeId, PublicKey>,
    swarm: Swarm<Behaviour>,
    topic: IdentTopic,
    to_dial: Vec<NodeId>,
    linked: usize,
    settled_beats: u32,
    clients: Vec<Client>,
    subscribers: Vec<Client>,
    waiting: VecDeque<(Client, OrderId, Bytes)>,
    next_bundle: Instant,
    /// Orders are numbered as they arrive. Gossipsub keeps no sequence, and is not made to wait for one.
    handed_over: HashMap<NodeId, u64>,
}

impl Peer {
    pub fn new(options: Options, roster: Roster, me: NodeId, keypair: Keypair) -> anyhow::Result<Self> {
        let mut swarm = swarm::build(&options, keypair.clone())?;
        let topic = IdentTopic::new("orders");
        swarm.behaviour_mut().subscribe(&topic)?;
        swarm.listen_on(swarm::address(&options, roster.member(me).context("not in the roster")?))?;
        let keys = roster.members().map(|member| Ok((member.id, swarm::public_key(member)?)));
        let keys = keys.collect::<anyhow::Result<_>>()?;
        let (to_dial, linked) = swarm::neighbours(&options, &roster, me);
        Ok(Self {
            options,
            roster,
            me,
            keypair,
            keys,
            swarm,
            topic,
            to_dial,
            linked,
            settled_beats: 0,
            clients: Vec::new(),
            subscribers: Vec::new(),
            waiting: VecDeque::new(),
            next_bundle: Instant::now(),
            handed_over: HashMap::new(),
        })
    }

    pub async fn run(mut self, mut requests: Receiver<(Client, Request)>) -> anyhow::Result<()> {
        let mut beats = interval(swarm::HEARTBEAT);
        loop {
            tokio::select! {
                event = self.swarm.select_next_some() => self.handle_swarm(event),
                Some((client, request)) = requests.recv() => self.handle_request(client, request),
                () = sleep_until(self.next_bundle), if !self.waiting.is_empty() => {}
                _ = beats.tick() => self.beat(),
            }
            if !self.waiting.is_empty() && Instant::now() >= self.next_bundle {
                self.publish()?;
            }
        }
    }

    fn health(&self) -> Message {
        let ready = self.settled_beats > SETTLING_BEATS;
        Message::Event(Event::Health(if ready { Health::GOOD } else { Health::STARTING }))
    }

    fn beat(&mut self) {
        for member in self.to_dial.iter().filter_map(|&id| self.roster.member(id)) {
            let peer = DialOpts::peer_id(self.keys[&member.id].to_peer_id());
            let address = swarm::address(&self.options, member);
            // This does nothing if the peer is connected or being dialled.
            let _ = self.swarm.dial(peer.addresses(vec![address]).allocate_new_port().build());
        }
        let subscribed = self.swarm.behaviour().all_peers().filter(|(_, topics)| !topics.is_empty()).count();
        self.settled_beats += u32::from(subscribed >= self.linked);
        let health = self.health();
        tell(&mut self.clients, [health]);
    }

    fn handle_request(&mut self, client: Client, request: Request) {
        let answers = match request {
            Request::Hello { .. } => {
                self.clients.push(client.clone());
                let venue = self.roster.name().into();
                let heartbeat = Message::Event(Event::Heartbeat { time: WallTime::ZERO });
                vec![
                    Message::Welcome(Welcome { version: VERSION, node: self.me, venue }),
                    self.health(),
                    heartbeat,
                ]
            }
            Request::Terms(_)
            | Request::Retry { .. }
            | Request::History(_)
            | Request::Steady
            | Request::Copies { .. }
            | Request::Columns
            | Request::Writer { .. }
            | Request::AskTime { .. }
            | Request::Copy(_)
            | Request::Select(_)
            | Request::Bookmark { .. }
            | Request::Tape { .. } => return,
            Request::Subscribe { .. } => {
                self.subscribers.push(client.clone());
                vec![Message::Subscribed { cursor: Cursor::default().positions() }]
            }
            Request::Publish { id, .. } if self.waiting.len() >= MOST_WAITING => {
                vec![Message::Refused { id, reason: Refusal::Overloaded }]
            }
            Request::Publish { id, order } => return self.waiting.push_back((client, id, order)),
        };
        let _ = client.try_send(encode(answers));
    }

    fn publish(&mut self) -> anyhow::Result<()> {
        let mut bundle = Bundle { publisher: self.me, orders: Vec::new() };
        let (mut askers, mut bytes) = (Vec::new(), 0);
        while bytes < MOST_BYTES
            && let Some((client, id, order)) = self.waiting.pop_front()
        {
            bytes += order.len();
            askers.push((client, id));
            bundle.orders.push((id, order));
        }
        if self.waiting.is_empty() {
            self.next_bundle = Instant::now() + Duration::from_micros(self.options.gather_us);
        }
        let mut data = bundle.encode();
        if self.options.signing == Signing::Once {
            data.extend(self.keypair.sign(&data)?);
        }
        let sent = self.swarm.behaviour_mut().publish(self.topic.clone(), data).is_ok();
        let first = self.handed_over.get(&self.me).copied().unwrap_or(0);
        for (sequence, (client, id)) in (first..).zip(askers) {
            let _ = client.try_send(match sent {
                true => encode([Message::Accepted { id, sequence }, Message::Confirmed { id, sequence }]),
                false => encode([Message::Refused { id, reason: Refusal::Overloaded }]),
            });
        }
        if sent {
            self.hand_over(bundle);
        }
        Ok(())
    }

    fn handle_swarm(&mut self, event: SwarmEvent<gossipsub::Event>) {
        let SwarmEvent::Behaviour(gossipsub::Event::Message { propagation_source, message_id, message }) =
            event
        else {
            return;
        };
        let bundle = self.open(message.data.into());
        if self.options.signing == Signing::Once {
            let verdict =
                if bundle.is_some() { MessageAcceptance::Accept } else { MessageAcceptance::Reject };
            self.swarm.behaviour_mut().report_message_validation_result(
                &message_id,
                &propagation_source,
                verdict,
            );
        }
        if let Some(bundle) = bundle {
            self.hand_over(bundle);
        }
    }

    fn open(&self, mut data: Bytes) -> Option<Bundle> {
        if self.options.signing == Signing::Stock {
            return Bundle::decode(data);
        }
        let signature = data.split_off(data.len().checked_sub(SIGNATURE_BYTES)?);
        let bundle = Bundle::decode(data.clone())?;
        self.keys.get(&bundle.publisher)?.verify(&data, &signature).then_some(bundle)
    }

    fn hand_over(&mut self, Bundle { publisher, orders }: Bundle) {
        let next = self.handed_over.entry(publisher).or_default();
        let (instant, arrived, arrival) = (WallTime::ZERO, WallTime::ZERO, Arrival::OnTime);
        let events = orders.into_iter().map(|(id, bytes)| {
            *next += 1;
            let order = Order {
                publisher,
                sequence: *next - 1,
                id,
                instant,
                arrived,
                arrival,
                batch: None,
                repeat: false,
                expired: false,
                firm: None,
                other_firms: Default::default(),
                conditions: Default::default(),
                bytes,
            };
            Message::Event(Event::Order(order))
        });
        tell(&mut self.subscribers, events);
    }
}

fn encode(messages: impl IntoIterator<Item = Message>) -> Bytes {
    let mut bytes = Vec::new();
    messages.into_iter().for_each(|message| binary::encode_message(&message, &mut bytes));
    bytes.into()
}

/// A client that has gone, or is a whole queue behind, is dropped.
fn tell(clients: &mut Vec<Client>, messages: impl IntoIterator<Item = Message>) {
    let bytes = encode(messages);
    clients.retain(|client| client.try_send(bytes.clone()).is_ok());
}
