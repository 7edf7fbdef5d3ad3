//! Where a node's client API listens, and how to be let in.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

use crate::Trust;

/// Written `127.0.0.1:7411`, `tls:node.example:7443` or `unix:/run/evencast/api.sock`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Endpoint {
    Tcp(SocketAddr),
    /// The host is a name or an IP address, which the node's certificate must list.
    Tls {
        host: String,
        port: u16,
    },
    Unix(PathBuf),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is neither an IP address with a port, such as 127.0.0.1:7411, nor tls:HOST:PORT, nor unix:PATH"
)]
pub struct EndpointError(String);

impl Endpoint {
    /// Whether only this host can reach it.
    pub fn is_local(&self) -> bool {
        match self {
            Self::Tcp(address) => address.ip().is_loopback(),
            Self::Tls { .. } => self.address().is_some_and(|address| address.ip().is_loopback()),
            Self::Unix(_) => true,
        }
    }

    /// None for a path, and for a name that would have to be looked up.
    pub fn address(&self) -> Option<SocketAddr> {
        match self {
            Self::Tcp(address) => Some(*address),
            Self::Tls { host, port } if host == "localhost" => Some((Ipv4Addr::LOCALHOST, *port).into()),
            Self::Tls { host, port } => Some(SocketAddr::new(host.parse().ok()?, *port)),
            Self::Unix(_) => None,
        }
    }

    /// Whether another host could read what is sent to it.
    pub fn is_in_the_clear(&self) -> bool {
        matches!(self, Self::Tcp(_)) && !self.is_local()
    }

    fn parse_tls(place: &str) -> Option<Self> {
        if let Ok(address) = place.parse::<SocketAddr>() {
            return Some(Self::Tls { host: address.ip().to_string(), port: address.port() });
        }
        let (host, port) = place.split_once(':')?;
        ServerName::try_from(host).ok()?;
        Some(Self::Tls { host: host.into(), port: port.parse().ok()? })
    }
}

impl Default for Endpoint {
    fn default() -> Self {
        Self::Tcp((Ipv4Addr::LOCALHOST, 7411).into())
    }
}

impl FromStr for Endpoint {
    type Err = EndpointError;

    fn from_str(text: &str) -> Result<Self, EndpointError> {
        let endpoint = match text.split_once(':') {
            Some(("unix", path)) => (!path.is_empty()).then(|| Self::Unix(path.into())),
            Some(("tls", place)) => Self::parse_tls(place),
            Some(("localhost", port)) => {
                port.parse().ok().map(|port: u16| Self::Tcp((Ipv4Addr::LOCALHOST, port).into()))
            }
            _ => text.parse().ok().map(Self::Tcp),
        };
        endpoint.ok_or_else(|| EndpointError(text.into()))
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(f),
            Self::Tls { host, port } if host.contains(':') => write!(f, "tls:[{host}]:{port}"),
            Self::Tls { host, port } => write!(f, "tls:{host}:{port}"),
            Self::Unix(path) => write!(f, "unix:{}", path.display()),
        }
    }
}

impl TryFrom<String> for Endpoint {
    type Error = EndpointError;

    fn try_from(text: String) -> Result<Self, EndpointError> {
        text.parse()
    }
}

impl From<Endpoint> for String {
    fn from(endpoint: Endpoint) -> Self {
        endpoint.to_string()
    }
}

/// A node, as a client reaches it.
#[derive(Clone)]
pub struct Target {
    pub endpoint: Endpoint,
    /// The node's credential, or one of its tokens.
    pub credential: Option<String>,
    pub trust: Trust,
    /// A node sends two heartbeats a second. A connection that is silent for this long is given up.
    pub silence_limit: Duration,
    /// See [`Target::or`].
    pub others: Vec<Target>,
    /// See [`Target::spinning`].
    pub spins: bool,
}

impl Target {
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            endpoint,
            credential: None,
            trust: Trust::default(),
            silence_limit: Duration::from_secs(3),
            others: Vec::new(),
            spins: false,
        }
    }

    /// Adds a node to move to when the one in use is down, silent or unfit. It has its own credential and trust.
    pub fn or(mut self, mut other: Self) -> Self {
        let rest = std::mem::take(&mut other.others);
        self.others.extend([other].into_iter().chain(rest));
        self
    }

    pub(crate) fn has_others(&self) -> bool {
        !self.others.is_empty()
    }

    /// One for each endpoint.
    pub(crate) fn each(&self) -> impl Iterator<Item = Self> {
        [self].into_iter().chain(&self.others).map(|it| Self {
            others: Vec::new(),
            spins: self.spins,
            ..it.clone()
        })
    }

    pub fn with_credential(self, credential: impl Into<String>) -> Self {
        Self { credential: Some(credential.into()), ..self }
    }

    /// The client never sleeps while it waits for any of its nodes, so it has each order tens of microseconds sooner.
    /// That is off by default because it takes a whole core, and holds up the thread's other tasks for 50 us at a
    /// time. Turn it on for a subscriber that has a core of its own on its node's host, with a Unix socket. See
    /// `journal/spinning-subscriber.md`.
    pub fn spinning(self) -> Self {
        Self { spins: true, ..self }
    }

    pub fn with_trust(self, trust: Trust) -> Self {
        Self { trust, ..self }
    }
}

impl Default for Target {
    fn default() -> Self {
        Self::new(Endpoint::default())
    }
}

/// Leaves the credential out, so that it cannot reach a log.
impl fmt::Debug for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Target").field("endpoint", &self.endpoint).finish_non_exhaustive()
    }
}
