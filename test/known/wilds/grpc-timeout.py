"""wilds-10: checkout hangs, and Envoy ends each gRPC call at the route's max_stream_duration. CONTROL=1: at the route's timeout."""

from rig import *


def moment(t, i, late):
    ended = ("UT", "response_timeout") if CONTROL else ("-", "max_duration_timeout")
    if late:
        return [envoy(t - 2, "web", "checkout", 200, *ended, protocol="HTTP/2", took=2000, bytes_sent=0)]
    return [envoy(t, "web", "checkout", protocol="HTTP/2")]


def test():
    start = play("envoy", moment)
    got = roots(start)
    return got != ["checkout"], f"half of the calls timed out; critical roots: {got}; requests and errors: {counts(start, 'checkout')}"


main(test)
