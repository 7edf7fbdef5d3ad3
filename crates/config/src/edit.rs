//! Changes to a venue file that keep its comments and layout.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};

use evencast_roster::{Founding, Signers};
use evencast_types::{Anchor, Member, NodeId, PrefixNote, PublicKey, Roster, Rules, WireSwitch};
use ipnet::Ipv4Net;
use toml_edit::{Array, ArrayOfTables, DocumentMut, InlineTable, Item, Table, Value};
use unicode_normalization::UnicodeNormalization;

use crate::file::{self, FileError, Source};
use crate::lock::{DirectoryLock, lock_directory_of};
use crate::site::Site;
use crate::venue::{marked_whole, parse_file};
use crate::written::{WrittenMember, WrittenSigners, venue_text};

/// One change to a venue file. Nothing is written unless the result is a valid file.
pub struct VenueEdit {
    path: PathBuf,
    document: DocumentMut,
    roster: Roster,
    /// How the venue began, or would.
    founding: Founding,
    /// Two edits at once would each drop the other's change.
    _lock: DirectoryLock,
}

impl VenueEdit {
    /// Writes a venue file with a fresh seed, the newest wire, the default rules and no members.
    pub fn create(path: &Path, name: &str) -> Result<(), FileError> {
        if path.exists() {
            return Err(FileError::new(path, "the file exists already"));
        }
        let roster = Roster::new(name.to_owned(), rand::random(), Rules::default(), Vec::new(), Vec::new());
        let roster = roster.expect("an empty roster with the default rules is valid");
        save(path, &venue_text(&roster.with_wire(WireSwitch::NEWEST)))
    }

    pub fn open(path: &Path) -> Result<Self, FileError> {
        let (edit, is_founded) = Self::open_any(path)?;
        let cause = "this venue names signers, so a change must be proposed";
        if is_founded { Err(FileError::new(path, cause)) } else { Ok(edit) }
    }

    /// For a file that [`write_draft`](crate::write_draft) wrote.
    pub fn open_draft(path: &Path) -> Result<Self, FileError> {
        Self::open_any(path).map(|(edit, _)| edit)
    }

