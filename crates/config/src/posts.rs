//! The posts file, in which a node's operator delegates to its posts.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::path::Path;
use std::time::Duration;

use evencast_proto::crypto::is_usable;
use evencast_proto::post::{Delegation, Fallback, FleetPlan, LEAST_LENDERS, MOST_LENDERS, MOST_POSTS};
use evencast_types::{PublicKey, WallTime};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::Deserialize;
use toml::Spanned;
use toml::value::Datetime;
use toml_edit::{Array, ArrayOfTables, DocumentMut, Table, value};
use unicode_normalization::UnicodeNormalization;

use crate::file::{self, FileError, Source, VERSION};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    version: Spanned<u32>,
    unlisted_credit_us: Option<Spanned<u32>>,
    dense_credit_us: Option<Spanned<u32>>,
    #[serde(default)]
    fallback: Fallback,
    #[serde(default)]
    lend: bool,
    lenders: Option<Spanned<Vec<String>>>,
    trust_venue_lenders: Option<Spanned<bool>>,
    /// The keys of posts that have been revoked.
    #[serde(default)]
    revoked: Vec<String>,
    #[serde(default)]
    post: Vec<Spanned<WrittenPost>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WrittenPost {
    name: String,
    address: SocketAddrV4,
    key: String,
    expires: Datetime,
}

impl WrittenPost {
    fn check(&self, earlier: &[Delegation]) -> Result<Delegation, String> {
        let date = self.expires.to_string().parse::<Date>().ok().filter(|_| self.expires.time.is_none());
        let expires = date.and_then(|date| {
            u64::try_from(date.to_zoned(TimeZone::UTC).ok()?.timestamp().as_nanosecond()).ok()
        });
        let expires = expires.ok_or("expires must be a date from 1970 to 2500, such as 2027-04-01")?;
        checked_post(&self.name, self.address, &self.key, WallTime::from_nanos(expires), earlier)
    }
}

pub(crate) fn checked_post(
    name: &str,
    address: SocketAddrV4,
    key: &str,
    expires: WallTime,
    earlier: &[Delegation],
) -> Result<Delegation, String> {
    let key: PublicKey =
        key.parse().ok().filter(is_usable).ok_or("key must be the 64 hex digits that the post printed")?;
    if name.is_empty() || name.contains(char::is_control) {
        return Err("a post needs a name, on one line".into());
    }
    if address.port() == 0 || address.ip().is_unspecified() || address.ip().is_multicast() {
        return Err(format!("nothing can be sent to {address}"));
    }
    if let Some(other) = earlier.iter().find(|it| it.name == name || it.key == key || it.address == address) {
        return Err(format!("the post {:?} has the same name, key or address", other.name));
    }
    if earlier.len() == MOST_POSTS {
        return Err(format!("a node can have at most {MOST_POSTS} posts"));
    }
    Ok(Delegation { name: name.into(), key, address, expires })
}

fn parse(path: &Path, text: &str) -> Result<FleetPlan, FileError> {
    let source = Source { path, text };
    let written: Written = source.parse()?;
    source.check_version(&written.version)?;
    let mut plan = FleetPlan { fallback: written.fallback, lends: written.lend, ..FleetPlan::default() };
    if let Some(us) = source.within(&written.unlisted_credit_us, "unlisted_credit_us", 0..=1_000_000)? {
        plan.unlisted_credit = Duration::from_micros(us.into());
    }
    if let Some(us) = source.within(&written.dense_credit_us, "dense_credit_us", 0..=1_000_000)? {
        plan.dense_credit = Some(Duration::from_micros(us.into()));
    }
    for post in &written.post {
        plan.posts.push(post.get_ref().check(&plan.posts).map_err(|cause| source.error(post.span(), cause))?);
    }
    if let Some(lenders) = written.lenders {
        plan.lenders = lenders.get_ref().iter().map(|name| name.nfc().collect()).collect();
        check_lenders(&plan.lenders).map_err(|cause| source.error(lenders.span(), cause))?;
    }
    if let Some(trust) = written.trust_venue_lenders.filter(|it| *it.get_ref()) {
        plan.trusts_venue = true;
        if !plan.lenders.is_empty() {
            return Err(source.error(trust.span(), "a node with lenders of its own cannot take the venue's"));
        }
    }
    Ok(plan)
}

fn check_lenders(names: &[String]) -> Result<(), String> {
    if names.is_empty() {
        return Ok(());
    }
    let is_fit = (LEAST_LENDERS..=MOST_LENDERS).contains(&names.len())
        && names.iter().collect::<BTreeSet<_>>().len() == names.len();
    is_fit.then_some(()).ok_or(format!("name from {LEAST_LENDERS} to {MOST_LENDERS} lenders, each once"))
}

fn text_of(path: &Path) -> Result<String, FileError> {
    match path.try_exists() {
        Ok(false) => Ok(format!("version = {VERSION}\n")),
        _ => file::read_text(path),
    }
}

