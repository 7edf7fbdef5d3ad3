//! Tokens: credentials that allow only some things. A config holds their hashes, so it is no secret.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// The pages about the node, which show no order.
    Metrics,
    /// Orders, blocks and their proofs.
    Read,
    Publish,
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub name: String,
    pub scopes: Vec<Scope>,
    pub sha256: TokenHash,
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
            "a token needs a scope: metrics, read or publish".into()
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
    parse(path, &file::read_text(path)?).map(|(api, _)| api.tokens)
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
    pub fn add(mut self, name: &str, scopes: &[Scope], out: &Path) -> Result<Option<PathBuf>, FileError> {
        write_new_credential(out)?;
        let added = read_credential(out).and_then(|secret| {
            self.tokens().push(Table::from_iter([
                ("name", value(name)),
                ("scopes", value(Array::from_iter(scopes.iter().map(Scope::to_string)))),
                ("sha256", value(String::from(TokenHash::of(&secret)))),
            ]));
            self.save_with_credential()
        });
        added.inspect_err(|_| drop(std::fs::remove_file(out)))
    }

    pub fn remove(mut self, name: &str) -> Result<(), FileError> {
        let index = self.api.tokens.iter().position(|token| token.name == name);
        let index = index.ok_or_else(|| FileError::new(&self.path, format!("no token is named {name:?}")))?;
        self.tokens().remove(index);
        self.save()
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
