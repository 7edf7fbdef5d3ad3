# 60.5: An archive among the endpoints ends subscribers, and traps publishers

A tester, a model, found it at e6427c91 on real daemons, working from the manual. No order is lost.

**How it shows.** List a node and then an archive, as the manual suggests for readers. With `EVENCAST_API`, every client gets that list. All work until the node restarts. Then `Subscriber` and `evencast subscribe` end with `tape_only`. A `Publisher` stays at the archive, and is refused with `read_only` even after the node is back. `clients/python/tests/test_every_reader.py` shows the publisher.

**Fixed.** Subscribers and publishers now pass over an archive, or leave it after a second if they reach it later.
The first fix failed 6 of 18 runs, since an archive said `catching_up` for its first moment. It now says `read_only` from the start.
