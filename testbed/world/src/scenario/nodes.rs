//! Naming nodes in an event.

use std::collections::BTreeSet;

use anyhow::{Context, anyhow, bail};
use evencast_types::NodeId;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use toml::Value;

use super::verb::Share;
use crate::venue::Venue;

/// One term, or a list of terms that add up.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Value")]
pub(super) struct Nodes(Vec<Term>);

#[derive(Clone, Debug)]
enum Term {
    /// A share of the members, drawn at random. Those named before it count towards it.
    Share(f64),
    /// A node's name or id, a city, or a word such as `busiest`.
    Name(String),
}

impl TryFrom<Value> for Nodes {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let term = |value: Value| match value {
            Value::String(ref text) if text.ends_with('%') => {
                Share::try_from(value).map(|s| Term::Share(s.0))
            }
            Value::String(name) => Ok(Term::Name(name)),
            Value::Integer(id) => Ok(Term::Name(id.to_string())),
            other => {
                Err(format!("{other} names no nodes; give an id, a name, a city, or a share like \"10%\""))
            }
        };
        match value {
            Value::Array(terms) if terms.is_empty() => Err("the list is empty".into()),
            Value::Array(terms) => terms.into_iter().map(term).collect::<Result<_, _>>().map(Self),
            value => Ok(Self(vec![term(value)?])),
        }
    }
}

impl Nodes {
    /// The nodes named, among those `fit` for the event. The venue has `members` now.
    pub fn choose(
        &self,
        venue: &Venue,
        fit: &[NodeId],
        members: usize,
        rng: &mut impl Rng,
    ) -> anyhow::Result<Vec<NodeId>> {
        let mut chosen = BTreeSet::new();
        for term in &self.0 {
            let unchosen: Vec<_> = fit.iter().copied().filter(|node| !chosen.contains(node)).collect();
            match term {
                Term::Share(share) => {
                    let count = (share * members as f64).round().max(share.ceil()) as usize;
                    chosen.extend(unchosen.choose_multiple(rng, count.saturating_sub(chosen.len())));
                }
                Term::Name(name) => {
                    if let Some(node) = named(venue, name) {
                        fit.contains(&node).then_some(()).with_context(|| {
                            format!("node {name} is in no state for this by then: see what earlier events did to it")
                        })?;
                        chosen.insert(node);
                    } else {
                        chosen.extend(group(venue, name, unchosen, rng)?);
                    }
                }
            }
        }
        Ok(chosen.into_iter().collect())
    }
}

fn named(venue: &Venue, name: &str) -> Option<NodeId> {
    let by_id = || name.parse().ok().filter(|&id| id < venue.names.len());
    let index = venue.names.iter().position(|other| other == name).or_else(by_id);
    index.map(|index| NodeId(index as u16)).or_else(|| (name == "busiest").then(|| venue.busiest()))
}

fn group(
    venue: &Venue,
    name: &str,
    mut nodes: Vec<NodeId>,
    rng: &mut impl Rng,
) -> anyhow::Result<Vec<NodeId>> {
    let colludes = |node: &NodeId| venue.colludes[node.index()];
    match name {
        "all" => {}
        "colluders" => nodes.retain(colludes),
        "honest" => nodes.retain(|node| !colludes(node)),
        "any" => {
            nodes.retain(|node| !colludes(node));
            nodes = nodes.choose(rng).copied().into_iter().collect();
        }
        _ => {
            let city = venue.network.map().find(name).ok_or_else(|| {
                anyhow!("{name:?} is not a node, a city, or one of all, any, busiest, colluders and honest")
            })?;
            if !venue.cities().contains(&city) {
                bail!("no node is in {name}");
            }
            nodes.retain(|&node| venue.network.city_of(node.into()) == city);
        }
    }
    Ok(nodes)
}