    fn open_any(path: &Path) -> Result<(Self, bool), FileError> {
        let _lock = lock_directory_of(path)?;
        let text = file::read_text(path)?;
        let venue = parse_file(Source { path, text: &text })?;
        let mut document: DocumentMut = text.parse().map_err(|error| FileError::new(path, error))?;
        // `member = [{ .. }]` means the same as `[[member]]`, and only the second is edited.
        for key in ["member", "prefix"] {
            if let Some(tables) = document.get_mut(key).filter(|tables| tables.is_array()) {
                *tables = std::mem::take(tables).into_array_of_tables().unwrap_or_default().into();
            }
        }
        let is_founded = venue.chain.is_some() && !venue.is_draft();
        let founding = venue.chain.map_or(Founding::Signed, |it| it.founding().founding());
        Ok((Self { path: path.to_owned(), document, roster: venue.roster, founding, _lock }, is_founded))
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The member with this name or, failing that, this id.
    pub fn find(&self, name_or_id: &str) -> Result<Member, FileError> {
        let by_id = || self.roster.member(NodeId(name_or_id.parse().ok()?));
        let member =
            self.roster.members().find(|member| name_or_id.nfc().eq(member.name.chars())).or_else(by_id);
        let missing = || FileError::new(&self.path, format!("no member has the name or id {name_or_id:?}"));
        member.cloned().ok_or_else(missing)
    }

    /// Returns the new member's id: one above any that the venue has used.
    pub fn add(
        mut self,
        name: &str,
        key: PublicKey,
        address: SocketAddrV4,
        gateway: Option<Ipv4Addr>,
        site: Site,
    ) -> Result<NodeId, FileError> {
        let retired = self.document.get("retired_ids").and_then(Item::as_array).into_iter().flatten();
        let used =
            retired.filter_map(Value::as_integer).chain(self.roster.ids().iter().map(|id| id.0.into()));
        let id = u16::try_from(used.max().unwrap_or(0) + 1)
            .map(NodeId)
            .map_err(|_| FileError::new(&self.path, "the venue has used every id"))?;
        let member = Member { id, name: name.to_owned(), keys: vec![key], address, gateway };
        self.members().push(table_of(&WrittenMember::from(&member)));
        self.set_site(address, &site)?;
        self.save().map(|()| id)
    }

    pub fn move_to(mut self, id: NodeId, address: SocketAddrV4, site: &Site) -> Result<(), FileError> {
        let is_same_host = self.roster.member(id).is_some_and(|it| it.address.ip() == address.ip());
        for table in self.members().iter_mut().filter(|table| has_id(table, id)) {
            set(&mut table["address"], address.to_string().into());
            if !is_same_host {
                table.remove("gateway");
            }
        }
        self.set_site(address, site)?;
        self.save()
    }

    /// Takes the member out and retires its id.
    pub fn remove(mut self, id: NodeId) -> Result<(), FileError> {
        self.members().retain(|table| !has_id(table, id));
        let retired = self.document.entry("retired_ids").or_insert(Array::new().into());
        retired.as_array_mut().expect("the file was valid").push(i64::from(id.0));
        self.note_ended_keys(id, None);
        self.save()
    }

    pub fn set_key(mut self, id: NodeId, key: PublicKey) -> Result<(), FileError> {
        for table in self.members().iter_mut().filter(|table| has_id(table, id)) {
            set(&mut table["keys"], [key.to_string()].into_iter().collect());
        }
        self.note_ended_keys(id, Some(key));
        self.save()
    }

    /// So that no signed roster brings them back.
    fn note_ended_keys(&mut self, id: NodeId, kept: Option<PublicKey>) {
        let keys = self.roster.member(id).into_iter().flat_map(|it| &it.keys);
        for key in keys.filter(|&&it| Some(it) != kept) {
            let id = Value::from(i64::from(id.0));
            let departure = InlineTable::from_iter([
                ("id", id.clone()),
                ("last_id", id),
                ("key", key.to_string().into()),
            ]);
            match self.document.entry("departures").or_insert(Array::new().into()) {
                Item::ArrayOfTables(tables) => tables.push(departure.into_table()),
                list => list.as_array_mut().expect("the file was valid").push(departure),
            }
        }
    }

    pub fn set_clerks(mut self, ids: &[NodeId]) -> Result<(), FileError> {
        let tape = self.document.entry("tape").or_insert(Table::new().into());
        set(&mut tape["clerks"], ids.iter().map(|id| i64::from(id.0)).collect());
        self.save()
    }

    pub fn set_lenders(mut self, ids: &[NodeId]) -> Result<(), FileError> {
        set(&mut self.document["lenders"], ids.iter().map(|id| i64::from(id.0)).collect());
        self.save()
    }

    /// What the file says of exactly this prefix.
    pub fn note(&self, prefix: Ipv4Net) -> Option<&PrefixNote> {
        self.roster.prefixes().iter().find(|note| note.prefix == prefix)
    }

    /// Makes `note` all that the file says of its prefix.
    pub fn list(mut self, note: &PrefixNote) -> Result<(), FileError> {
        self.set_note(note);
        self.save()
    }

    pub fn unlist(mut self, prefix: Ipv4Net) -> Result<(), FileError> {
        self.tables("prefix").retain(|table| !has_prefix(table, prefix));
        self.save()
    }

    /// Draws a fresh seed, and so new panels and assessors.
    pub fn reseed(mut self) -> Result<(), FileError> {
        set(&mut self.document["seed"], hex::encode(rand::random::<[u8; 32]>()).into());
        self.save()
    }

    /// With `pinned_only`, it sets that rule too.
    pub fn set_signers(mut self, signers: &Signers, pinned_only: Option<bool>) -> Result<(), FileError> {
        name_signers(&mut self.document, &WrittenSigners::new(signers, self.founding), pinned_only);
        self.save()
    }

    fn set_site(&mut self, address: SocketAddrV4, site: &Site) -> Result<(), FileError> {
        if let Some(prefix) =
            site.prefix_for(*address.ip()).map_err(|cause| FileError::new(&self.path, cause))?
        {
            self.set_note(&site.added_to(self.note(prefix).cloned().unwrap_or(PrefixNote::on(prefix))));
        }
        Ok(())
    }

    fn set_note(&mut self, note: &PrefixNote) {
        let has_same_anchors = self.note(note.prefix).is_some_and(|old| old.anchors == note.anchors);
        let tables = self.tables("prefix");
        let place = tables.iter().position(|table| has_prefix(table, note.prefix)).unwrap_or(tables.len());
        if place == tables.len() {
            tables.push(Table::new());
        }
        let table = tables.get_mut(place).expect("it was found or added");
        let mut put = |key, value: Option<Value>| match value {
            Some(value) => set(&mut table[key], value),
            None => drop(table.remove(key)),
        };
        let text = |value: &dyn ToString| Value::from(value.to_string());
        put("prefix", Some(text(&note.prefix)));
        put("pinned", Some(note.pinned.into()));
        put("gateway", note.gateway.map(|it| text(&it)));
        put("last_link_us", note.last_link.map(|it| (it.as_micros() as i64).into()));
        put("slow_hop_us", note.slow_hop.map(|it| (it.as_micros() as i64).into()));
        if !has_same_anchors {
            put("landmarks", None);
            put(
                "anchors",
                (!note.anchors.is_empty()).then(|| note.anchors.iter().map(anchor_table).collect()),
            );
        }
        put("last_router", note.last_router.map(|it| text(&it)));
        put("inlets", (!note.inlets.is_empty()).then(|| note.inlets.iter().map(|it| text(it)).collect()));
        put("checked", note.checked.map(|it| text(&it)));
    }

    fn members(&mut self) -> &mut ArrayOfTables {
        self.tables("member")
    }

    fn tables(&mut self, key: &str) -> &mut ArrayOfTables {
        let tables = self.document.entry(key).or_insert(ArrayOfTables::new().into());
        tables.as_array_of_tables_mut().expect("`open` made it so")
    }

    fn save(self) -> Result<(), FileError> {
        save(&self.path, &self.document.to_string())
    }
}

pub(crate) fn name_signers(document: &mut DocumentMut, signers: &WrittenSigners, pinned_only: Option<bool>) {
    document["signers"] = table_of(signers).into();
    if let Some(pinned_only) = pinned_only {
        set(&mut document.entry("rules").or_insert(Table::new().into())["pinned_only"], pinned_only.into());
    }
}

fn table_of(written: &impl serde::Serialize) -> Table {
    let text = toml::to_string(written).expect("every field is a TOML value");
    let mut table = Table::new();
    table.extend(text.parse::<DocumentMut>().expect("it was just written").into_table());
    table
}

fn anchor_table(anchor: &Anchor) -> InlineTable {
    let length_us = Value::from(anchor.length.as_micros() as i64);
    [("address", anchor.address.to_string().into()), ("length_us", length_us)].into_iter().collect()
}

fn has_prefix(note: &Table, prefix: Ipv4Net) -> bool {
    note.get("prefix").and_then(|it| it.as_str()?.parse().ok()) == Some(prefix)
}

fn has_id(member: &Table, id: NodeId) -> bool {
    member.get("id").and_then(Item::as_integer) == Some(id.0.into())
}

/// Keeps the comment that follows the old value.
fn set(item: &mut Item, mut value: Value) {
    if let Some(old) = item.as_value() {
        *value.decor_mut() = old.decor().clone();
    }
    *item = value.into();
}

fn save(path: &Path, text: &str) -> Result<(), FileError> {
    let text = &marked_whole(text);
    parse_file(Source { path, text })
        .map_err(|error| FileError::new(&error.path, format!("left unchanged: {}", error.cause)))?;
    file::replace(path, text)
}
