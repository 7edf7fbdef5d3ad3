//! Tokens: credentials that allow only some things. A config holds their hashes, so it is no secret.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use evencast_types::WriterName;
use hex::FromHex;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use toml::Spanned;
use toml_edit::{Array, ArrayOfTables, DocumentMut, Table, value};

use crate::api::{read_credential, write_new_credential};
use crate::file::{self, FileError, Source};
use crate::key::write_like;
use crate::lock::{DirectoryLock, lock_directory_of};
use crate::{ApiConfig, ArchiveConfig, NodeConfig};

const MAX_NAME_BYTES: usize = 64;
/// How many clients a node takes, whatever their tokens.
pub const MAX_STREAMS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// The pages about the node, which show no order.
    Metrics,
    /// Orders, blocks and their proofs.
    Read,
    Publish,
    /// Publishing only the hashes of an engine's snapshots. Other firms' engines may start from a clerk's.
    Attest,
}

impl FromStr for Scope {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// SHA-256, so that `sha256sum` can list a token that was made elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TokenHash([u8; 32]);

impl TokenHash {
    pub fn of(secret: &str) -> Self {
        Self(Sha256::digest(secret).into())
    }
}

impl TryFrom<String> for TokenHash {
    type Error = &'static str;

    fn try_from(digits: String) -> Result<Self, Self::Error> {
        match FromHex::from_hex(digits).map(Self) {
            Ok(hash) if hash == Self::of("") => {
                Err("this is the SHA-256 of nothing, which would let everyone in")
            }
            read => read.map_err(|_| "sha256 is the token's hash, in 64 hex digits, and not the token"),
        }
    }
}

impl From<TokenHash> for String {
    fn from(hash: TokenHash) -> Self {
        hex::encode(hash.0)
    }
}

/// A writer's name, or the start of some names and then `*`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct WriterPattern(String);

impl WriterPattern {
    pub fn matches(&self, name: &WriterName) -> bool {
        self.0.strip_suffix('*').map_or(self.0 == name.as_str(), |start| name.as_str().starts_with(start))
    }
}

impl FromStr for WriterPattern {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.strip_suffix('*').unwrap_or(text).parse::<WriterName>() {
            Err(error) if text != "*" => Err(format!("{error}, and a pattern may end with '*'")),
            _ => Ok(Self(text.into())),
        }
    }
}

impl TryFrom<String> for WriterPattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for WriterPattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// What a new token may take of its node. [`Token`] says what each means.
#[derive(Clone, Debug, Default)]
pub struct TokenLimits {
    pub writers: Option<Vec<WriterPattern>>,
    pub orders_per_s: Option<u32>,
    pub connections: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub name: String,
    pub scopes: Vec<Scope>,
    pub sha256: TokenHash,
    /// The writers that it may be. See [`Self::writers()`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub writers: Option<Vec<WriterPattern>>,
    /// The most that it may publish, over all its connections.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub orders_per_s: Option<u32>,
    /// The most streams that it may have open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub connections: Option<usize>,
}

impl Token {
    pub fn new(name: &str, scopes: &[Scope], sha256: TokenHash, limits: TokenLimits) -> Self {
        let TokenLimits { writers, orders_per_s, connections } = limits;
        Self { name: name.into(), scopes: scopes.into(), sha256, writers, orders_per_s, connections }
    }

    pub fn may_publish(&self) -> bool {
        self.scopes.contains(&Scope::Publish)
    }

    /// The writers that it may be. Unless it lists some, that is the writer of its own name, or any if it `is_alone`:
    /// no other token may publish, at any node of the firm.
    pub fn writers(&self, is_alone: bool) -> Vec<WriterPattern> {
        match &self.writers {
            _ if !self.may_publish() => Vec::new(),
            Some(listed) => listed.clone(),
            None => Vec::from_iter(if is_alone { "*" } else { &self.name }.parse()),
        }
    }

    /// Whether no other of `all` may publish.
    pub fn is_alone_among(&self, all: &[Self]) -> bool {
        all.iter().all(|it| it.name == self.name || !it.may_publish())
    }
}

/// It is the same for two lists just if they allow the same.
pub fn digest_of_tokens(tokens: &[Token]) -> String {
    let each = tokens.iter().map(|it| toml::to_string(it).expect("a token is a table"));
    hex::encode(&Sha256::digest(String::from_iter(each))[..16])
}

/// The hashes of the tokens that a config lists, whatever else is wrong with it. None unless it is TOML.
pub fn read_token_hashes(path: &Path) -> Option<Vec<TokenHash>> {
    let config: toml::Table = file::read_text(path).ok()?.parse().ok()?;
    let tokens = config.get("api")?.get("token").map_or(Some(&[][..]), |it| Some(it.as_array()?))?;
    Some(tokens.iter().filter_map(|it| it.get("sha256")?.as_str()?.to_owned().try_into().ok()).collect())
}

