//! A fleet file: any number of new posts, each with its provider's answers. The signers list their sites from it, and
//! their owner delegates to them from it.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;

use evencast_proto::post::Delegation;
use evencast_types::{PrefixNote, PublicKey, WallTime};
use ipnet::Ipv4Net;
use serde::Deserialize;
use toml::Spanned;

use crate::file::{self, FileError, Source};
use crate::posts::checked_post;
use crate::request::{Answers, questions};

/// It has no version, so that the entries that hosts write can simply be put one after another.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    #[serde(default)]
    post: Vec<Spanned<PostTable>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PostTable {
    name: String,
    address: SocketAddrV4,
    key: String,
    /// As the host sees them.
    subnet: Option<Ipv4Net>,
    gateway: Option<Ipv4Addr>,
    #[serde(default)]
    provider: Answers,
}

#[derive(Default)]
pub struct NewPosts {
    /// None of them expires.
    pub posts: Vec<Delegation>,
    /// Each post's site, in the same order, if anything is said of it.
    pub sites: Vec<Option<PrefixNote>>,
}

pub fn read_fleet(path: &Path) -> Result<NewPosts, FileError> {
    let source = Source { path, text: &file::read_text(path)? };
    let mut fleet = NewPosts::default();
    for entry in source.parse::<Written>()?.post {
        let (span, PostTable { name, address, key, subnet, gateway, provider }) =
            (entry.span(), entry.into_inner());
        let blame = |cause| source.error(span.clone(), cause);
        let post = checked_post(&name, address, &key, WallTime::NEVER, &fleet.posts).map_err(blame)?;
        let site = provider.check(source, *address.ip())?.or_own_word(subnet, gateway);
        let note = site.prefix_for(*address.ip()).map_err(blame)?.map(|it| site.added_to(PrefixNote::on(it)));
        let differs =
            |other: &&PrefixNote| note.as_ref().is_some_and(|it| it.prefix == other.prefix && it != *other);
        if let Some(other) = fleet.sites.iter().flatten().find(differs) {
            return Err(blame(format!("an earlier post states other facts for {}", other.prefix)));
        }
        fleet.posts.push(post);
        fleet.sites.push(note);
    }
    if fleet.posts.is_empty() {
        return Err(FileError::new(
            path,
            "it has no [[post]]; `evencast post init` writes one for each host",
        ));
    }
    Ok(fleet)
}

/// Writes a fleet file with one post, which is named by its address.
pub fn write_fleet_entry(
    path: &Path,
    (address, key): (SocketAddrV4, PublicKey),
    subnet: Option<Ipv4Net>,
    gateway: Option<Ipv4Addr>,
) -> Result<(), FileError> {
    let mut text = format!("[[post]]\nname = \"{address}\"\naddress = \"{address}\"\nkey = \"{key}\"\n");
    text.extend(subnet.map(|it| format!("subnet = \"{it}\"\n")));
    text.extend(gateway.map(|it| format!("gateway = \"{it}\"\n")));
    file::replace(path, &format!("{text}\n{}\n", questions("post.provider", *address.ip(), subnet, gateway)))
}
