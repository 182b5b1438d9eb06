"""Drawing free ports."""

from carousel.net import ports


def test_ports_that_the_kernel_gives_to_outgoing_connections_are_drawn_last(tmp_path, monkeypatch):
    (outgoing := tmp_path / "range").write_text("12000\t32767\n")
    monkeypatch.setattr(ports, "OUTGOING", outgoing)
    assert all(ports.claim_block().stop <= 12_000 for _ in range(3))
