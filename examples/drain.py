#!/usr/bin/python3
"""Drains a host through its agent's gRPC API, and exits 0 if it may be switched off.

    examples/drain.py --certs ./certs --address 192.0.2.1:7400 h1 h2

It needs Debian's python3-grpcio and python3-grpc-tools. docs/api.md explains the calls.
"""

import argparse
import importlib
import subprocess
import sys
import tempfile
from pathlib import Path

import grpc

PROTO = Path(__file__).resolve().parents[1] / "proto"


def compile_api():
    """The modules for model.proto and agent.proto. A real client makes them in its build."""
    with tempfile.TemporaryDirectory() as folder:
        protoc = [sys.executable, "-m", "grpc_tools.protoc", f"-I{PROTO}"]
        outputs = [f"--python_out={folder}", f"--grpc_python_out={folder}"]
        subprocess.run([*protoc, *outputs, "model.proto", "agent.proto"], check=True)
        sys.path.insert(0, folder)
        return [importlib.import_module(m) for m in ("model_pb2", "agent_pb2", "agent_pb2_grpc")]


def connect(address, host, certs):
    """A channel as an operator. An agent's certificate bears its host's name, not its address."""
    files = [(certs / name).read_bytes() for name in ("ca.crt", "operator.key", "operator.crt")]
    options = [("grpc.ssl_target_name_override", host), ("grpc.enable_http_proxy", 0)]
    # A drain can take any time, so only pings show that its host has lost its power.
    options += [
        ("grpc.keepalive_time_ms", 2000),
        ("grpc.keepalive_timeout_ms", 8000),
        ("grpc.http2.max_pings_without_data", 0),
    ]
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), options)


def drain(channel, destination):
    model, messages, services = compile_api()
    agent = services.AgentStub(channel)
    request = messages.StartMigrationRequest(drain=True, destination=destination)
    started = agent.StartMigration(request, timeout=30)
    print(f"{started.id}: {len(started.vms)} VMs from {started.source} to {destination}")

    # With nothing to move it has ended already. Otherwise the stream ends when it does.
    status = started
    if started.state < model.Migration.COMMITTED:
        for status in agent.WatchMigration(messages.Name(name=started.id)):
            sent, left = status.wire_bytes >> 20, status.remaining_bytes >> 20
            print(f"{status.seconds:6.1f} s  {sent} MiB sent, {left} MiB to go")
    print(model.Migration.State.Name(status.state).lower(), status.reason)
    astray = [*status.quarantined_vms, *status.resolved_vms, *status.missing_vms]
    if astray:
        print(f"not known to run on {destination}:", *astray)
    if astray or status.state != model.Migration.COMMITTED:
        return False

    # Only the host can say that it is empty. It reads its templates' files for that.
    # It stays empty only while it is cordoned, so it is asked to check that too.
    answer = agent.CheckEmpty(messages.EmptinessCheck(needs_cordon=True), timeout=3600)
    print("it may be switched off" if answer.empty else f"it must not be switched off:\n{answer}")
    return answer.empty


def main():
    parser = argparse.ArgumentParser(description="Drains a host through its agent's gRPC API.")
    parser.add_argument("source")
    parser.add_argument("destination")
    parser.add_argument("--address", required=True, help="the source's, from `caravan host show`")
    parser.add_argument("--certs", required=True, type=Path, help="an operator's folder")
    args = parser.parse_args()
    try:
        with connect(args.address, args.source, args.certs) as channel:
            sys.exit(0 if drain(channel, args.destination) else 1)
    except grpc.RpcError as error:
        sys.exit(f"{error.code().name}: {error.details()}")


if __name__ == "__main__":
    main()
