# 125.2: A refused retry looks final

A model's WebSocket gateway reported at least 16 orders as refused that were on the tape, after its node was killed. The manual warned of it in bold.

**Cause.** One type, `refused`, meant "this order will never count" after a first attempt, and "nothing is known" after a retry. The libraries and the command keep track, and report such an order as unknown. Any other client had to do the same.

**Fix.** A client sends `retry` before the order, and a refusal then has the type `retry_refused`. `too_large` and `id_reused` rule out every attempt, so they stay `refused`.

| Option | Why not |
|---|---|
| The new type for every order with `retry` in its terms | Clients of 475c4788 skip unknown types, so they would never hear `catching_up`, and never ask again |
| Answer `unknown` | They would stop asking, though the node is only searching its log |
| One more field in `refused` | A program that forgets the field is wrong in silence, as before |

**The same mistake elsewhere.** `id_reused` did not rule out every attempt. Once the core has forgotten an id, another order can take it, and a late retry of the first was then told `id_reused`, though it is on the tape. A retry now gets that answer only after the search of the log.

**Tests.** `a_refused_retry_has_a_type_of_its_own_unless_no_attempt_can_count` and `a_retry_gets_its_first_number_though_another_order_has_taken_its_id_since`, in `crates/api/tests/server`.
