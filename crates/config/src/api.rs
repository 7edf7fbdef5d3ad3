//! The `[api]` of a config: where clients connect, and who is let in.

use std::path::{Path, PathBuf};

use evencast_client::Endpoint;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::file::{self, FileError, Source};
use crate::token::{self, Token};

const MIN_CREDENTIAL_BYTES: usize = 16;
const MAX_CREDENTIAL_BYTES: usize = 255;
const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ApiConfig {
    /// Each serves the binary stream, WebSocket, status and metrics.
    pub listen: Vec<Endpoint>,
    /// Required if any listener is not on loopback, or if there are tokens. It has every scope.
    pub credential_file: Option<PathBuf>,
    /// Both are required if any listener speaks TLS.
    pub tls_certificate_file: Option<PathBuf>,
    pub tls_key_file: Option<PathBuf>,
    /// The origins of the web pages that may open a stream, such as `https://desk.example`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_origins: Vec<String>,
    #[serde(rename = "token", skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<Token>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        let (credential_file, tls_certificate_file, tls_key_file, tokens) = Default::default();
        Self {
            listen: vec![Endpoint::default()],
            credential_file,
            tls_certificate_file,
            tls_key_file,
            allowed_origins: Vec::new(),
            tokens,
        }
    }
}

impl ApiConfig {
    pub(crate) fn files(&self) -> impl Iterator<Item = PathBuf> {
        [&self.credential_file, &self.tls_certificate_file, &self.tls_key_file].into_iter().flatten().cloned()
    }

    /// What clients must present, if anything, unless they have a token.
    pub fn credential(&self) -> Result<Option<String>, FileError> {
        self.credential_file.as_deref().map(read_credential).transpose()
    }

    /// What the listeners that speak TLS show.
    pub fn certificate(&self) -> Result<Option<CertifiedKey>, FileError> {
        let (Some(chain_file), Some(key_file)) = (&self.tls_certificate_file, &self.tls_key_file) else {
            return Ok(None);
        };
        let (chain, key) = (file::read_text(chain_file)?, file::read_secret(key_file)?);
        let [chain, key] = [&chain, &*key].map(|text| text.trim_start_matches(BYTE_ORDER_MARK).as_bytes());
        let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<Vec<_>, _>>().unwrap_or_default();
        if chain.is_empty() {
            return Err(FileError::new(
                chain_file,
                "expected certificates in PEM form, the node's own first",
            ));
        }
        let key = PrivateKeyDer::from_pem_slice(key).map_err(|_| {
            FileError::new(key_file, "expected a private key in PEM form, with no passphrase")
        })?;
        let pair = CertifiedKey::from_der(chain, key, &rustls::crypto::aws_lc_rs::default_provider());
        pair.map(Some).map_err(|error| {
            let cause = format!("it cannot serve the first certificate in {}: {error}", chain_file.display());
            FileError::new(key_file, cause)
        })
    }

    /// The same listeners, without the settings that a reload takes up.
    pub fn listeners_alone(&self) -> Self {
        Self { listen: self.listen.clone(), ..Self::default() }
    }
}

/// Whether a browser could send it.
fn is_origin(text: &str) -> bool {
    let (site, usual_port) = match text.split_once("://") {
        Some(("http", site)) => (site, ":80"),
        Some(("https", site)) => (site, ":443"),
        _ => return false,
    };
    let is_plain = site.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_:[]".contains(&it));
    is_plain && !site.is_empty() && !site.ends_with(usual_port)
}

/// Reads a credential or a token.
pub fn read_credential(path: &Path) -> Result<String, FileError> {
    let text = file::read_secret(path)?;
    let credential = text.trim_start_matches(BYTE_ORDER_MARK).trim();
    let fits = (MIN_CREDENTIAL_BYTES..=MAX_CREDENTIAL_BYTES).contains(&credential.len());
    if !fits || !credential.bytes().all(|byte| byte.is_ascii_graphic()) {
        let length = format!("{MIN_CREDENTIAL_BYTES} to {MAX_CREDENTIAL_BYTES}");
        let cause = format!("a credential is one line of {length} ASCII characters, with no spaces");
        return Err(FileError::new(path, cause));
    }
    Ok(credential.to_owned())
}

