"""The registry's transactions, for tests that send what Caravan's own programs would not."""

import re

import grpc

from .daemon import PATIENCE_S
from .intruder import decoded, encoded


def channel_to(cluster, member, identity, *more_options):
    """`identity` is a certificate and its key, less their suffixes, in the cluster's folder."""
    files = ("ca.crt", f"{identity}.key", f"{identity}.crt")
    credentials = grpc.ssl_channel_credentials(*((cluster.certs / f).read_bytes() for f in files))
    options = [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
    return grpc.secure_channel(member.address, credentials, [*options, *more_options])


def refusal(channel, text, method="Transact", kind="Transaction"):
    """Why the request, in protobuf's text format, fails. None if it does not."""
    call = channel.unary_unary(f"/caravan.store.Keys/{method}")
    try:
        call(encoded(f"store.{kind}", text), timeout=PATIENCE_S)
    except grpc.RpcError as failure:
        return failure.details()


def ask(channel, text):
    """Makes a host's call, and gives the answer. Both are in protobuf's text format."""
    call = channel.unary_unary("/caravan.calls.Hosts/Call")
    request = encoded("calls.Request", f"seen: {2**62} {text}")
    return decoded("calls.Answer", call(request, timeout=PATIENCE_S))


def is_denied(answer):
    return bool(re.search(r"^code: 7$", answer, re.MULTILINE))


def may_write(cluster, identity, key):
    with channel_to(cluster, cluster.etcd, identity) as channel:
        said = refusal(channel, f'writes {{ key: "{key}" value: "1" }}')
    assert not said or any(word in said for word in ("operator", "denied", "revoked")), said
    return not said
