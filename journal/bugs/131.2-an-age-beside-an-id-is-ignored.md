# 131.2: An age beside `--id` is ignored, and the order is published as new

A model found it while [trying bad values of `--age`](../checking-retries-and-resuming.md).

**How it showed.** `publish --id 7f --age 200` ran as if it had no `--age`. A trader who types that means a retry, and a node that has forgotten the id would publish the order twice.

**Cause.** `--age` requires `--retry`, but clap waives a requirement that conflicts with an argument that is given, as `--id` and `--writer` do. In Rust, `with_age` likewise did nothing after `with_id`. Python already raised `ValueError`.

**Fix.** The command refuses those pairs. In Rust an order with an age is a retry, since a builder has no way to refuse.

**Tests.** `test_an_order_with_an_age_is_never_published_as_a_new_one` in `clients/python/tests/test_commands.py`, and `an_order_with_an_age_is_a_retry_however_it_got_its_id` in `crates/client/src/publisher/tests.rs`.
