//! What a reload does with the daemon's own config: it takes up a new credential, and names what needs a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use evencast_api::Credential;
use evencast_config::{FileError, NodeConfig, PostConfig, read_key};
use serde_json::Value;

/// A config, and the secrets that it names, as they are on disk.
pub struct Reading {
    /// By their names in the file, such as `api.listen`.
    settings: BTreeMap<String, Value>,
    credential: Option<String>,
}

impl Reading {
    pub fn of_node(path: &Path) -> Result<Self, FileError> {
        let mut config = NodeConfig::read(path)?;
        let credential = config.api.credential()?;
        config.api.credential_file = None;
        Self::new(&config, &config.key_file, credential)
    }

    pub fn of_post(path: &Path) -> Result<Self, FileError> {
        let mut config = PostConfig::read(path)?;
        let credential = config.credential()?;
        config.credential_file = None;
        Self::new(&config, &config.key_file, credential)
    }

    fn new(
        config: &impl serde::Serialize,
        key_file: &Path,
        credential: Option<String>,
    ) -> Result<Self, FileError> {
        let key = read_key(key_file)?.public().to_string();
        let mut settings = BTreeMap::from([("the key".to_owned(), key.into())]);
        flatten(String::new(), serde_json::to_value(config).unwrap_or_default(), &mut settings);
        Ok(Self { settings, credential })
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
    pub credential: Credential,
}

impl ConfigWatch {
    pub fn open(path: &Path, read: fn(&Path) -> Result<Reading, FileError>) -> Result<Self, FileError> {
        let Reading { settings, credential } = read(path)?;
        let (has_credential, credential) = (credential.is_some(), Credential::new(credential.as_deref()));
        Ok(Self { path: path.into(), read, settings, has_credential, credential })
    }

    /// Returns why the config as it stands is not wholly in use.
    pub fn reload(&mut self) -> Option<String> {
        let Reading { settings, credential } = match (self.read)(&self.path) {
            Ok(reading) => reading,
            Err(error) => return Some(format!("the old config and credential stay, because {error}")),
        };
        let names: BTreeSet<_> = settings.keys().chain(self.settings.keys()).map(String::as_str).collect();
        let mut changed: Vec<_> =
            names.into_iter().filter(|&name| settings.get(name) != self.settings.get(name)).collect();
        match credential {
            Some(credential) if self.credential.replace(&credential) => {
                self.has_credential = true;
                tracing::info!("took up the new credential, and closed the clients that came before it");
            }
            // The listeners of the start may be beyond loopback.
            None if self.has_credential => changed.push("the removal of the credential"),
            _ => {}
        }
        (!changed.is_empty()).then(|| format!("restart it to take up {}", changed.join(", ")))
    }
}
