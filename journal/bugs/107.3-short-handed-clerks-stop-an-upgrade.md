# 107.3: Short-handed clerks stop a venue that is half upgraded

A model suspected it from the fix of [7.2](7.2-stray-under-an-old-key-stops-the-start.md). I, another, showed it on real daemons. No release has it.

**How it showed.** Some of five or six clerks are upgraded. One is down, and another's key is revoked. Once all ran again, no node confirmed an order in 90 s, in 4 of 4 runs.

**Cause.** The upgraded clerks went on short-handed, and 0.4.0 refuses such certificates. They then handed over to a committee that needed the clerks who could not follow. If one of the rest ran 0.4.0 itself, the tape stopped too.

**Fix.** A claim of reach now says that its sender takes such blocks, in a field that 0.4.0 neither sends nor reads. Clerks go short-handed only once every clerk in office has said so, and while no member's last claim lacks it. Each clerk keeps that on its disk, since the silent one cannot say it again. Raising the wire would also have done it, but then the signers of every venue would have to turn the fix on.

**Cost.** A member that poses as 0.4.0 can keep the tape waiting for a quorum, as that release does. An archive makes no claim, and a member that has been down since the clerks started has made none. If either runs 0.4.0, it needs its upgrade to pass such a block.

**On daemons.** Each case ran once with five clerks and once with six, beside one other member.

| In the middle of the upgrade | Before | After |
|---|---|---|
| Nothing, a new disk, or a revocation | Passed | Passed |
| A new disk while a clerk is down | Passed | Passed |
| A revocation while a clerk is down, and the rest are upgraded | Stopped | All trade once it is back |
| The same, but one of the rest is not | Stopped | All trade once it is back |

**Test.** `clerks_go_short_handed_only_if_no_member_would_refuse_their_blocks` in `crates/node`.

## State

It is fixed.
