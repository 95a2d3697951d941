"""Plans that span hosts know which of them can run a QEMU guest."""


def test_no_plan_sends_a_guest_to_a_host_that_could_not_run_it(qemu):
    qemu.create("web")
    assert qemu.cli("fleet", "roll", "--dry-run")["stranded"] == []
    qemu.network.nodes["b"].run("ip link delete bridge0")
    assert qemu.cli("fleet", "roll", "--dry-run")["stranded"] == ["a"]
    assert qemu.cli("fleet", "rebalance", "--dry-run")["moves"] == []
