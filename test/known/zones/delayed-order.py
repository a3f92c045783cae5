"""A proxy holds an order that has no ticket until after a later one, so its answer must give what it replaced. CONTROL=1 gives it a ticket."""

import json

from crig import *


def test():
    a, order = cluster(*FAST)[0], {"name": "retention", "value": "2d"}
    if CONTROL:
        order["ticket"] = a.send("/v1/tickets", {"setting": order})["ticket"]
    delayed = Delay(a, "/v1/settings", order)
    a.cli("settings", "set", "retention", "90d")
    status, answer = delayed.deliver()
    say("the delayed order gets", status, answer)
    value = next(s["value"] for s in a.get("/v1/settings")["settings"] if s["name"] == "retention")
    if CONTROL:
        return (status, value) != ("409", "90d") and f"an outdated ticket gets {status}, and retention is {value}"
    told = json.loads(answer)
    return (told.get("was"), told.get("value")) != ("90d", value) and f"retention went from 90d to {value}, and the order is told {answer}"


main(test)
