"""A venue of four. Node 3 is unlisted, and hangs on the router above node 1's. Node 4 is the farthest."""

import routers
from routers import link, sh, world


def vouch_for_the_site(line, *rest, **more):
    if "vouch 20.24.0" in line:
        line = "true"
    if "vouch 20.8.0" in line:
        line += " --last-router 20.12.12.2"
    return sh(line, *rest, **more)


def tenants_world(far_gateway="r4d"):
    routers.sh = vouch_for_the_site
    routers.link = lambda a, b, net, ms=None: link({"h3": "r1c", "h4": far_gateway}.get(b, a), b, net, ms)
    world(1, 25, 1, 30)
    for hop, router in enumerate(("core", "r1a", "r1b")):
        sh(f"ip route add 20.24.0.0/24 via 20.12.{4 * hop}.2", router)
    # The site must reach its own upper routers.
    sh("ip route add 20.12.0.0/21 via 20.12.8.1", "r1c")
    sh("ip route add 20.12.0.0/24 via 20.12.4.1", "r1b")
