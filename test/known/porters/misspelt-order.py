"""porters-5: an expected failure with a misspelt "port" is taken for all ports, and a real outage then does not page."""

from rig import *


def test():
    c = Cluster("c", PORT).init()
    order = {"action": "add", "caller": "*", "callee": "db", "why": "the metrics port is closed", "port" if CONTROL else "ports": 9090}
    status, text, _ = c.raw("POST", "/v1/expected", order)
    if status == 400:
        return False, "the order is refused: " + text.decode().strip()
    assert status == 200, text
    live = Live(c, [acquire("10.0.0.1", "web"), acquire("10.0.0.2", "db")], [("10.0.0.1", "10.0.0.2:5432", 20, False)])
    time.sleep(40)
    live.calls = [("10.0.0.1", "10.0.0.2:5432", 20, True)]
    pages = until(None, lambda: b'root="true"' in c.raw("GET", "/metrics/failing")[1], 70)
    assert c.ask("outages")["outages"], "no outage"
    return not pages, f"the list is {c.ask('expected')['expected']}; the total outage of db:5432 {'pages' if pages else 'does not page'}"


main(test)
