"""A proxy holds an order that has no ticket until after a later one. CONTROL=1 gives it a ticket."""

from crig import *


def test():
    a, order = cluster(*FAST)[0], {"name": "retention", "value": "2d"}
    if CONTROL:
        order["ticket"] = a.send("/v1/tickets", {"setting": order})["ticket"]
    delayed = Delay(a, "/v1/settings", order)
    a.cli("settings", "set", "retention", "90d")
    say("the delayed order gets", *delayed.deliver())
    value = next(s["value"] for s in a.get("/v1/settings")["settings"] if s["name"] == "retention")
    return value != "90d" and f"the last order was for 90d, and retention is {value}"


main(test)