/// Puts a random credential in a new, private file.
pub fn write_new_credential(path: &Path) -> Result<(), FileError> {
    file::write_secret(path, &(hex::encode(rand::random::<[u8; 24]>()) + "\n"))
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WrittenApi {
    listen: Option<Vec<Spanned<Endpoint>>>,
    credential_file: Option<PathBuf>,
    tls_certificate_file: Option<Spanned<PathBuf>>,
    tls_key_file: Option<Spanned<PathBuf>>,
    #[serde(default)]
    token: Vec<Spanned<Token>>,
    #[serde(default)]
    allowed_origins: Vec<Spanned<String>>,
    /// Stored configs have it. A credential is now asked of every client.
    #[serde(default, rename = "credential_on_socket")]
    _credential_on_socket: bool,
}

impl WrittenApi {
    pub(crate) fn check(self, source: Source, default: Endpoint) -> Result<ApiConfig, FileError> {
        self.check_listeners(source)?;
        token::check(&self.token, source)?;
        if let (Some(token), None) = (self.token.first(), &self.credential_file) {
            let cause =
                "tokens need a credential_file in [api], since without one every client may do everything";
            return Err(source.error(token.span(), cause));
        }
        if let Some(wrong) = self.allowed_origins.iter().find(|it| !is_origin(it.get_ref())) {
            let cause = "an origin is a scheme, a host and any unusual port, as in https://desk.example or http://localhost:8000";
            return Err(source.error(wrong.span(), cause));
        }
        let place = |endpoint: Spanned<Endpoint>| source.endpoint_beside(endpoint.into_inner());
        Ok(ApiConfig {
            listen: self.listen.map_or(vec![default], |all| all.into_iter().map(place).collect()),
            credential_file: self.credential_file.map(|path| source.beside(path)),
            tls_certificate_file: self.tls_certificate_file.map(|path| source.beside(path.into_inner())),
            tls_key_file: self.tls_key_file.map(|path| source.beside(path.into_inner())),
            allowed_origins: self.allowed_origins.into_iter().map(Spanned::into_inner).collect(),
            tokens: self.token.into_iter().map(Spanned::into_inner).collect(),
        })
    }

    fn check_listeners(&self, source: Source) -> Result<(), FileError> {
        let listeners = self.listen.as_deref().unwrap_or_default();
        let is_tls = |it: &Spanned<Endpoint>| matches!(it.get_ref(), Endpoint::Tls { .. });
        let tls_files = [&self.tls_certificate_file, &self.tls_key_file];
        for listener in listeners {
            let endpoint = listener.get_ref();
            let cause = if is_tls(listener) && endpoint.address().is_none() {
                "names a host, but a listener needs an IP address, as in tls:0.0.0.0:7443"
            } else if !endpoint.is_local() && self.credential_file.is_none() {
                "is not on loopback, so [api] needs a credential_file"
            } else if is_tls(listener) && tls_files.contains(&&None) {
                "speaks TLS, so [api] needs a tls_certificate_file and a tls_key_file"
            } else if listeners.iter().all(is_tls) {
                "needs a listener beside it for this host's own commands, such as 127.0.0.1:7411 or unix:PATH"
            } else {
                continue;
            };
            return Err(source.error(listener.span(), format!("{endpoint} {cause}")));
        }
        match tls_files.into_iter().flatten().next() {
            Some(file) if !listeners.iter().any(is_tls) => {
                Err(source.error(file.span(), "no listener speaks TLS; write one as tls:ADDRESS:PORT"))
            }
            _ => Ok(()),
        }
    }
}
