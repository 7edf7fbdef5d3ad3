# Who keeps the record for `subscribe --cursor`

## The problem

The command tried to give each order once to whatever stood behind its standard output. It read unread lines back out of pipes, kept 64 KiB behind on terminals, and reopened a redirected file to read it backwards and guess which lines were its own.
Each mend had a way round it: bugs 3.12, 8.21, 12.1, 12.3, 20.4, 20.8, 20.9, 20.11, 20.14, 24.1, 24.4 to 24.6, 27.1, 27.2, 29.1, 29.3, 29.5, 29.6, 29.8 to 29.10 and 33.3.
[Bug 3.12](bugs/3.12-cursor-repeats-too-much.md) has the proof that no writer can know what its reader took.

## The choice

Whoever can keep an exact record keeps it.

- **`--output`: the file is the record.** The cursor file is a summary of its first so many bytes. A start passes the rest through the same `Cursor::admit` that a live event goes through, so it stands exactly where the crashed run stood, with its marks of repeats and its hashes.
  That one step ends 29.8, 29.9 and 33.3, each of which had its own rule. The cursor is always saved whole, and only after the file has grown by four times its size.
- **`--after`: the reader's lines are the record**, and are read in the same way.
- **Otherwise the cursor passes only what the kernel says has left the output.** It can repeat, and never passes an unread line. A terminal says nothing, so it is refused.

On real daemons, ten scripts showed bugs of this kind. Given `--output` or `--after`, all ten pass, with their controls. Three also needed another check: 24.4 now runs a real `tail -f`, 27.1 accepts a refusal,
and 29.9 reads JSON and passes over a marked `repeat`. With neither option, the repeats of 3.12, 12.1 and 20.4 remain, as the manual says.

## Options

| Question | Option | Verdict |
|---|---|---|
| After a crash | Cut the file back to its saved length | It is the least code. But `tail -f` starts again, and a follower that has seen an order which is then abandoned is never told |
| The file's form | Plain lines too | They hold no `abandoned`, `restart` or hash, and no end mark. That was the cause of 27.1 and 29.9 |
| A cut line | Remove it | `tail -f` repeats the whole file (24.4) |
| | Finish it | The rest differs from node to node, and needs a connection before the first write |
| | Blank it, and end it with a harmless event | Chosen. The file stays valid and never shrinks. Only zeros from a power cut are cut off, when no follower is left |
| A line's position | One token for the whole cursor | With 4,000 publishers it is over 100 KB a line |
| | An offset in the node's log | It means nothing at another node |
| | A count of lines, with a journal beside the cursor | The journal must be synced before each line |
| | The line itself, for its own publisher | Chosen. There is no sequence across publishers to name, and the plain form keeps its columns |
| The cursor file under `--after` | Let it move | If a publisher's first line died in the reader's buffer, the reader has no line for it, and the cursor would skip it |
| Standard output alone | Never move the cursor | Only that is safe from a reader's own buffer, but every restart of every existing job would repeat all that it had ever read |

## What went wrong

My first version added the missing end to a last line that was otherwise whole, and then read that line end as a foreign, empty line. The test that cuts the file at several lengths found it.

## Under faults

Three traders had 179,069 orders confirmed at five real daemons, while nodes were killed 14 times and lost their disks at half of those. The command was killed within a second of each start, and resumed at a node drawn at random:
89 times with `--output`, and 115 with `--after`. Neither record missed a confirmed order or had one twice unmarked. That was one run, by the author of the change, and its subscribers were told `abandoned` only three times.

[A second reading](clients-second-reading.md) then found that a length is not enough to know the file by, and that a reader's cut line joins its next.
