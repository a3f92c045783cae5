"""A reader with --last, as the manual advises for the proxy's pod. The pod is deleted: both get their stop signal at once, and nginx finishes
its open requests, which fail. CONTROL=1 stops the reader only once nginx has exited."""

import os
import signal
import threading
import time

from logrig import *


class Slow(Backend):
    def do_GET(self):
        time.sleep(3 * (self.path == "/503"))
        super().do_GET()


def play(w):
    w.start()
    w.backend(handler=Slow)
    proxy = w.nginx()
    reader = w.agent("nginx", *["--last"] * (not os.environ.get("RELEASE_060")), w.logs + "/access.log")
    w.call(50, 5)
    slow = [threading.Thread(target=w.call, args=(1, 0, "/503")) for _ in range(20)]
    for t in slow:
        t.start()
        time.sleep(0.02)
    time.sleep(0.5)
    proxy.send_signal(signal.SIGQUIT)  # The stop signal of nginx's image.
    if CONTROL:
        proxy.wait(30)
    w.end(reader, signal.SIGTERM)
    proxy.wait(30)
    for t in slow:
        t.join()
    need(len(read(w.logs + "/access.log").splitlines()) == 70, "70 lines")
    return w.judge()


main(play)
