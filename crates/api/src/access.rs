//! What a client must show, what that allows, and what the daemon shows in return.

use std::collections::HashMap;
use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use evencast_client::{Attestation, CloseReason};
use evencast_config::{MAX_STREAMS, Scope, Token, TokenHash, TokenLimits, WriterPattern};
use evencast_types::WriterName;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

const EVERY_SCOPE: &[Scope] = &[Scope::Metrics, Scope::Read, Scope::Publish, Scope::Attest];

/// The daemon's credential, tokens and certificate. Its clones share them, so they can be replaced while a server runs.
/// By default everyone may do everything.
#[derive(Clone, Debug, Default)]
pub struct Access {
    gate: Arc<ArcSwap<Gate>>,
    certificate: Arc<ArcSwapOption<CertifiedKey>>,
}

impl Access {
    pub fn new(credential: Option<&str>) -> Self {
        let access = Self::default();
        if let Some(credential) = credential.filter(|it| !it.is_empty()) {
            access.admit_only(credential, &[]);
        }
        access
    }

    /// Says whether anything has changed. The server then closes each connection that is no longer allowed.
    pub fn admit_only(&self, credential: &str, tokens: &[Token]) -> bool {
        let credential = all_powerful(TokenHash::of(credential));
        let grant = |token: &Token| (token.sha256, Grant::new(token, tokens));
        let grants = tokens.iter().chain([&credential]).map(grant).collect();
        let gate = Arc::new(Gate { grants, origins: self.gate.load().origins.clone() });
        self.gate.swap(Arc::clone(&gate)) != gate
    }

    /// Withdraws every token whose hash is not `listed`. The credential and the other tokens stay as they are.
    pub fn withdraw_all_but(&self, listed: &[TokenHash]) -> usize {
        let mut gate = Gate::clone(&self.gate.load());
        let (before, credential) = (gate.grants.len(), Sender(digest(b"")));
        gate.grants.retain(|hash, grant| grant.sender == credential || listed.contains(hash));
        let withdrawn = before - gate.grants.len();
        self.gate.store(Arc::new(gate));
        withdrawn
    }

    /// The web pages that may connect. Those that have go on.
    pub fn allow_origins(&self, origins: Vec<String>) {
        self.gate.store(Arc::new(Gate { grants: self.gate.load().grants.clone(), origins }));
    }

    /// For new connections. Those that are open go on.
    pub fn show(&self, certificate: CertifiedKey) {
        self.certificate.store(Some(Arc::new(certificate)));
    }

    pub(crate) fn gate(&self) -> Arc<Gate> {
        self.gate.load_full()
    }
}

impl ResolvesServerCert for Access {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        self.certificate.load_full()
    }
}

/// A token, by its name, which outlasts a renewal of its secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Sender(pub u64);

