"""A drain whose VMs would be late finds a neighbour that has a link of its own."""

from harness import apply_herd


def test_a_second_link_is_found_and_used(rig):
    names = apply_herd(rig, size="6MiB", private_fraction=0.8, writes_per_s=0)
    first = rig.cli("drain", "a", "--dry-run")["destination"]
    (second,) = set("bc") - {first}
    rig.network.narrow("a", first, "3mbit")  # The herd would need two minutes.
    drain = ("drain", "a", "--deadline", "60s")
    assert rig.cli(*drain, "--to", first, "--dry-run")["vms_late"]
    assert rig.cli(*drain, "--dry-run")["vms_late"] == []

    status = rig.cli(*drain)
    assert status["source_empty"] and sorted(status["vms_in_time"]) == sorted(names)
    assert {group["destination"] for group in status["groups"]} == {first, second}
    rig.heal()
    rig.cli("host", "uncordon", "a")
    rig.assert_no_leaks()
