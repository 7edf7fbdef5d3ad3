# 43.1: Floods keep an open venue unfair for minutes

The author of [one tracker](../one-tracker.md), a model, found it. It is open.

A flooded router answers about one probe in a hundred. A finding needs a reply for each of about eight watchers, and all watchers of a lot share 350 probes a second.
So members behind routers that are flooded from the start are found a few at a time, and are late by their whole distance until then. Their senders say `unknown`.

In simulation, 40 nodes were all fair after 100 s at best, and some forms not by 300 s. By calculation, the largest city of 1,000 nodes needs over 400 s. The old panels were quicker because they sent that router thousands of probes a second.

`an_open_venue_that_starts_under_floods_is_fair_in_three_minutes` is expected to fail.

[The second attempt](../one-tracker.md#floods) made this several times quicker. It is still open.
