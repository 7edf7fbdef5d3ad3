//! A provider's list of its sites, and the file of signed statements that is made from it.

use std::path::Path;

use evencast_proto::SecretKey;
use evencast_roster::{Listing, Statement, site_faults};
use evencast_types::{Date, PrefixNote, Roster, Rules, WireSwitch};
use serde::{Deserialize, Serialize};
use toml::{Spanned, Table};

use crate::file::{self, FileError, Source, VERSION};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Sites {
    site: Vec<Spanned<Table>>,
}

/// Signs each site that the file lists. One with no date gets `today`.
pub fn sign_sites(path: &Path, secret: &SecretKey, today: Date) -> Result<Vec<Statement>, FileError> {
    let source = Source { path, text: &file::read_text(path)? };
    let (mut spans, mut notes, mut uplinks) = (Vec::new(), Vec::<PrefixNote>::new(), Vec::new());
    for site in source.parse::<Sites>()?.site {
        let (span, mut facts) = (site.span(), site.into_inner());
        let fault = |error: toml::de::Error| source.error(span.clone(), error.message());
        uplinks.push(facts.remove("uplink_us").map(toml::Value::try_into::<u32>).transpose().map_err(fault)?);
        facts.entry("pinned").or_insert(true.into());
        // A table keeps a bare date in a form that only its own reader knows.
        let date = facts.get("checked").and_then(toml::Value::as_datetime).map(ToString::to_string);
        facts.extend(date.map(|date| ("checked".into(), date.into())));
        let mut note = PrefixNote::from(facts.try_into::<Listing>().map_err(fault)?);
        if *note.checked.get_or_insert(today) > today.tomorrow().unwrap_or(today) {
            return Err(source.error(span, "this site is dated on a day that has not come yet"));
        }
        spans.push(span);
        notes.push(note);
    }
    let mut places = std::collections::BTreeMap::new();
    for (note, span) in notes.iter().zip(&spans) {
        if places.insert(note.prefix, span.clone()).is_some() {
            return Err(source.error(span.clone(), format!("{} is listed twice", note.prefix)));
        }
    }
    let roster = Roster::new(String::new(), [0; 32], Rules::default(), Vec::new(), notes.clone());
    let roster = roster.map_err(|cause| FileError::new(path, cause))?.with_wire(WireSwitch::NEWEST);
    if let Some(fault) = site_faults(&roster).first() {
        return Err(source.error(places[&fault.prefix].clone(), &fault.cause));
    }
    Ok(notes.iter().zip(uplinks).map(|(note, uplink)| Statement::new(note.into(), uplink, secret)).collect())
}

pub fn write_statements(path: &Path, statements: &[Statement]) -> Result<(), FileError> {
    #[derive(Serialize)]
    struct Written<'a> {
        version: u32,
        statement: &'a [Statement],
    }
    let text = crate::signed::amendments_text(&Written { version: VERSION, statement: statements });
    let heading = "# A provider's signed facts about its sites. Each [[statement]] holds by itself, and must stay as it is.";
    file::replace(path, &format!("{heading}\n{text}"))
}
