"""Records the notifications of transfers."""

import select

from workload.client import Client


class Listener(Client):
    pause = 0

    def connected(self) -> None:
        self.link.add_notify_handler(lambda n: self.put("notified", id=int(n.payload)))
        self.query("LISTEN paid")
        self.put("listening")

    def step(self) -> None:
        select.select([self.link.fileno()], [], [], 0.3)
        self.link.pgconn.consume_input()
        while n := self.link.pgconn.notifies():
            self.put("notified", id=int(n.extra))
