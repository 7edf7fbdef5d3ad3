//! The table `[tape]` of a venue file.

use std::time::Duration;

use evencast_types::{MAX_CLERKS, NodeId, Roster, TapeRules, WireSwitch};
use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::file::{FileError, Source};
use crate::written::unplaced;

#[derive(Default, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WrittenTape {
    clerks: Option<Spanned<Vec<NodeId>>>,
    receipt_lead_ms: Option<Spanned<u32>>,
    hold_ms: Option<Spanned<u32>>,
    auction_ms: Option<Spanned<u32>>,
    wire: Option<Spanned<u8>>,
    wire_from_block: Option<Spanned<u64>>,
}

impl WrittenTape {
    /// None if all is as by default, so that the file of an earlier release keeps its fingerprint.
    pub fn of(roster: &Roster) -> Option<Self> {
        let clerks = roster.names_clerks().then(|| unplaced(roster.clerks().to_vec()));
        let (rules, ms) = (roster.tape(), |time: Duration| unplaced(time.as_millis() as u32));
        let lead = Some(rules.receipt_lead).filter(|&it| it != TapeRules::default().receipt_lead);
        let auction_ms = Some(rules.auction).filter(|it| !it.is_zero()).map(ms);
        let switch = Some(roster.wire()).filter(|it| it.block() > 0);
        let wire = switch.map(|it| unplaced(it.wire()));
        let wire_from_block = switch.map(WireSwitch::block).map(unplaced);
        Some(Self {
            clerks,
            receipt_lead_ms: lead.map(ms),
            hold_ms: rules.hold.map(ms),
            auction_ms,
            wire,
            wire_from_block,
        })
        .filter(|it| *it != Self::default())
    }

    /// A wire that waits for no block is written outside this table, so that a new venue's file has no such table.
    pub fn wire_from_the_start(roster: &Roster) -> Option<Spanned<u8>> {
        let switch = roster.wire();
        (switch.block() == 0 && switch != WireSwitch::default()).then(|| unplaced(switch.wire()))
    }

    pub fn or_wire(self, wire: Option<Spanned<u8>>) -> Self {
        Self { wire: self.wire.or(wire), ..self }
    }

    /// A clerk whose id is retired is one no more.
    pub fn added_to(self, mut roster: Roster, source: Source) -> Result<Roster, FileError> {
        if let Some(clerks) = self.clerks {
            let ids = clerks.get_ref();
            let is_known = |id: &NodeId| roster.member(*id).is_some() || roster.retired_ids().contains(id);
            if let Some(id) = ids.iter().find(|id| !is_known(id)) {
                return Err(source.error(clerks.span(), format!("the clerk {id} is no member")));
            }
            roster = roster.with_clerks(&ids[..ids.len().min(MAX_CLERKS)]);
            let present = ids.iter().filter(|&&id| roster.member(id).is_some()).count();
            if present == 0 || present != roster.clerks().len() {
                let cause = format!("a venue has 1 to {MAX_CLERKS} clerks, each named once");
                return Err(source.error(clerks.span(), cause));
            }
        }
        if let Some(span) =
            self.wire.as_ref().map(Spanned::span).or(self.wire_from_block.as_ref().map(Spanned::span))
        {
            let wire = self.wire.map_or(WireSwitch::default().wire(), Spanned::into_inner);
            let switch = WireSwitch::new(wire, self.wire_from_block.map_or(0, Spanned::into_inner));
            roster = roster.with_wire(switch.map_err(|cause| source.error(span, cause))?);
        }
        let (default, ms) = (TapeRules::default(), |ms: u32| Duration::from_millis(ms.into()));
        let lead =
            source.within(&self.receipt_lead_ms, "receipt_lead_ms", 1..=TapeRules::LONGEST_MS)?.map(ms);
        let hold = source.within(&self.hold_ms, "hold_ms", 0..=TapeRules::LONGEST_MS)?.map(ms);
        let auction =
            source.within(&self.auction_ms, "auction_ms", 0..=TapeRules::LONGEST_AUCTION_MS)?.map(ms);
        Ok(roster.with_tape(TapeRules {
            receipt_lead: lead.unwrap_or(default.receipt_lead),
            hold,
            auction: auction.unwrap_or(default.auction),
        }))
    }
}
