# 9.12: `venue list` leaves out a site's slow hop

The tester of the operator's tools, a model, found it. Its grade is Promise.

## The promise

docs/rosters.md says that `venue list` shows every fact, and lists the slow hop among the facts that senders believe.

## How it shows

A site with `--slow-hop-us 31337` is listed exactly as one with none, so nobody who audits the roster with this command sees that fact.

## The cause

`prefixes` in src/commands/operate/list.rs has no column for `slow_hop`.

## The fix

The table has a column for it.

The test is `every_fact_about_a_site_is_listed_and_a_newcomer_takes_none_away` in `tests/operate/proposals.rs`.
