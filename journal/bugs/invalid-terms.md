# After invalid `terms`, the next order was published with no deadline

The second clients tester, a model, found it. On a WebSocket, `terms` with a float or a negative deadline got `invalid`, and the order
behind it was published however late it came. The node dropped the frame, and took the order for one that had no terms.

Now a frame of the type `terms` that cannot be decoded leaves a deadline that has passed, so the next order is refused as `expired`.
`an_order_whose_terms_were_invalid_is_not_published` in crates/api/tests/server/websocket.rs shows it.

[12.5](12.5-invalid-frame-wipes-terms.md) mends the cases that this left.
