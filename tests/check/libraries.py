"""Real Redis clients. Each keeps the address that it was given, and is left to follow moves."""

import asyncio
import logging
import subprocess

import redis
import redis.asyncio

logging.disable()  # redis-py logs each redirection.


def split(address):
    ip, port = address.split(":")
    return ip, int(port)


class Cli:
    def __init__(self, address, timeout):
        self.address, self.timeout = address, timeout

    def call(self, *words):
        ip, port = self.address.split(":")
        command = ["redis-cli", "-c", "-e", "-h", ip, "-p", port, *words]
        done = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, timeout=self.timeout, check=True
        )
        return done.stdout.removesuffix(b"\n")

    def write(self, page, values):
        for value in values:
            if (reply := self.call("SET", str(page), value)) != b"OK":
                raise redis.ResponseError(reply)

    def read(self, page):
        return self.call("GET", str(page))


class Cluster:
    settings = {}

    def __init__(self, address, timeout):
        self.client = redis.RedisCluster(*split(address), socket_timeout=timeout, **self.settings)

    def write(self, page, values):
        for value in values:
            self.client.set(page, value)

    def read(self, page):
        return self.client.get(page)


class Named(Cluster):
    settings = {"client_name": "check"}


class Pipeline(Cluster):
    def write(self, page, values):
        pipeline = self.client.pipeline()
        for value in values:
            pipeline.set(page, value)
        if (replies := pipeline.execute()) != [True] * len(values):
            raise redis.ResponseError(replies)


class Asyncio:
    def __init__(self, address, timeout):
        self.run = asyncio.new_event_loop().run_until_complete
        self.client = redis.asyncio.RedisCluster(*split(address), socket_timeout=timeout)

    def write(self, page, values):
        for value in values:
            self.run(self.client.set(page, value))

    def read(self, page):
        return self.run(self.client.get(page))


KINDS = dict(cli=Cli, cluster=Cluster, named=Named, pipeline=Pipeline, asyncio=Asyncio)
