//! What a reload does with the daemon's own config: it takes up its credential, tokens and certificate, and names what needs a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use evencast_api::Access;
use evencast_config::{
    ApiConfig, ArchiveConfig, CertificateExpiry, FileError, NodeConfig, PostConfig, Token, digest_of_tokens,
    read_key, read_token_hashes,
};
use rustls::sign::CertifiedKey;
use serde_json::Value;

const WARN_EVERY: Duration = Duration::from_secs(24 * 3600);

/// A config, and the secrets that it names, as they are on disk.
pub struct Reading {
    /// By their names in the file, such as `api.listen`.
    settings: BTreeMap<String, Value>,
    credential: Option<String>,
    tokens: Vec<Token>,
    origins: Vec<String>,
    certificate: Result<Option<CertifiedKey>, FileError>,
}

impl Reading {
    pub fn of_node(path: &Path) -> Result<Self, FileError> {
        let config = NodeConfig::read(path)?;
        let fixed = NodeConfig { api: config.api.listeners_alone(), ..config };
        Self::new(&fixed, config.api)?.with_key(&fixed.key_file)
    }

    pub fn of_archive(path: &Path) -> Result<Self, FileError> {
        let config = ArchiveConfig::read(path)?;
        Self::new(&ArchiveConfig { api: config.api.listeners_alone(), ..config }, config.api)
    }

    pub fn of_post(path: &Path) -> Result<Self, FileError> {
        let mut config = PostConfig::read(path)?;
        let api = ApiConfig { credential_file: config.credential_file.take(), ..ApiConfig::default() };
        Self::new(&config, api)?.with_key(&config.key_file)
    }

    fn new(fixed: &impl serde::Serialize, api: ApiConfig) -> Result<Self, FileError> {
        let mut settings = BTreeMap::new();
        flatten(String::new(), serde_json::to_value(fixed).unwrap_or_default(), &mut settings);
        Ok(Self {
            settings,
            credential: api.credential()?,
            certificate: api.certificate(),
            tokens: api.tokens,
            origins: api.allowed_origins,
        })
    }

    fn with_key(mut self, key_file: &Path) -> Result<Self, FileError> {
        self.settings.insert("the key".into(), read_key(key_file)?.public().to_string().into());
        Ok(self)
    }
}

fn flatten(name: String, value: Value, settings: &mut BTreeMap<String, Value>) {
    let Value::Object(table) = value else {
        settings.insert(name, value);
        return;
    };
    for (key, value) in table {
        flatten(if name.is_empty() { key } else { format!("{name}.{key}") }, value, settings);
    }
}

pub struct ConfigWatch {
    path: PathBuf,
    read: fn(&Path) -> Result<Reading, FileError>,
    /// As at the start.
    settings: BTreeMap<String, Value>,
    has_credential: bool,
    pub access: Access,
    /// Of the tokens in the last config that was taken up.
    pub tokens_digest: String,
    /// Of the certificate in use.
    pub expiry: Option<CertificateExpiry>,
    /// The last warning of it, and when that was logged.
    warned: Option<(String, Instant)>,
}

impl ConfigWatch {
    pub fn open(path: &Path, read: fn(&Path) -> Result<Reading, FileError>) -> Result<Self, FileError> {
        let Reading { settings, credential, tokens, origins, certificate } = read(path)?;
        let access = Access::default();
        access.allow_origins(origins);
        if let Some(credential) = &credential {
            access.admit_only(credential, &tokens);
        }
        let has_credential = credential.is_some();
        let tokens_digest = digest_of_tokens(&tokens);
        let mut watch = Self {
            path: path.into(),
            read,
            settings,
            has_credential,
            access,
            tokens_digest,
            expiry: None,
            warned: None,
        };
        watch.show(certificate?);
        Ok(watch)
    }

    fn show(&mut self, certificate: Option<CertifiedKey>) {
        if let Some(certificate) = certificate {
            self.expiry = CertificateExpiry::of(&certificate);
            self.access.show(certificate);
        }
    }

    /// Call it now and then. It logs each new warning at once, and repeats it daily.
    pub fn warn_of_expiry(&mut self) {
        let Some(warning) = self.expiry.and_then(CertificateExpiry::warning) else { return };
        if self.warned.as_ref().is_none_or(|(last, at)| *last != warning || at.elapsed() > WARN_EVERY) {
            tracing::warn!("{warning}");
            self.warned = Some((warning, Instant::now()));
        }
    }

    /// Returns why the config as it stands is not wholly in use.
    pub fn reload(&mut self) -> Option<String> {
        self.take_up().inspect(|why| tracing::warn!("the config is not wholly in use: {why}"))
    }

    /// Taking a right away must not wait until the rest of the config can be used.
    fn withdraw_removed_tokens(&self) {
        let withdrawn =
            read_token_hashes(&self.path).map_or(0, |listed| self.access.withdraw_all_but(&listed));
        if withdrawn > 0 {
            tracing::info!(
                "withdrew {withdrawn} tokens that the config no longer lists, and closed their clients"
            );
        }
    }

    fn take_up(&mut self) -> Option<String> {
        let Reading { settings, credential, tokens, origins, certificate } = match (self.read)(&self.path) {
            Ok(reading) => reading,
            Err(error) => {
                self.withdraw_removed_tokens();
                return Some(format!("the old config and credential stay, because {error}"));
            }
        };
        self.access.allow_origins(origins);
        let names: BTreeSet<_> = settings.keys().chain(self.settings.keys()).map(String::as_str).collect();
        let mut changed: Vec<_> =
            names.into_iter().filter(|&name| settings.get(name) != self.settings.get(name)).collect();
        match credential {
            Some(credential) if self.access.admit_only(&credential, &tokens) => {
                self.has_credential = true;
                tracing::info!(
                    "took up the credential and {} tokens, and closed the clients that they do not allow",
                    tokens.len()
                );
            }
            // The listeners of the start may be beyond loopback.
            None if self.has_credential => {
                self.withdraw_removed_tokens();
                changed.push("the removal of the credential");
            }
            _ => {}
        }
        self.tokens_digest = digest_of_tokens(&tokens);
        let needs_restart =
            (!changed.is_empty()).then(|| format!("restart it to take up {}", changed.join(", ")));
        // After the tokens, so that a bad certificate cannot keep a withdrawn one alive.
        match certificate {
            Ok(certificate) => self.show(certificate),
            Err(error) => return Some(format!("the old certificate stays, because {error}")),
        }
        needs_restart
    }
}
