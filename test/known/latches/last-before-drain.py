"""A reader with --last, as the manual advises for the proxy's pod. The pod is deleted: both get their stop signal at once, and nginx finishes
its open requests, which fail. CONTROL=1 stops the reader only once nginx has exited."""

import os
import signal
import threading
import time

from logrig import *

arrived, stopped = threading.Semaphore(0), threading.Event()


class Slow(Backend):
    def do_GET(self):
        if self.path == "/503":
            arrived.release()
            stopped.wait()
            time.sleep(2)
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
        need(arrived.acquire(timeout=15), "a request did not reach the backend")
    proxy.send_signal(signal.SIGQUIT)  # The stop signal of nginx's image.
    stopped.set()
    if CONTROL:
        proxy.wait(30)
    w.end(reader, signal.SIGTERM)
    proxy.wait(30)
    for t in slow:
        t.join()
    need(len(read(w.logs + "/access.log").splitlines()) == 70, "70 lines")
    return w.judge()


main(play)