/// With no such file, a node has no posts.
pub fn read_posts(path: &Path) -> Result<FleetPlan, FileError> {
    parse(path, &text_of(path)?)
}

/// The day, in UTC, that holds `time`.
pub fn day_of(time: WallTime) -> Date {
    let stamp =
        jiff::Timestamp::from_nanosecond(time.as_nanos().into()).expect("a u64 of nanoseconds is in range");
    stamp.to_zoned(TimeZone::UTC).date()
}

fn expiry(time: WallTime) -> toml_edit::Item {
    value(day_of(time).to_string().parse::<toml_edit::Datetime>().expect("a date is TOML's too"))
}

/// Adds all the posts or none. Each is delegated to until the start of the day that holds its expiry.
pub fn add_posts(path: &Path, new: &[Delegation]) -> Result<(), FileError> {
    edit(path, |posts| {
        for post in new {
            let mut table = Table::new();
            table["name"] = value(&post.name);
            table["address"] = value(post.address.to_string());
            table["key"] = value(post.key.to_string());
            table["expires"] = expiry(post.expires);
            posts.push(table);
        }
        Ok(())
    })
}

/// With no name, renews every post. One that runs for longer already is left as it is.
pub fn renew_posts(path: &Path, name: Option<&str>, expires: WallTime) -> Result<(), FileError> {
    edit(path, |posts| {
        let only = name.map(|name| place_of(posts, name)).transpose()?;
        for (_, post) in posts.iter_mut().enumerate().filter(|(place, _)| only.is_none_or(|it| it == *place))
        {
            let ends = post["expires"].as_datetime().and_then(|it| it.to_string().parse::<Date>().ok());
            if ends < Some(day_of(expires)) {
                post["expires"] = expiry(expires);
            }
        }
        Ok(())
    })
}

pub fn revoke_post(path: &Path, name: &str) -> Result<(), FileError> {
    edit_document(path, |document| {
        let key = with_posts(document, |posts| {
            let place = place_of(posts, name)?;
            let key = posts.get(place).and_then(|it| it["key"].as_str()).map(str::to_owned);
            posts.remove(place);
            Ok(key)
        })?;
        let revoked = document["revoked"].or_insert(value(Array::new()));
        revoked.as_array_mut().expect("the file has been checked").extend(key);
        Ok(())
    })
}

pub fn revoked_posts(path: &Path) -> Result<Vec<PublicKey>, FileError> {
    let written: Written = Source { path, text: &text_of(path)? }.parse()?;
    let fault = |key| FileError::new(path, format!("revoked has {key:?}, which is no post's key"));
    written.revoked.iter().map(|key| key.parse().map_err(|_| fault(key))).collect()
}

fn place_of(posts: &ArrayOfTables, name: &str) -> Result<usize, String> {
    let is_named =
        |post: &Table| post.get("name").and_then(|it| it.as_str()).is_some_and(|it| it.nfc().eq(name.nfc()));
    posts.iter().position(is_named).ok_or_else(|| format!("no post is called {name:?}"))
}

pub fn lend_posts(path: &Path, lends: bool) -> Result<(), FileError> {
    edit_document(path, |document| {
        document["lend"] = value(lends);
        Ok(())
    })
}

/// With none, the node stops borrowing.
pub fn set_lenders(path: &Path, names: &[String]) -> Result<(), FileError> {
    edit_document(path, |document| {
        document.remove("trust_venue_lenders");
        document["lenders"] = value(names.iter().collect::<Array>());
        Ok(())
    })
}

/// The node then borrows from whichever lenders the roster names.
pub fn trust_venue_lenders(path: &Path) -> Result<(), FileError> {
    edit_document(path, |document| {
        document.remove("lenders");
        document["trust_venue_lenders"] = value(true);
        Ok(())
    })
}

fn edit(path: &Path, change: impl FnOnce(&mut ArrayOfTables) -> Result<(), String>) -> Result<(), FileError> {
    edit_document(path, |document| with_posts(document, change))
}

fn with_posts<T>(
    document: &mut DocumentMut,
    change: impl FnOnce(&mut ArrayOfTables) -> Result<T, String>,
) -> Result<T, String> {
    let mut posts = std::mem::take(&mut document["post"]).into_array_of_tables().unwrap_or_default();
    let outcome = change(&mut posts);
    document["post"] = posts.into();
    outcome
}

/// Keeps the file's comments, and writes nothing that a node would refuse.
fn edit_document(
    path: &Path,
    change: impl FnOnce(&mut DocumentMut) -> Result<(), String>,
) -> Result<(), FileError> {
    let _lock = crate::lock_directory_of(path)?;
    let text = text_of(path)?;
    parse(path, &text)?;
    let mut document: DocumentMut = text.parse().map_err(|error| FileError::new(path, error))?;
    change(&mut document).map_err(|cause| FileError::new(path, cause))?;
    let text = document.to_string();
    parse(path, &text).map_err(|error| FileError::new(path, format!("left unchanged: {}", error.cause)))?;
    file::replace(path, &text)
}