pub(crate) fn check(tokens: &[Spanned<Token>], source: Source) -> Result<(), FileError> {
    for (index, written) in tokens.iter().enumerate() {
        let (token, mut earlier) = (written.get_ref(), tokens[..index].iter().map(Spanned::get_ref));
        let is_plain = token.name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        let cause = if !is_plain || !(1..=MAX_NAME_BYTES).contains(&token.name.len()) {
            format!(
                "a token's name is 1 to {MAX_NAME_BYTES} ASCII letters, digits, dots, dashes and underscores"
            )
        } else if token.scopes.is_empty() {
            "a token needs a scope: metrics, read, publish or attest".into()
        } else if !token.may_publish() && (token.writers.is_some() || token.orders_per_s.is_some()) {
            "only a token with the scope publish can have writers or a rate of orders".into()
        } else if token.orders_per_s == Some(0) {
            "a token's orders_per_s is at least 1; to stop it, take away the scope publish".into()
        } else if token.connections.is_some_and(|it| !(1..=MAX_STREAMS).contains(&it)) {
            format!("a token has 1 to {MAX_STREAMS} connections")
        } else if earlier.clone().any(|it| it.name == token.name) {
            format!("there is a token named {} already", token.name)
        } else if let Some(twin) = earlier.find(|it| it.sha256 == token.sha256) {
            format!("this is the same token as {}, so withdrawing one would leave the other", twin.name)
        } else {
            continue;
        };
        return Err(source.error(written.span(), cause));
    }
    Ok(())
}

/// The tokens in the config of a node or of an archive.
pub fn read_tokens(path: &Path) -> Result<Vec<Token>, FileError> {
    read_api(path).map(|api| api.tokens)
}

/// What the config of a node or of an archive says of its clients.
pub fn read_api(path: &Path) -> Result<ApiConfig, FileError> {
    parse(path, &file::read_text(path)?).map(|(api, _)| api)
}

fn parse(path: &Path, text: &str) -> Result<(ApiConfig, Option<PathBuf>), FileError> {
    if ArchiveConfig::is_at(path) {
        ArchiveConfig::parse(path, text).map(|it| (it.api, None))
    } else {
        NodeConfig::parse(path, text).map(|it| (it.api, Some(it.key_file)))
    }
}

/// One change to the tokens of a config, which keeps its comments.
pub struct TokenEdit {
    path: PathBuf,
    document: DocumentMut,
    api: ApiConfig,
    /// Whoever may read this is to read a new credential. An archive has none.
    key_file: Option<PathBuf>,
    _lock: DirectoryLock,
}

impl TokenEdit {
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let _lock = lock_directory_of(path)?;
        let text = file::read_text(path)?;
        let (api, key_file) = parse(path, &text)?;
        let document = text.parse().map_err(|error| FileError::new(path, error))?;
        Ok(Self { path: path.into(), document, api, key_file, _lock })
    }

    /// Puts a new token in the file `out`. If the config had no credential, it gets one, whose file is returned.
    /// A failure leaves no new file.
    pub fn add(
        mut self,
        name: &str,
        scopes: &[Scope],
        limits: &TokenLimits,
        out: &Path,
    ) -> Result<Option<PathBuf>, FileError> {
        write_new_credential(out)?;
        let added = read_credential(out).and_then(|secret| {
            let mut table = Table::from_iter([
                ("name", value(name)),
                ("scopes", value(Array::from_iter(scopes.iter().map(Scope::to_string)))),
                ("sha256", value(String::from(TokenHash::of(&secret)))),
            ]);
            write_limits(&mut table, limits);
            self.tokens().push(table);
            self.save_with_credential()
        });
        added.inspect_err(|_| drop(std::fs::remove_file(out)))
    }

    /// Sets those of the token's limits that are given.
    pub fn limit(mut self, name: &str, limits: &TokenLimits) -> Result<(), FileError> {
        let index = self.index_of(name)?;
        write_limits(self.tokens().get_mut(index).expect("the config has it"), limits);
        self.save()
    }

    pub fn remove(mut self, name: &str) -> Result<(), FileError> {
        let index = self.index_of(name)?;
        self.tokens().remove(index);
        self.save()
    }

    fn index_of(&self, name: &str) -> Result<usize, FileError> {
        let index = self.api.tokens.iter().position(|token| token.name == name);
        index.ok_or_else(|| FileError::new(&self.path, format!("no token is named {name:?}")))
    }

    fn save_with_credential(&mut self) -> Result<Option<PathBuf>, FileError> {
        if self.api.credential_file.is_some() {
            return self.save().map(|()| None);
        }
        let made = self.path.with_extension("credential");
        match &self.key_file {
            Some(key_file) => write_like(&made, key_file, write_new_credential)?,
            None => write_new_credential(&made)?,
        }
        self.table()["credential_file"] = value(&*made.file_name().unwrap_or_default().to_string_lossy());
        self.save().inspect_err(|_| drop(std::fs::remove_file(&made)))?;
        Ok(Some(made))
    }

    fn save(&self) -> Result<(), FileError> {
        let text = self.document.to_string();
        parse(&self.path, &text).map_err(|error| FileError { line: None, ..error })?;
        file::replace(&self.path, &text)
    }

    /// What was written inline becomes a table, here and below.
    fn table(&mut self) -> &mut Table {
        let api = &mut self.document["api"];
        *api = std::mem::take(api).into_table().unwrap_or_default().into();
        api.as_table_mut().expect("it has just been made one")
    }

    fn tokens(&mut self) -> &mut ArrayOfTables {
        let tokens = &mut self.table()["token"];
        *tokens = std::mem::take(tokens).into_array_of_tables().unwrap_or_default().into();
        tokens.as_array_of_tables_mut().expect("it has just been made one")
    }
}

fn write_limits(token: &mut Table, TokenLimits { writers, orders_per_s, connections }: &TokenLimits) {
    if let Some(writers) = writers {
        token["writers"] = value(Array::from_iter(writers.iter().map(WriterPattern::to_string)));
    }
    if let Some(rate) = *orders_per_s {
        token["orders_per_s"] = value(i64::from(rate));
    }
    if let Some(most) = *connections {
        token["connections"] = value(i64::try_from(most).unwrap_or(i64::MAX));
    }
}
