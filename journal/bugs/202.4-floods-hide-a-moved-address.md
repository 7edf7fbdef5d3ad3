# 202.4: Floods hide a moved address for 200 s among every form

**Found by** CI at 6a187f81, in `a_listed_venue_is_fair_under_every_form_at_once`, a simulated listed venue of 874. All figures are simulated.

**How it showed.** After 200 s, one colluder still gained 85 ms on average, and 144 ms on one publisher's orders. The test had passed until 06d24620 moved every probe a little.

## The wrong guesses
The report blamed `victims-address`, the only colluder whose credit was too high at the end. But its copies go to its victim, and it reads none of them, so [the measure was wrong](206.5-a-victims-address-passes-for-a-false-credit.md). My own first guess was `floats-to-and-fro`, since it is away for two thirds of the run. That was convicted after 100 s.

## The cause
A log of every finding showed `floating-address` convicted after 202 s, while the run drained. Other colluders flooded nearly the whole route to its listed subnet.

- Its host kept silent for probes that reached it, so both routes were silent at the last two hops. For most watchers, only one router of its true route answered, at a depth of five to eight.
- A prompted audit in a large venue tries every third hop, and so met that router in one climb of three. Each silent hop cost the watcher over 5 s. It took 105 s from the first accuser to the sixteenth.
- Nothing made it a suspect for the first 95 s. It answered far too soon for its site, but only a late answer counted as odd. And watchers echoed a member only when they audited its last router. No such audit of it ended for two minutes, most likely because suspects went first.

## The fix
All its parts apply only to venues of 200 or more. Smaller ones try every hop already.

| Build, on the test's seed | First honest accuser | Convicted after |
|---|---|---|
| 6a187f81 | 95 s | 202 s |
| After an audit that met only silence, the next is at the very next hop, and it is paid for as one probe | 115 s | 168 s |
| A member that answers sooner than its site can is a suspect | 105 s | Stopped at 115 s |
| A member is also echoed with each audit of the hop before | 85 s | Stopped at 130 s |
| Such a suspect's climb is not called off when another audit ends. Kept | 75 s | 160 s |

So the first part gives nearly all of the gain. The others work on the test bench, but in this run no watcher climbed before the first accusation, and I did not find out why.

**Cost.** Routers that answer nothing can get three times as many audits of higher hops. That is at most 1,440 probes a second from the whole venue, spread over all such routers, at any size.

**What is left.** The test has 40 s to spare on its seed, and no other seed was run. A moved address still pays until it is found, which is [5.7](5.7-other-lies.md).

**Tests.** `a_watcher_that_hears_of_a_move_soon_finds_the_one_hop_that_floods_leave` fails without the first part, and `a_watcher_needs_no_word_of_a_member_that_answers_sooner_than_its_site_can` without the second. Each takes under a second. No test holds the other two. 06d24620 is back.
