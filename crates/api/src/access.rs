//! What a client must show, what that allows, and what the daemon shows in return.

use std::collections::HashMap;
use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use evencast_client::CloseReason;
use evencast_config::{Scope, Token, TokenHash};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

const EVERY_SCOPE: &[Scope] = &[Scope::Metrics, Scope::Read, Scope::Publish];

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
        let tokens = tokens.iter().map(|token| (token.sha256, Grant::new(&token.name, &token.scopes)));
        // No token's name is empty.
        let credential = (TokenHash::of(credential), Grant::new("", EVERY_SCOPE));
        let gate = Arc::new(Gate(tokens.chain([credential]).collect()));
        self.gate.swap(Arc::clone(&gate)) != gate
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sender(pub u64);

pub(crate) fn digest(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}

#[derive(Debug, PartialEq, Eq)]
struct Grant {
    sender: Sender,
    scopes: Vec<Scope>,
}

impl Grant {
    fn new(name: &str, scopes: &[Scope]) -> Self {
        Self { sender: Sender(digest(name.as_bytes())), scopes: scopes.into() }
    }
}

/// Who is let in at one moment. Only hashes are compared, so the time that it takes tells nothing of a secret.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Gate(HashMap<TokenHash, Grant>);

impl Gate {
    pub fn is_open(&self) -> bool {
        self.0.is_empty()
    }

    pub fn admits(&self, sender: Sender) -> bool {
        self.0.values().any(|it| it.sender == sender)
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
        let grant = self.0.get(&shown);
        let scopes = if self.is_open() { EVERY_SCOPE } else { grant.map_or(&[][..], |it| &it.scopes) };
        Pass { shown, sender: grant.map(|it| it.sender), scopes: scopes.into() }
    }
}

/// Whose orders a stream reads, or asks to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    Nobodys,
    /// Those of one writer of the node's own firm.
    OwnWriters,
    Anyones,
}

/// What one client may do.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Pass {
    shown: TokenHash,
    /// None if the node asks for no token.
    pub sender: Option<Sender>,
    scopes: Vec<Scope>,
}

impl Pass {
    pub fn is_known(&self) -> bool {
        !self.scopes.is_empty()
    }

    pub fn allows(&self, scope: Scope) -> bool {
        self.scopes.contains(&scope)
    }

    /// The one check of a stream's rights. It runs at each request, and again before anything more is sent.
    pub fn denial(&self, reach: Reach) -> Option<CloseReason> {
        let is_allowed = match reach {
            // A token for metrics alone must not take the room of traders.
            Reach::Nobodys => self.allows(Scope::Read) || self.allows(Scope::Publish),
            Reach::OwnWriters => self.allows(Scope::Publish),
            Reach::Anyones => self.allows(Scope::Read),
        };
        let reason = if self.is_known() { CloseReason::Forbidden } else { CloseReason::Unauthorized };
        (!is_allowed).then_some(reason)
    }
}
