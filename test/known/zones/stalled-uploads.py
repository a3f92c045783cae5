"""One sender's sixty large uploads to a node stall again and again, beside a sound probe's batches of 5 MB. CONTROL=1 has two."""

from crig import *


def test():
    a, _, c = cluster("--close-delay", "2s")
    fleet(a)

    def upload(_):
        try:
            with socket.create_connection(("127.0.0.1", c.port), 10) as s:
                s.sendall(b"POST /v1/flows HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4300000\r\n\r\n{" + b" " * 2_500_000)
                s.recv(100)
        except OSError:
            pass

    began = stamp(time.time())
    every(lambda n: c.flows(n, time.time(), *[flow(time.time(), CART)] * 60000, watching_since=began), pause=2)
    time.sleep(2)
    for _ in range(2 if CONTROL else 60):
        every(upload, pause=0.1)
    sleep_to((t := window() + 10) + 45)
    say(brief(got := a.ask(t, t + 10)), "paused:", a.status().get("paused"))
    return seconds(got["final_before"]) < t + 10 and "a window is not final 35 s after its end"


main(test)
