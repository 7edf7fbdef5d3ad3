//! The three ways in which a trader's program reaches its node, behind one pair of types.

mod json;
mod python;
mod websocket;

use evencast_client::{
    Cursor, Event, Positions, PublishError, Publisher, Start, Submission, Subscriber, Target,
};

use super::workload::Order;
use crate::record::Step;
use websocket::Bridge;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Interface {
    /// The Rust library
    Rust,
    /// The Python package, which `python3` must be able to import
    Python,
    /// JSON over a WebSocket, retrying and resuming as the Rust library does
    Websocket,
}

/// One interface of one node.
pub enum Door {
    Binary(Target),
    Python(Target),
    Websocket(Bridge),
}

impl Door {
    pub fn open(interface: Interface, target: &Target) -> anyhow::Result<Self> {
        Ok(match interface {
            Interface::Rust => Self::Binary(target.clone()),
            Interface::Python => Self::Python(target.clone()),
            Interface::Websocket => Self::Websocket(Bridge::open(target.clone())?),
        })
    }

    pub async fn reader(&self, start: Start) -> anyhow::Result<Reader> {
        let target = match self {
            Self::Python(target) => return Ok(Reader::Python(python::Reader::start(target, start).await?)),
            Self::Binary(target) => target.clone(),
            Self::Websocket(bridge) => bridge.target(),
        };
        Ok(Reader::Library(Subscriber::connect(target, start).await?.into()))
    }

    pub async fn writer(&self) -> anyhow::Result<Writer> {
        let target = match self {
            Self::Python(target) => return Ok(Writer::Python(python::Writer::start(target).await?)),
            Self::Binary(target) => target.clone(),
            Self::Websocket(bridge) => bridge.target(),
        };
        Ok(Writer::Library(Publisher::connect(target).await?))
    }
}

pub enum Reader {
    Library(Box<Subscriber>),
    Python(Box<python::Reader>),
}

impl Reader {
    /// Where it starts, if it has read nothing yet.
    pub fn first_positions(&self) -> Positions {
        match self {
            Self::Library(subscriber) => subscriber.positions(),
            Self::Python(reader) => reader.first_positions.clone(),
        }
    }

    /// `None` once it has given up. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Option<Event> {
        match self {
            Self::Library(subscriber) => subscriber.next().await.ok(),
            Self::Python(reader) => reader.next().await,
        }
    }

    /// Returns the cursor as it was saved and opened again. `see` gets what the subscriber was still shown.
    pub async fn stop(self, see: impl Fn(&Event)) -> Cursor {
        let saved = match self {
            Self::Library(subscriber) => subscriber.cursor().save(),
            Self::Python(reader) => reader.stop(see).await,
        };
        Cursor::load(&saved).expect("a saved cursor opens")
    }
}

#[derive(Clone)]
pub enum Writer {
    Library(Publisher),
    Python(python::Writer),
}

impl Writer {
    /// Returns the outcome. `say` hears if the order is accepted first.
    pub async fn publish(&self, order: &Order, is_retry: bool, say: impl Fn(Step)) -> Step {
        let publisher = match self {
            Self::Python(writer) => return writer.publish(order, is_retry, say).await,
            Self::Library(publisher) => publisher,
        };
        let (id, submission) = (order.ticket.id, Submission::new(order.bytes.clone()));
        let mut pending = publisher
            .submit(if is_retry {
                submission.retry_of(id).with_node(order.ticket.publisher)
            } else {
                submission.with_id(id)
            })
            .await;
        if let Ok(accepted) = pending.accepted().await {
            say(Step::Accepted(accepted.sequence));
        }
        match pending.confirmed().await {
            Ok(confirmed) => Step::Confirmed(confirmed.sequence),
            Err(PublishError::Refused(reason)) => Step::Refused(reason),
            Err(PublishError::NotSent | PublishError::ChosenId) => Step::NotSent,
            Err(PublishError::Unknown { .. }) => Step::Unknown,
            Err(void @ (PublishError::Expired { .. } | PublishError::Fenced)) => {
                panic!("an order with no conditions ended as {void}")
            }
        }
    }
}
