# 58.1: Python refuses a token as it is read from its file

The manual's writer, a model, found it at 2a0dd1a1 by following the manual. No order is lost.

**How it shows.** `evencast token add` writes the token with a line end. `Publisher(credential=open("desk.token").read())` then fails with `unauthorized`, though the command takes the same file.

**Cause.** The Python client sends the string as it is given, and the error does not name the cause.

**Fix.** The node now ignores white space around a token in a hello, as it already did in a header, so that holds for every client. Both libraries trim it for HTTP. The Python tests of access now pass each token just as its file has it.
