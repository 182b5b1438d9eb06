"""The lab on separate machines. Each runs the whole schedule, and acts only on its own node."""

import base64
import io
import socket
import tarfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path
from typing import Any

from carousel.errors import Unavailable
from checker import meeting, services
from checker.lab import Lab
from checker.machines import CLIENTS, Firewall, Machine
from checker.meeting import Meeting
from checker.record import Recorder

CLIENT = "client"


class Elsewhere(Machine):
    """Another machine's node. Whatever is done to it is done there."""

    def _nothing(self, *words: object, **options: object) -> None:
        pass

    def _not_held(self, *words: object, **options: object) -> AbstractContextManager:
        return nullcontext()

    install = start = stop = halt = lose_unsynced = remount = save = replace_disk = _nothing
    signalled = confined = frozen = stuttering = full_disk = _not_held


class Wire(Firewall):
    """Each machine loses what it should not receive. Only the meeting's own packets are spared."""

    def __init__(self, me: Machine, everyone: list[Machine], meet: Callable[[], object]) -> None:
        super().__init__()
        self._me, self._meet = me, meet
        self._peers = ",".join(m.address for m in everyone if m is not me)

    @contextmanager
    def _rules(self, *rules: str) -> Iterator[None]:
        spared = (f"tcp {port} {meeting.PORT} accept" for port in ("sport", "dport"))
        with super()._rules(*spared, *rules):
            self._meet()
            yield

    def losing(self, percent: int) -> AbstractContextManager:
        return self._rules(f"ip saddr {{ {self._peers} }} numgen random mod 100 < {percent} drop")

    def throttling(self, machine: Machine, bytes_per_s: int) -> AbstractContextManager:
        """What it receives is limited in all, and what it sends by each receiver."""
        senders = self._peers if machine is self._me else machine.address
        over = f"limit rate over {bytes_per_s} bytes/second drop"
        return self._rules(f"ip saddr {{ {senders} }} {over}")

    def dropping(
        self, links: Iterable[tuple[Machine, Machine]], ports: str = "1-65535"
    ) -> AbstractContextManager:
        return self._rules(*(
            f"ip saddr {one.address} tcp {port} {{ {ports} }} drop"
            for one, other in links
            if other is self._me and one is not other
            for port in ("sport", "dport")
        ))  # fmt: skip


class Notes(Recorder):
    """Writes each row once, on the client, when every machine has come to it."""

    def __init__(self, own: Recorder, lab: Lab) -> None:
        self.now, self._own, self._lab = own.now, own, lab

    def add(self, kind: str, **fields: object) -> None:
        self._lab.on(CLIENTS, lambda: self._own.add(kind, **fields))


class FarLab(Lab):
    one_disk = False

    def __init__(
        self, recorder: Recorder, record: Path, folder: Path, names: list[str], files: int,
        name: str, hosts: dict[str, str],
    ) -> None:  # fmt: skip
        """`name` is this machine's, and `hosts` has every node's, and the client's."""
        if missing := [each for each in (CLIENT, *names) if each not in hosts]:
            raise SystemExit(f"this part also needs hosts for {', '.join(missing)}")
        if name not in (CLIENT, *names):
            raise SystemExit(f"this part has no {name}")
        machines = [
            (Machine if each == name else Elsewhere)(each, number, folder, record)
            for number, each in enumerate(names, start=1)
        ]
        for machine in (CLIENTS, *machines):
            host = hosts[CLIENT if machine is CLIENTS else machine.name]
            machine.address = socket.gethostbyname(host)
        self._me = next((machine for machine in machines if machine.name == name), CLIENTS)
        self._meeting = Meeting(CLIENTS.address, len(machines) if self._me is CLIENTS else None)
        self._alone = False
        wire = Wire(self._me, [CLIENTS, *machines], self._meeting.meet)
        super().__init__(Notes(recorder, self), record, folder, machines, files, wire)

    def on(self, machine: Machine, action: Callable[[], Any]) -> Any:
        if self._alone:
            return action()
        self._meeting.meet()
        news = {}
        if machine is self._me:
            self._alone = True
            try:
                news["result"] = action()
            except (TimeoutError, Unavailable) as error:
                news["gave_up"] = repr(error)
            finally:
                self._alone = False
        news = self._meeting.meet(news)
        if "gave_up" in news:
            raise TimeoutError(news["gave_up"])
        return news["result"]

    def _spread(self, keeper: Machine) -> None:
        def pack() -> str:
            with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as tar:
                for path in set(self.cluster.iterdir()) - {self.cluster / "tape"}:
                    tar.add(path, path.name)
            return base64.b64encode(packed.getvalue()).decode()

        packed = base64.b64decode(self.on(keeper, pack))
        if keeper is not self._me:
            with tarfile.open(fileobj=io.BytesIO(packed)) as tar:
                tar.extractall(self.cluster, filter="data")

    def _serve(self, name: str, service: services.Service) -> None:
        """Both services listen on loopback alone, so the others reach them through a tunnel."""
        outer = CLIENTS.address, service.port
        inner = "127.0.0.1", service.port
        self._stack.enter_context(
            services.tunnel(*((outer, inner) if self._me is CLIENTS else (inner, outer)))
        )
        self.on(CLIENTS, lambda: super(FarLab, self)._serve(name, service))
