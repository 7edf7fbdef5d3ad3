# 2.17 Members or a stranger can overload a node, or stall an opening (open)

**Found by** the project's own hostile benchmark, and by a model that reviewed rosters and borrowing. It is partly open.

## Mended

| How it showed | Test |
|---|---|
| A stranger's made-up keys cleared the tables for checking members' signatures | `made_up_keys_push_out_no_members_table` |
| Colluders who sent more shares kept a steady borrower out | `no_crowd_keeps_out_a_borrower_that_keeps_to_its_sure_places_or_swells_the_ticks_without_end` |
| A member's empty bodies made a peer late | `no_flood_of_bodies_or_shares_from_one_member_makes_a_peer_late` |
| A request for rosters cost far more than it was charged | `a_want_draws_one_window_of_pieces_at_most` |
| A fetch of a quiet publisher's old batch was charged as if it were in memory. In the pure core 30 colluders got all of the 24,000 searches a second that they asked for, and now get under 6,500 | `searches_of_the_disk_for_a_quiet_publishers_batches_keep_to_the_total` |
| Four colluders could spend the reserve for catching up at a node that was already behind. It now serves at the quick pace only while its own datagrams do not wait. In the pure core they get 19 MB in a second from such a node, against 49 MB from an idle one. An honest peer catches up more slowly from it too | `four_colluders_get_no_more_history_than_thirty_from_a_node_that_is_behind` |
| Members that published without regard for others delayed everyone's orders | `colluders_that_cry_overload_and_stuff_make_no_honest_publisher_refuse` |
| Hundreds of members that each sent a few hundred small datagrams a second put the busiest node 100 ms behind. Each now has [a share of a backlog](../shares-of-a-backlog.md) | `many_members_that_each_send_too_much_put_no_node_behind` |

## Open

A fix was tried only for the stalled opening, the reserve and the volley.

- Four colluders can spend the reserve for catching up, and take a third of a core thread that has it to spare, for 15 s in every 200. No source can stop that and keep the promise on [catching up](2.18-slow-catch-up.md).
  Four members that drop all that they get for 30 s, and then fetch it, send the very datagrams that four honest ones send after an absence, and those must be served at that pace. Without the reserve, `check absence` [took 13.5 s](../admission.md). A reserve for each peer would let many colluders take that third in turn for ever, and refusing repeats would stop none that walk a long log.
  `four_colluders_get_no_more_history_than_thirty` in `crates/proto/tests/venue/admission.rs` shows it, and is expected to fail. The rest have no such test.
- A volley of datagrams overflows a node's socket, and timed copies are lost. Only a filter before the socket could stop that, and none was built. It could go only by a datagram's address and clear header, so it would not stop a member, or a stranger who forges a member's address.
  The other remedy is a buffer that holds the volley, and that was tried with `bench node --role ordinary --hostile volley`, for 8 s on six cores of a busy machine. With 1 MiB, 125,862 of 199,950 orders were missing, as the benchmark's peers serve no repair.
  With the present 4 MiB none was in three runs, but hand-over took 81 to 116 ms at p99, against 24 ms with idle colluders. So a buffer turns the loss into lateness, and a larger volley fills any buffer.
  A request for 64 MiB got only the host's limit of 4, so that size was not measured. Nothing was changed.
- Many members that each publish within their rations look like honest busy ones, and an honest publisher that sends as much is rationed with them.
  No rule can stop that. Take a run in which one of 601 equally busy publishers is honest, and the run in which another one is. Every node gets the same datagrams in both. So a rule that spares the honest one spares all 601, and the venue is overloaded.
- Colluding witnesses can object falsely to an opening, and stall it at nodes that hold its stray, if the two groups together are over a third of the witnesses. The holder cannot tell that from a confirmed order,
  and [signed evidence](2.6-stray-holder-stuck.md) ended the stall in a trial, but let a confirmed order be withdrawn. `crates/proto/tests/venue/stalemates.rs` has a test of it that is expected to fail.
- A peer that names a locality of its own gets whole bodies, which costs the publisher bandwidth. No rule can stop that. An honest member that is alone in its city says the same, and a colluder can delay its answers until it is as far from every relay as that member is.
  The honest one must get its bodies on time, so the colluder gets them too. Each can take one copy of each batch, which is what every peer takes without relays.

**Since [the tape decides](../one-answer.md).** No peer is asked about an opening, so none can stall it.

**Measured again at 032d912a.** `bench node --role ordinary` ran once for 4 s in each case, with two cores for the node. No order was missing. With idle colluders, a volley and a flood, the core thread took 0.56, 0.66 and 0.84 of a core, and hand-over took 20, 47 and 31 ms at p99. No new fix was tried for the reserve or the volley.

## Two more attempts

**A slower reserve.** The quick pace was cut, so that four colluders get no more than thirty. `check absence` ran once for each, on real daemons of a test build and a busy machine, so its times are rough.

| Share of the thread | What four get in a second, in the pure core | `check absence` | A far node catches up within 5.8 s |
|---|---|---|---|
| A third, as it is | 49 MB | 5.9 s | Passes |
| A quarter | 37 MB | Not run | Fails |
| A fifth | 30 MB | 3.7 s | Fails |
| An eighth | 19 MB | 8.1 s | Not run |

So a fifth meets the expected failure's 35 MB and keeps the promise of 10 s, which the argument above had not allowed for. But it fails `a_far_node_goes_on_gaining_when_no_more_live_copies_can_wait`, and colluders would still take whatever an honest node may. It is not kept.

**More sockets.** A prototype, which was not the daemon, sent 200,000 datagrams on loopback with 1,000 honest ones among them, and only then read. It had 4,000 members, of which 600 colluded, and asked for 4 MiB on each socket.

| Sockets | Honest datagrams lost | The same, if the volley has ten honest members' addresses |
|---|---|---|
| One | 981 | 981 |
| Sixteen, by the kernel's hash | 692 | 905 |
| One for each member | 0 | 810 |

Colluders can forge any source address, so none of these closes it.

## State

- No fix is possible for the reserve, for many members within their rations, or for a peer that names its own locality. Each argument is above.
- A slower reserve was tried and failed. For the volley, a larger buffer and more sockets both failed. A datagram is lost there before the node can look at it.
- The stalled opening is fixed, and [junk that the node does read](83.14-junk-is-not-charged.md) has its own entry.
