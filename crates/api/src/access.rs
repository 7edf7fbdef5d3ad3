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
        let tokens = tokens.iter().map(|token| (token.sha256, token.scopes.clone()));
        let gate = Arc::new(Gate(tokens.chain([(TokenHash::of(credential), EVERY_SCOPE.into())]).collect()));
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

/// Who is let in at one moment. Only hashes are compared, so the time that it takes tells nothing of a secret.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Gate(HashMap<TokenHash, Vec<Scope>>);

impl Gate {
    pub fn is_open(&self) -> bool {
        self.0.is_empty()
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
        let scopes = if self.is_open() { Some(EVERY_SCOPE.into()) } else { self.0.get(&shown).cloned() };
        Pass { shown, scopes: scopes.unwrap_or_default() }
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
