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
        return keys
    if not kept.digests:
        if is_own and _first_keys(kept) != _first_keys(keys):
            raise ValueError("it has run with other members or keys than the venue file begins with")
        return keys
    if kept.digests[:1] != keys.digests[:1]:
        if not is_own:
            return keys
        raise ValueError("it has kept another founding roster than the venue file has")
    if any(ours != theirs for ours, theirs in zip(keys.digests, kept.digests, strict=False)):
        raise NoEvidence(f"the signers have signed other rosters in the venue file than in {data_dir}")
    return max(keys, kept, key=lambda it: (it.number, len(it.spans), sum(bool(s.end) for s in it.spans)))


def _first_keys(keys: Keys) -> set[tuple[int, str]]:
    return {(it.member, it.key) for it in keys.spans if it.first == 0 and (not it.end or it.end.roster > 0)}


def _status(home: Path, api: Table, venue: str) -> Table:
    """Empty if no node of that venue answers."""
    for endpoint in api.get("listen", [DEFAULT_ENDPOINT]):
        place = f"unix:{home / endpoint.removeprefix('unix:')}" if endpoint.startswith("unix:") else endpoint
        with suppress(OSError, ValueError, http.client.HTTPException):
            credential = (
                (home / api["credential_file"]).read_text("utf-8-sig").strip()
                if "credential_file" in api
                else None
            )
            status = json.loads(get_page("/status", place, credential)[1])
            if status.get("venue") == venue:
                return dict(status)
    return {}
