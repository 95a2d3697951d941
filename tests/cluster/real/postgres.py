"""The clients of a guest's PostgreSQL, which know what it has confirmed."""

import re
import subprocess
import threading
import time

from harness.daemon import output_of, wait_until

from .disks import BOOT_S

PROGRAMS = "/usr/lib/postgresql/15/bin"
_BALANCES = """select (select sum(abalance) from pgbench_accounts),
    (select sum(tbalance) from pgbench_tellers), (select sum(bbalance) from pgbench_branches),
    (select coalesce(sum(delta), 0) from pgbench_history)"""


class Database:
    def __init__(self, ip):
        self._address = f"host={ip} user=postgres dbname=postgres connect_timeout={BOOT_S}"

    def command(self, program, *flags):
        return [f"{PROGRAMS}/{program}", *flags, self._address]

    def __call__(self, sql):
        return output_of(*self.command("psql", "-XAtq", "-c", sql)).strip()

    def wait_until_up(self):
        probe = self.command("pg_isready", "-q", "-d")
        wait_until(lambda: subprocess.run(probe).returncode == 0, "PostgreSQL", BOOT_S)

    def fill(self):
        self.wait_until_up()
        output_of(*self.command("pgbench", "-iq", "-IdtGvp"))
        self("create table receipts (number int primary key); create extension amcheck")

    def transactions_per_s(self, seconds):
        said = output_of(*self.command("pgbench", "-n", "-c4", f"-T{seconds}"))
        return float(re.search(r"^tps = ([\d.]+)", said, re.MULTILINE)[1])

    def assert_sound(self):
        assert len(set(self(_BALANCES).split("|"))) == 1
        output_of(*self.command("pg_amcheck", "--heapallindexed", "--parent-check"))


class Teller(threading.Thread):
    """Commits numbered rows on one connection beside pgbench, for the length of a `with` block.

    At its end the database must have every row that it confirmed.
    """

    def __init__(self, database):
        super().__init__(daemon=True)
        self.database = database
        self.confirmed = int(database("select count(*) from receipts"))
        self.waits = []  # In seconds, for each commit.
        self._stopping = threading.Event()

    def __enter__(self):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        psql = self.database.command("psql", "-XAt", "-vON_ERROR_STOP=1")
        self._psql = subprocess.Popen(psql, **pipes)
        pgbench = self.database.command("pgbench", "-n", "-c4", "-T86400")
        self._pgbench = subprocess.Popen(pgbench, stdout=subprocess.DEVNULL)
        self.start()
        return self

    def __exit__(self, *_):
        self._stopping.set()
        for client in (self._psql, self._pgbench):
            client.kill()
            client.wait()
        self.join()

    def run(self):
        while not self._stopping.wait(0.01):
            sent = time.monotonic()
            try:
                self._psql.stdin.write(f"insert into receipts values ({self.confirmed + 1});\n")
                self._psql.stdin.flush()
            except BrokenPipeError:
                return
            if self._psql.stdout.readline() != "INSERT 0 1\n":
                return
            self.waits.append(time.monotonic() - sent)
            self.confirmed += 1

    def wait_for_answers(self, count=1):
        """To commits that are sent after this call. No client may have lost its connection."""
        wanted = self.confirmed + count + 1
        wait_until(lambda: not self.is_alive() or self.confirmed >= wanted, "a commit", BOOT_S)
        assert self.is_alive() and self._pgbench.poll() is None

    def assert_kept(self):
        kept = self.database(f"select count(*) from receipts where number <= {self.confirmed}")
        assert int(kept) == self.confirmed
        self.database.assert_sound()
