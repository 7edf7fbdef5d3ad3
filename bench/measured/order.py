"""Every job, in the order of starting. What the headlines and the promises rest on comes first."""

from . import attacks, overload, posts, promises, real, relays, simulated, speed
from .job import select

ESSENTIAL = [
    "node-load-*",
    "lab-*-light-*",
    "overload-*",
    "check-long",
    "routers-listed",
    "peak-rest-*",
    "peak-all-*",
    "check-*",
    "moves-*",
    "bursts-*",
    "posts-calm-*",
    "picture",
]
"""These are started however late it is."""

FURTHER = [
    "tricks-*",
    "routers-open",
    "harder-*",
    "posts-all-*",
    "open-*",
    "attack-still-*",
    "queues-*",
    "churn-*",
    "attack-*",
    "relays-*",
    "posts-*",
    "power-*",
    "lab-*",
    "hostile-*",
]
"""The long simulations come first, so that all end together. The machine is then quiet for the last jobs."""

_ALL = [job for it in (attacks, overload, posts, promises, real, relays, simulated, speed) for job in it.JOBS]
JOBS = list(dict.fromkeys(job for name in [*ESSENTIAL, *FURTHER, "*"] for job in select(_ALL, [name])))
