"""The source dials for as long as the migration would wait, whatever has become of the path."""

from harness import DONE

from .catalogue import DESTINATION, MODES, SOURCE
from .drain import Drain
from .test_resuming import CALM, SLOW, run_until, wait_for


def test_a_path_that_has_become_much_longer_is_dialled_again(rig, request):
    with Drain(rig, MODES["postcopy"], request.node.name, SLOW, CALM, ()) as drain:
        source, destination = (drain.hosts[role].name for role in (SOURCE, DESTINATION))
        run_until(drain, 0.2)
        with rig.network.delayed(destination, source, 0.6):
            rig.network.reset(source, destination)
            drain.hosts[SOURCE].wait_for_log(f"migration={drain.id} state=suspended")
            status = wait_for(drain, lambda status: status["state"] != "suspended")
            assert status["state"] != "aborted", status
        assert drain.wait_for_exit() == DONE, drain.report()
        rig.heal()
        drain.finish()
