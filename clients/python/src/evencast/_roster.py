"""Which keys a venue file has listed, and for which rosters. It checks the signers' signatures.

A digest is BLAKE3, in its key-derivation mode, of compact JSON whose fields come in a fixed order.
"""

import ipaddress
import json
import tomllib
import unicodedata
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

from ._errors import NoEvidence
from ._signature import is_signed

Table = dict[str, Any]
Ending = Literal["rotated", "replaced", "removed"]

_RULES = {
    "max_delay_ms": 175,
    "max_last_link_us": 0,
    "pinned_only": True,
    "max_orders_per_s": 50_000,
    "max_bytes_per_s": 16_000_000,
}
_TAPE = {"receipt_lead_ms": 10, "hold_ms": None, "auction_ms": 0}
# A venue file that names no wire has this one.
_FIRST_WIRE = 4
_FIELDS = {
    "admit": ["id", "name", "key", "address", "gateway"],
    "remove": ["id"],
    "move": ["id", "address", "gateway"],
    "replace_key": ["id", "key"],
    "drop_prefix": ["prefix"],
    "set_rules": list(_RULES),
    "reseed": ["seed"],
    "set_clerks": ["ids"],
    "set_firm": ["ids"],
    "restart_tape": ["next", "parent", "committee"],
    "set_wire": ["wire", "from_block"],
    "set_tape": list(_TAPE),
    "set_lenders": ["ids"],
    "set_share": ["id", "share"],
    "set_provider": ["key", "prefixes"],
}
_OPENING = '# Keep this line and the line "# end of venue file": they show that the file is whole.'
_ENDING = "# end of venue file"


@dataclass(frozen=True)
class KeyEnd:
    """The first roster that no longer lists a key, and why."""

    roster: int
    cause: Ending


@dataclass
class Span:
    member: int
    key: str
    first: int
    end: KeyEnd | None = None


@dataclass
class Keys:
    venue: str
    number: int
    spans: list[Span]
    digests: list[bytes]
    """Of each roster, the founding first. A venue with no signers has none."""
    is_signed_founding: bool = False

    def apply(self, number: int, change: Table) -> None:
        match change:
            case {"do": "admit", "id": member, "key": key}:
                self.spans.append(Span(member, key.lower(), number))
            case {"do": "remove", "id": member}:
                self._end(member, KeyEnd(number, "removed"))
            case {"do": "replace_key", "id": member, "key": key}:
                self._end(member, KeyEnd(number, "replaced"))
                self.spans.append(Span(member, key.lower(), number))
            case {"do": "rotate", "rotation": {"member": member, "to": key, "by_old": _}}:
                # Under release 0.2.0 a member used its new key at once, and no roster says since when.
                since = number if self.is_signed_founding else self.valid(member)[0].first
                self.spans.append(Span(member, key.lower(), since))
            case {"do": "rotate", "rotation": {"member": member}}:
                self.valid(member)[0].end = KeyEnd(number, "rotated")

    def valid(self, member: int) -> list[Span]:
        return [it for it in self.spans if it.member == member and it.end is None]

    def _end(self, member: int, end: KeyEnd) -> None:
        for span in self.valid(member):
            span.end = end


def read_file(venue_file: Path) -> Keys:
    try:
        text = venue_file.read_text(encoding="utf-8-sig")
        lines = {line.strip() for line in text.splitlines()}
        if _OPENING in lines and _ENDING not in lines:
            raise ValueError("it is cut short")
        return _replay(tomllib.loads(text))
    except (AttributeError, LookupError, TypeError, ValueError) as error:
        cause = error if isinstance(error, ValueError) else "`evencast validate --venue` names the fault"
        raise NoEvidence(f"{venue_file} is not a valid venue file: {cause}") from None


def _replay(venue: Table) -> Keys:
    keys = Keys(unicodedata.normalize("NFC", venue["name"]), 0, [], [])
    for member in venue.get("member", []):
        former = _hex(member.get("former_keys", []))
        keys.spans += [Span(member["id"], key, 0, KeyEnd(0, "rotated")) for key in former]
        keys.spans += [Span(member["id"], key, 0) for key in _hex(member["keys"])]
    if "signers" not in venue:
        if "amendment" in venue or "rotation" in venue:
            raise ValueError("it has amendments or rotations, but no signers")
        return keys

    signers, is_signed_founding = _signers(venue["signers"]), venue["signers"].get("signed_founding", False)
    previous = founding = _founding_digest(venue, keys.venue, is_signed_founding)
    keys.digests.append(founding)
    keys.is_signed_founding = is_signed_founding
    for number, amendment in enumerate(venue.get("amendment", []), 1):
        changes = [_change(it) for it in amendment.get("change", [])]
        previous = _digest("evencast roster amendment 1", [number, previous.hex(), changes])
        endorsed = {it["key"].lower(): bytes.fromhex(it["signature"]) for it in amendment.get("signed", [])}
        signed = {key for key, signature in endorsed.items() if is_signed(key, signature, previous)}
        named = next((it["signers"] for it in reversed(changes) if it["do"] == "set_signers"), signers)
        new = set(named["keys"]) - set(signers["keys"] if number > 1 else [])
        if len(signed & set(signers["keys"])) < signers["threshold"] or (is_signed_founding and new - signed):
            raise ValueError(f"roster {number} lacks signatures, or it or an earlier one has been changed")
        signers, keys.number = named, number
        keys.digests.append(previous)
        for change in changes:
            keys.apply(number, change)
    if is_signed_founding and keys.number == 0:
        raise ValueError("its founding is a draft that is yet to be signed")
    for rotation in map(_rotation, venue.get("rotation", [])):
        if is_signed_founding or not _may_follow(keys, founding, rotation):
            raise ValueError(f"the rotation of member {rotation['member']} does not hold")
        keys.apply(keys.number + 1, {"do": "rotate", "rotation": rotation})
    return keys


