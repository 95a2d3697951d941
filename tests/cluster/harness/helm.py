"""Steers a migration without starting a program, which can take longer than the migration lasts."""

import functools
import tempfile

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from .cli import ROOT
from .daemon import PATIENCE_S, output_of
from .intruder import api_channel


@functools.cache
def _message(name):
    with tempfile.NamedTemporaryFile() as file:
        flags = ("--include_imports", f"--descriptor_set_out={file.name}")
        output_of("protoc", "-I", ROOT / "proto", *flags, "agent.proto")
        protos = descriptor_pb2.FileDescriptorSet.FromString(file.read()).file
    pool = descriptor_pool.DescriptorPool()
    for proto in protos:
        pool.Add(proto)
    kind = pool.FindMessageTypeByName(f"caravan.api.{name}")
    return message_factory.MessageFactory(pool).GetPrototype(kind)


class Helm:
    """A connection to a source, for a `with` block. It needs no etcd."""

    def __init__(self, cluster, source="a"):
        self._name, self._setting, self._status = map(
            _message, ("Name", "SetMigrationRequest", "Migration")
        )
        self._channel = api_channel(cluster, source, "operator")
        self._orders = []  # One that nobody holds is cancelled.
        self._channel.unary_unary("/caravan.api.Agent/GetHost")(b"", timeout=PATIENCE_S)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._channel.close()

    def wait_for(self, id, condition):
        """Returns the first status that meets `condition`, as a message. It skips none."""
        watch = self._channel.unary_stream("/caravan.api.Agent/WatchMigration")
        statuses = watch(self._name(name=id).SerializeToString(), timeout=2 * PATIENCE_S)
        for status in map(self._status.FromString, statuses):
            if condition(status):
                statuses.cancel()
                return status
        raise AssertionError(f"the migration has ended:\n{status}")

    def set_mbit(self, id, mbit):
        """0 lifts the limit."""
        self.order_mbit(id, mbit).result()

    def order_mbit(self, id, mbit):
        """It awaits no answer, for a source that may stop at a fault point first."""
        order = self._channel.unary_unary("/caravan.api.Agent/SetMigration")
        setting = self._setting(id=id, bandwidth_bits_per_s=mbit * 10**6)
        self._orders.append(order.future(setting.SerializeToString(), timeout=PATIENCE_S))
        return self._orders[-1]