pub(crate) fn digest(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

/// The credential, as a token. No other's name is empty.
fn all_powerful(sha256: TokenHash) -> Token {
    let writers = Some(Vec::from_iter("*".parse()));
    Token::new("", EVERY_SCOPE, sha256, TokenLimits { writers, ..TokenLimits::default() })
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Grant {
    sender: Sender,
    scopes: Vec<Scope>,
    writers: Vec<WriterPattern>,
    /// The same, at a node that shares its writers with others.
    writers_in_firm: Vec<WriterPattern>,
    orders_per_s: Option<u32>,
    most_streams: usize,
}

impl Grant {
    fn new(token: &Token, all: &[Token]) -> Self {
        Self {
            sender: Sender(digest(token.name.as_bytes())),
            scopes: token.scopes.clone(),
            writers: token.writers(token.is_alone_among(all)),
            writers_in_firm: token.writers(false),
            orders_per_s: token.orders_per_s,
            most_streams: token.connections.unwrap_or(MAX_STREAMS),
        }
    }
}

/// Who is let in at one moment. Only hashes are compared, so the time that it takes tells nothing of a secret.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Gate {
    grants: HashMap<TokenHash, Grant>,
    origins: Vec<String>,
}

impl Gate {
    /// For a node that the roster has named for a firm. It cannot know the other nodes' tokens, so none is alone.
    pub fn in_firm(&self) -> Self {
        let mut gate = self.clone();
        for grant in gate.grants.values_mut() {
            grant.writers.clone_from(&grant.writers_in_firm);
        }
        gate
    }

    pub fn is_open(&self) -> bool {
        self.grants.is_empty()
    }

    pub fn allows_origin(&self, origin: &str) -> bool {
        self.origins.iter().any(|it| it.eq_ignore_ascii_case(origin))
    }

    pub fn admits(&self, sender: Sender) -> bool {
        self.grants.values().any(|it| it.sender == sender)
    }

    /// Those that may open a stream, each with the most that it may have.
    pub fn streamers(&self) -> impl Iterator<Item = (Sender, usize)> {
        let streaming =
            self.grants.values().filter(|it| it.scopes.iter().any(|&scope| scope != Scope::Metrics));
        streaming.map(|it| (it.sender, it.most_streams))
    }

    /// A program may have read its token from a file, with the line's end.
    pub fn pass(&self, shown: &str) -> Pass {
        self.pass_for(TokenHash::of(shown.trim()))
    }

    /// What the holder of an earlier pass may do now.
    pub fn renew(&self, pass: &Pass) -> Pass {
        self.pass_for(pass.shown)
    }

    fn pass_for(&self, shown: TokenHash) -> Pass {
        let grant = self.grants.get(&shown);
        let scopes = if self.is_open() { EVERY_SCOPE } else { grant.map_or(&[][..], |it| &it.scopes) };
        Pass {
            shown,
            sender: grant.map(|it| it.sender),
            orders_per_s: grant.and_then(|it| it.orders_per_s),
            scopes: scopes.into(),
            writers: grant.map(|it| it.writers.clone()),
        }
    }
}

/// Whose orders a stream reads, or asks to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    Nobodys,
    /// Those of one writer of the node's own firm.
    OwnWriter(WriterName),
    Anyones,
}

/// What one client may do.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Pass {
    shown: TokenHash,
    /// None if the node asks for no token.
    pub sender: Option<Sender>,
    pub orders_per_s: Option<u32>,
    scopes: Vec<Scope>,
    writers: Option<Vec<WriterPattern>>,
}

impl Pass {
    pub fn is_known(&self) -> bool {
        !self.scopes.is_empty()
    }

    pub fn allows(&self, scope: Scope) -> bool {
        self.scopes.contains(&scope)
    }

    /// Whether it may open that writer, take its turns and read its orders.
    pub fn may_be(&self, name: &WriterName) -> bool {
        self.allows(Scope::Publish)
            && self.writers.as_ref().is_none_or(|it| it.iter().any(|it| it.matches(name)))
    }

    pub fn may_publish(&self, order: &[u8], writer: Option<&WriterName>) -> bool {
        let scope =
            if order.starts_with(Attestation::PREFIX.as_bytes()) { Scope::Attest } else { Scope::Publish };
        self.allows(scope) && writer.is_none_or(|it| self.may_be(it))
    }

    /// The one check of a stream's rights. It runs at each request, and again before anything more is sent.
    pub fn denial(&self, reach: Reach) -> Option<CloseReason> {
        let is_allowed = match reach {
            // A token for metrics alone must not take the room of traders.
            Reach::Nobodys => self.scopes.iter().any(|&it| it != Scope::Metrics),
            Reach::OwnWriter(name) => self.may_be(&name),
            Reach::Anyones => self.allows(Scope::Read),
        };
        let reason = if self.is_known() { CloseReason::Forbidden } else { CloseReason::Unauthorized };
        (!is_allowed).then_some(reason)
    }
}
