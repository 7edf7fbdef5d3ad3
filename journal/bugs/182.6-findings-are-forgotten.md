# 182.6: A hidden move pays again after a restart or a change of roster

**Found by** a tester, a model, on real daemons and Linux routers at 8faa7a69.

**How it showed.** A route that had shortened for a few senders paid 50 ms again for about a second after its length was changed by a microsecond, or the publisher was restarted. It paid for 6 s after the other watchers were restarted. A changed length also dropped the finding that an address was astray, for about 50 s.

| Cause | Fix |
|---|---|
| A place whose facts had changed was made afresh, and a node saved no findings | Delays, own shortfalls and addresses that are astray are kept and saved, in `watch/kept.rs` |
| A watcher that had yet to measure said nothing, which counted against a finding | It repeats the finding that stands until it has looked for itself |
| A delay ended as soon as too few watchers were heard | It ends only when most say that there is none |
| In a small venue, a new delay capped nothing until the sender had checked its own route | The first round trip to the gateway is believed meanwhile |
| Words about a site went by its first member, and left with it. This one was found by reading | They pass to the next member |

The file `estimates` is as before while there are no findings. Release 0.5.0 drops one that has some, and surveys afresh. A crash loses what was found in its last 20 s, unless other watchers are up.

**Tests.** `a_delay_outlives_a_change_of_the_sites_length`, `a_delay_outlives_a_restart_and_is_told_again_at_once`, `an_address_stays_astray_until_new_watchers_have_had_time_to_audit_it` and `a_finding_outlives_the_member_that_it_was_told_of`.
