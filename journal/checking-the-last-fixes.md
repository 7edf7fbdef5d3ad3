# Checking the last fixes

The fixes of 129.1, 130.1 and 131.1 to 131.3 had been tested only by their authors. A model that wrote none of them tried to break each, on real daemons of b03e568d's release build and very busy cores. Each row is one run. It found [142.1](bugs/142.1-a-stop-on-a-full-disk-forgets-a-sender.md) and [142.2](bugs/142.2-standby-is-ignored-beside-an-id.md), which are fixed.

| Fix | What was tried | What happened |
|---|---|---|
| [129.1](bugs/129.1-healthy-writer-lapses-unreported.md) | A call of 4 s under a lease of 1 s, with switch intervals of 1 us, 30 s and 30 years. Also a loop in Python, and an interval that is lowered just before the call | Each writer kept its lease |
| | An interval of 30 s, and the process is stopped for 4 s | The lease lapsed, as it must |
| | The interval is raised just before the call | The lease lapsed with no warning, which is the stated limit |
| [130.1](bugs/130.1-an-older-writers-order-is-doubled-after-an-absence.md) | A node is paused for 4 s, cut off or killed for 15 s, or loses its disk. Meanwhile a firm gains a node, and an older writer sends one turn through both | It showed both copies under the new firm, and the second as a repeat, in all four |
| [131.1](bugs/131.1-a-full-disk-forgets-a-sender.md) | A real file system with none, one or two pages free takes an order. The node is then killed or stopped, before or after room is made | 142.1, when the order took the last page |
| [131.2](bugs/131.2-an-age-beside-an-id-is-ignored.md) | Ten uses of `--age`, and five of `age_s` each with a publisher and a writer | None published anything |
| | The other options that require one | 142.2 |
| [131.3](bugs/131.3-a-subscriber-that-began-in-a-lost-epoch.md) | A publisher restarts where no clerk hears it, and then loses its disk. Python and the command subscribe from now at its one neighbour, and Python resumes there and elsewhere from whole and brief cursors | Each got the later orders once, and no `abandoned` |

The last row did not reach the bug. A node shows no opening before it is final, so the neighbour never entered the lost epoch. That probably takes a restart of the tape by its signers, which was not tried. So only the tests against a stand-in for the core show that fix.
