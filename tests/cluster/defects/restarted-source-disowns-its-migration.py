"""Promises 53 and 55, and docs/api.md: "If the stream breaks, watch it again", and "An agent
remembers its last 64 migrations". NOT_FOUND means that the request is wrong.

Steps: a program starts a drain through the API. That commits, and the source's agent is restarted
before the program watches it again.
Expected: the last status, with `unknown_figures` if need be.
Instead: NOT_FOUND, "host a is not the source of a migration", though etcd says that it is.
Control: the agent is not restarted.
"""

from time import sleep

import grpc
from lab import CONTROL, Lab, judge
from lab_clients import api
from lab_quarantines import hosts, make_vms, start_agent, stop_agent


def case():
    with Lab(hosts("ab")) as lab:
        make_vms(lab, "a", "v")
        model, messages, agent = api(lab, "a")
        request = messages.StartMigrationRequest(drain=True, destination="b")
        name = messages.Name(name=agent.StartMigration(request, timeout=30).id)
        assert lab.final(name.name)["state"] == "committed"
        sleep(2)  # For its record to be closed.
        if not CONTROL:
            stop_agent(lab, "a")
            start_agent(lab, "a")
            agent.GetHost.future(messages.Empty(), timeout=10).exception()  # It dials again.
        try:
            *_, last = agent.WatchMigration(name, timeout=60, wait_for_ready=True)
        except grpc.RpcError as error:
            assert error.code() == grpc.StatusCode.NOT_FOUND, error
            return False, f"WatchMigration fails with NOT_FOUND: {error.details()}"
        return last.state == model.Migration.COMMITTED, model.Migration.State.Name(last.state)


judge(case)