def _may_follow(keys: Keys, founding: bytes, rotation: Table) -> bool:
    """For a change of key that a member made by itself, under release 0.2.0."""
    member, old, new, finishes = (
        rotation["member"],
        rotation["from"],
        rotation["to"],
        "by_old" not in rotation,
    )
    digest = _digest("evencast key rotation 1", [founding.hex(), member, old, new, finishes])
    signatures = [(new, rotation["by_new"])] + ([] if finishes else [(old, rotation["by_old"])])
    starts_right = [it.key for it in keys.valid(member)] == ([old, new] if finishes else [old])
    return starts_right and all(is_signed(key, bytes.fromhex(it), digest) for key, it in signatures)


def _founding_digest(venue: Table, name: str, is_signed_founding: bool) -> bytes:
    def seat(it: Table) -> list[Any]:
        keys = [_hex(it["keys"]), _hex(it.get("former_keys", []))]
        return [it["id"], unicodedata.normalize("NFC", it["name"]), *keys, it["address"], it.get("gateway")]

    seats = sorted(map(seat, venue.get("member", [])))
    prefixes = sorted(venue.get("prefix", []), key=lambda it: ipaddress.IPv4Network(it["prefix"]))
    facts = [
        {"do": "set_rules", **_RULES, **venue.get("rules", {})},
        {"do": "reseed", "seed": venue["seed"].lower()},
    ]
    facts += [{"do": "set_prefix", **_listing(_in_usual_form(it))} for it in prefixes]
    if clerks := venue.get("tape", {}).get("clerks"):
        facts.append({"do": "set_clerks", "ids": [seat[0] for seat in seats if seat[0] in clerks]})
    tape = {term: venue.get("tape", {}).get(term, default) for term, default in _TAPE.items()}
    if tape != _TAPE:
        facts.append({"do": "set_tape", **tape})
    if lenders := [seat[0] for seat in seats if seat[0] in venue.get("lenders", [])]:
        facts.append({"do": "set_lenders", "ids": lenders})
    switch = {"wire": venue.get("wire", _FIRST_WIRE), "wire_from_block": 0} | venue.get("tape", {})
    wire = switch["wire"], switch["wire_from_block"]
    if wire != (_FIRST_WIRE, 0):
        facts.append({"do": "set_wire", **dict(zip(_FIELDS["set_wire"], wire, strict=True))})
    value = [name, _signers(venue["signers"]), seats, facts, sorted(set(venue.get("retired_ids", [])))]
    departures = [
        [it["id"], it["last_id"], it["key"].lower() if "key" in it else None]
        for it in venue.get("departures", [])
    ]
    purpose = f"evencast founding roster {2 if is_signed_founding else 1}"
    return _digest(purpose, [value, departures] if departures else value)


def _in_usual_form(prefix: Table) -> Table:
    """Without a gateway, the first anchors count as `landmarks` for as long as they have no length."""
    anchors, landmarks = (
        [{"address": it} for it in prefix.get("landmarks", [])] + prefix.get("anchors", []),
        [],
    )
    while anchors and "gateway" not in prefix and not anchors[0].get("length_us"):
        landmarks.append(anchors.pop(0)["address"])
    return {**prefix, "landmarks": landmarks, "anchors": anchors}


def _change(change: Table) -> Table:
    match kind := change["do"]:
        case "rotate":
            return {"do": kind, "rotation": _rotation(change["rotation"])}
        case "set_signers":
            return {"do": kind, "signers": _signers(change["signers"])}
        case "set_prefix":
            return {"do": kind, **_listing(change)}
        case "admit":
            change = {**change, "name": unicodedata.normalize("NFC", change["name"])}
        case "restart_tape" if "committee" not in change:
            return {"do": kind, "next": change.get("next"), "parent": change.get("parent")}
    return {"do": kind} | {field: change.get(field) for field in _FIELDS[kind]}


def _listing(it: Table) -> Table:
    always = {
        "prefix": it["prefix"],
        "pinned": it.get("pinned", False),
        "last_link_us": it.get("last_link_us"),
        "landmarks": it.get("landmarks", []),
    }
    anchors = [{"address": a["address"], "length_us": a.get("length_us", 0)} for a in it.get("anchors", [])]
    stated = {
        "gateway": it.get("gateway"),
        "anchors": anchors,
        "last_router": it.get("last_router"),
        "checked": str(it.get("checked", "")),
    }
    measured = {"slow_hop_us": it["slow_hop_us"]} if it.get("slow_hop_us") is not None else {}
    return always | {field: value for field, value in stated.items() if value} | measured


def _rotation(it: Table) -> Table:
    signed = {field: it[field].lower() for field in ["from", "to", "by_old", "by_new"] if field in it}
    return {"member": it["member"], **signed}


def _signers(it: Table) -> Table:
    return {"threshold": it["threshold"], "keys": _hex(it["keys"])}


def _hex(values: list[str]) -> list[str]:
    return [it.lower() for it in values]


def _digest(purpose: str, value: object) -> bytes:
    from blake3 import blake3

    text = json.dumps(value, ensure_ascii=False, separators=(",", ":"))
    return blake3(text.encode(), derive_key_context=purpose).digest()
