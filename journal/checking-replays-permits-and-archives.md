# A second check of the fixes of 128.1 to 128.4

A model that had not written these fixes tried to break each on real daemons of b03e568d, with the rig of tests/cases.

| Fix | Tried | Outcome |
|---|---|---|
| [128.1](bugs/128.1-returning-majority-outruns-the-holder.md) | Half of six nodes paused for 8 s, and the holder resumed 2 s after the rest. A partition in halves. A half that came and went three times without the holder. A half that restarted under 20% of loss | Every replay was whole |
| | A half that was away for only 2.6 s, and the holder 1 s longer | **A false `gap`** |
| [128.2](bugs/128.2-restart-at-block-0-is-a-permit-for-ever.md) | Two founders on empty disks, from a backup that was taken after the first block, with the three later members down | They waited for a permit |
| | The same, with a restart at a later block in the backup's file | They made no block, and said that no peer has the named one |
| [128.3](bugs/128.3-races-fill-an-archives-own-link.md) | A slow source, and a second that turned slow after the archive had left the first | The archive was never over 172 ms behind in 60 s. It moved to the third source as soon as that appeared, so this did not try the rest between races |
| [128.4](bugs/128.4-full-archive-serves-given-up-blocks.md) | On a full disk: a later roster, every source down, and then a restart of the archive with a current venue file | It gave no block that was given up. Its `status` still counted them in `next` |

**The false gap.** The fix restarted the wait for a holder only after 3 s without an answer from most peers. A shorter outage used the wait up all the same, so the first peer to return could still settle the matter. The wait now begins only with the first round in which most have answered. `a_holder_that_returns_just_after_most_of_the_venue_is_waited_for` has an outage of 2 s too, which fails without that.
