# A quick `release`, and `dist` for what ships

**The problem.** [One unit of code with fat LTO](cheaper-checks-and-builds.md) saves a node 6% of its processor time, and we had said that it cost "only the time of a release build". That was the wrong guess: the README's first command is a release build. A reviewer, a model, waited 13 minutes for it on a busy machine, and it took 6.6 GB.

| Option | Outcome |
|---|---|
| Fat LTO in `release` | 13 minutes and 6.6 GB, as above |
| No LTO anywhere | A node loses its 6%, and the simulator about a third of its speed |
| **Cargo's own `release`, and fat LTO in `dist`** | From nothing, `release` took 171 s, 2,178 s of user time and at most 2.1 GB in one process, on 32 cores that a second build shared |

The package, the production install and every benchmark use `dist`. The README's demo and the examples use `release`.

**Timing an older checkout.** 8faa7a69 has no such profile. `cargo build --profile dist --config 'profile.dist.inherits="release"'` gives it the same code in the same folder.

A second build of `release`, in a folder that had its libraries, took 209 s and 2.1 GB beside a full run of the tests.
