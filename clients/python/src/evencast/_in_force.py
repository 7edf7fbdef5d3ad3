"""A venue file's keys, as the node beside it would have them. `evencast verify` has the same rules."""

import http.client
import json
import os
import tomllib
from contextlib import suppress
from functools import partial
from pathlib import Path

from ._connection import DEFAULT_ENDPOINT, get_page
from ._errors import NoEvidence
from ._roster import Keys, Table, read_file


def read_keys(venue_file: str | os.PathLike[str]) -> Keys:
    """If a node's config lies beside the file, what that node has heard of counts too."""
    keys, config_file = read_file(Path(venue_file)), Path(venue_file).with_name("node.toml")
    if not config_file.exists():
        return keys
    try:
        config = tomllib.loads(config_file.read_text(encoding="utf-8-sig"))
        ask = partial(_status, config_file.parent, config.get("api", {}), keys.venue)
        # A node writes a roster down before it shows its number.
        held = (ask().get("roster_number") or 0) if keys.digests else 0
        is_own = (config_file.parent / config.get("venue_file", "venue.toml")).resolve() == Path(
            venue_file
        ).resolve()
        try:
            keys = _with_kept(keys, config_file.parent / config["data_dir"], is_own)
        except PermissionError:
            # With no signers the file is the roster, unless the node has refused it or has signers after all.
            if keys.digests or any(map(ask().get, ["roster_number", "roster_error"])):
                raise
        if held > keys.number:
            raise ValueError(f"it runs on roster {held}, but its files end at roster {keys.number}")
    except (OSError, AttributeError, LookupError, TypeError, ValueError) as error:
        advice = "use a file from `evencast venue export`, in another directory"
        raise NoEvidence(f"the node of {config_file} may hold newer rosters; {advice}: {error}") from None
    return keys


def _with_kept(keys: Keys, data_dir: Path, is_own: bool) -> Keys:
    """The file that the node itself reads must be one that it would take. Any other may be old on purpose."""
    try:
        kept = read_file(data_dir / "rosters.toml")
    except FileNotFoundError:
        if is_own:
            _check_seats(keys, data_dir / "members")
        return keys
    if kept.digests[:1] != keys.digests[:1]:
        if not is_own:
            return keys
        raise ValueError("it has kept another founding roster than the venue file has")
    if any(ours != theirs for ours, theirs in zip(keys.digests, kept.digests, strict=False)):
        raise NoEvidence(f"the signers have signed other rosters in the venue file than in {data_dir}")
    return max(keys, kept, key=lambda it: (it.number, len(it.spans), sum(bool(s.end) for s in it.spans)))


def _check_seats(keys: Keys, path: Path) -> None:
    """With no signers, a node remembers the members that have left and the keys that have ended."""
    try:
        seats = json.loads(path.read_bytes())
    except (FileNotFoundError, ValueError):
        return
    # Release 0.2.0 kept only the ids.
    if not isinstance(seats, dict) or seats["venue"] != keys.venue:
        return
    ended = {key for holder in seats["holders"].values() if holder for key in holder["ended_keys"]}
    for span in keys.spans:
        held = (seats["holders"].get(str(span.member)) or {}).get("keys", [])
        if not span.end and (span.member in seats["retired"] or (span.key in ended and span.key not in held)):
            raise ValueError(f"it knows that the key {span.key} has ended")


def _status(home: Path, api: Table, venue: str) -> Table:
    """Empty if no node of that venue answers."""
    for endpoint in api.get("listen", [DEFAULT_ENDPOINT]):
        place = f"unix:{home / endpoint.removeprefix('unix:')}" if endpoint.startswith("unix:") else endpoint
        with suppress(OSError, ValueError, http.client.HTTPException):
            credential = (
                (home / api["credential_file"]).read_text().strip() if "credential_file" in api else None
            )
            status = json.loads(get_page("/status", place, credential)[1])
            if status.get("venue") == venue:
                return dict(status)
    return {}
