# Asking for facts without making them up

An unvouched last link earns nothing, so a remote site reads late until the venue file gives its subnet and its link. Nothing
told the keeper whom to ask about, or what to ask. `evencast venue suggest` does.

## It offers no value
The node knows a prefix and a length for most late members, and printing a ready `venue vouch` line was the obvious design. But a
member that holds a 30 ms queue draws the same replies as one behind a 15 ms link. The printed line would turn its lie into a fact,
and it would win all of it. Printing the length "for information" fails the same way, one paste later. So the command prints
neither. Measures only choose whom to ask about, and a test holds that no probed value changes a question. A liar can get itself
asked about, and its provider then gives the true, short link.

The question for a landmark asks for an address "over links that no customer can fill". A landmark is believed in full, so the
member's own gateway would be the wrong answer.

## Lone links
A member that plays routers from several prefixes beats every probe. What it cannot do is put other members behind its forged link.

| Option | |
|---|---|
| Name members whose anchor nobody shares | Needs no probes. But a leaf-spine site has many anchors, and it cannot say how much credit is at stake. |
| Take paths from the node | Senders keep none: they trace only the end of each. |
| Trace backwards until a hop that another path has | Few probes. A liar ends it early by replaying one hop of an honest path. |
| **Trace whole paths, and compare links, as pairs of hops** | Chosen. A replayed hop still follows the liar's own router, so that link is lone. |

The price is one error from each near router for each subnet, and Linux gives one a second. So the trace retries until
three rounds bring nothing new, and gives up, saying so, at `--trace-limit`. On real routers it has been run only on venues of 4 and 8.

It is a pointer, not a defence. An honest site alone in its city is named too, and two colluding subnets behind one forged link are not.

## What following it does
On real routers (`evencast routers run --seed 201-218 --members 8 --facts none,suggested`), the providers answer truly and the venue starts again.

| Facts | Fair venues | Median head start |
|---|---|---|
| None | 10 of 18 | 12.1 ms |
| Suggested | 13 of 18 | 308 us |

So it mends lateness. **It does not stop a member with power over routers**, because it pins the subnets that it asks about and bars nobody.
With `--trick routed-block+own-router` the liar won 15-30 ms in three seeds of four, with the answers and without. On a subnet of its provider's
(`--trick own-router`) it won at most 117 us either way. In the simulator, at 500 nodes and on one seed, `own-router` gained 48.1 ms with `--follow-suggest`
and without, and `all` gained 54.3 ms with it. Against `own-router` the defence is `pinned_only`.

One node's view is not enough. It cannot see that a member is late for other senders only, so a keeper should run it on two or three hosts.
