"""A market maker that fails over. Run it twice: one copy quotes, and the other takes over if that dies."""

import itertools
import time

import evencast

QUOTE_LIFE_S = 0.5


def main() -> None:
    while True:
        with evencast.Writer("maker", standby=True) as writer:
            print("quoting as number", writer.number, flush=True)
            middles = itertools.cycle([99, 100, 101, 100])
            while not writer.ended:
                middle = next(middles)
                writer.submit(b"cancel all")
                writer.submit(b"buy 5 at %d" % (middle - 1), expires_in_s=QUOTE_LIFE_S)
                writer.submit(b"sell 5 at %d" % (middle + 1), expires_in_s=QUOTE_LIFE_S)
                time.sleep(0.1)
            print(writer.ended, flush=True)


if __name__ == "__main__":
    main()
