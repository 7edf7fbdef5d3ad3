# 147.2: An overloaded node refuses every token alike (open, no test in CI)

This is known from the code. The API keeps a part of the venue's rate for each token, which prevents `over_rate`. But the core refuses as `overloaded` below that rate, as when its disk or its ration is the limit, and it does not know tokens. So one token's flood can then cost another its orders, unless the first has a `--rate`.

The API's bucket in `crates/api/src/rates.rs` should follow the rate that the core really takes.
