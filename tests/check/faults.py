"""The faults. Each is a context manager that strikes on entry and heals on exit."""

import collections
import contextlib
import itertools
import signal
import threading
import time
from time import monotonic as now

from cluster import send, shell, wait_for
from plan import DESTINATION_POINTS
from record import IP, MEMBERS

# One of these at a time on a host, or among etcd's members, so that no healing undoes
# another fault.
EXCLUSIVE = ("host_kill", "power_off", "host_freeze", "agent_kill", "agent_stop", "agent_freeze")
ETCD_ADDRESSES = ", ".join(IP[member] for member in MEMBERS)
TABLES = itertools.count()


class Faults:
    """Strikes the faults of one episode around its first move."""

    def __init__(self, cluster, move, link):
        self.cluster, self.move, self.link = cluster, move, link
        self.roles = {"source": move.source, "destination": move.destination, "third": move.third}
        self.in_use = collections.defaultdict(threading.Lock)
        self.frozen = set()
        self.threads = []

    def begin(self, plans):
        self.plans = plans
        for plan in plans:
            if "point" in plan:
                self._marker(plan).touch()
                self._spawn(self._at_point, plan)
            elif plan["when"] == "random":
                self._spawn(self._at_random, plan)

    def wait_until_healed(self):
        for thread in self.threads:  # The list grows as later faults follow the first.
            thread.join()

    def _spawn(self, function, *arguments):
        thread = threading.Thread(target=function, args=arguments, daemon=True)
        thread.start()
        self.threads.append(thread)

    # When.

    def _holder(self, plan):
        return self.roles["destination" if plan["point"] in DESTINATION_POINTS else "source"]

    def _marker(self, plan):
        return self.cluster.scratch / f"points-{self._holder(plan)}" / plan["point"]

    def _at_random(self, plan):
        if plan["choice"] % 8:  # Or else it may strike before the command has reached the source.
            wait_for(lambda: self.move.id or self.move.result, 10, 0.005)
        if not self.move.over.wait(plan["after"]):
            self._strike_with_company(plan)

    def _at_point(self, plan):
        marker, host = self._marker(plan), self._holder(plan)
        while marker.exists() and not self.move.over.wait(0.003):
            pass
        with contextlib.suppress(FileNotFoundError):
            return marker.unlink()  # The move never got there.
        start, agent = now(), self.cluster.processes[host]
        wait_for(lambda: self.cluster.is_stopped(host) or agent.poll() is not None, 2, 0.001)
        if not plan["after"]:
            self._strike_with_company(plan)
        if host not in self.frozen:
            agent.send_signal(signal.SIGCONT)
        self.cluster.note(
            "fault", kind="held", host=host, point=plan["point"], t=start, struck=start, end=now()
        )
        if plan["after"]:
            time.sleep(plan["after"])
            self._strike_with_company(plan)

    def _strike_with_company(self, plan):
        self.strike(plan)
        if plan is not self.plans[0]:
            return
        for other in self.plans[1:]:
            if other.get("when") == "with":
                self.strike(other | {"point": plan.get("point")})
            elif "when" in other:
                self._spawn(lambda later: (time.sleep(later["after"]), self.strike(later)), other)

    def strike(self, plan):
        """Returns once the fault has struck. A thread heals it when its time is up."""
        kind, host = plan["kind"], self.roles[plan["role"]]
        peer = self.move.source if host == self.move.destination else self.move.destination
        facts = {
            "kind": kind,
            "host": host,
            "peer": peer,
            "point": plan.get("point"),
            "folder": "kept",
        }
        what = (
            host
            if kind in EXCLUSIVE
            else "etcd"
            if kind.startswith(("member", "etcd"))
            else (kind, host)
        )
        if not self.in_use[what].acquire(blocking=False):
            return
        start, fault = now(), getattr(self, kind)(host, peer, plan, facts)
        fault.__enter__()
        struck = now()

        def heal():
            if self.move.succeeded.wait(plan["lasts"]):  # There is little more to see.
                time.sleep(max(0, min(1.5, struck + plan["lasts"] - now())))
            fault.__exit__(None, None, None)
            self.cluster.note("fault", t=start, struck=struck, end=now(), **facts)
            self.in_use[what].release()

        self._spawn(heal)

    # Processes.

    @contextlib.contextmanager
    def agent_kill(self, host, peer, plan, facts, number=signal.SIGKILL):
        self.cluster.end(host, number)
        yield
        facts["folder"] = plan["folder"]
        self.cluster.replace_folder(host, plan["folder"])
        self.cluster.start_agent(host)

    def agent_stop(self, *arguments):
        return self.agent_kill(*arguments, number=signal.SIGTERM)

    @contextlib.contextmanager
    def host_kill(self, host, *arguments):
        send(self.cluster.pids(host), signal.SIGSTOP)  # So that none sees the others die.
        with self.agent_kill(host, *arguments):
            while pids := self.cluster.pids(host):
                send(pids, signal.SIGKILL)
            yield

    @contextlib.contextmanager
    def power_off(self, host, *arguments):
        """As host_kill, but nobody is sent a reset."""
        send(self.cluster.pids(host), signal.SIGSTOP)
        with contextlib.ExitStack() as dark:
            dark.enter_context(self.filter(host, "drop", hooks=("input", "output")))
            with self.host_kill(host, *arguments):
                yield
                dark.close()

    @contextlib.contextmanager
    def freeze(self, pids, host=None):
        self.frozen.add(host)
        send(pids, signal.SIGSTOP)
        yield
        self.frozen.discard(host)
        send(pids, signal.SIGCONT)

    def host_freeze(self, host, *_):
        return self.freeze(self.cluster.pids(host), host)

    def agent_freeze(self, host, *_):
        return self.freeze([self.cluster.processes[host].pid], host)

    def _guest(self, host, plan, facts):
        """The newest process of one of the moving VMs, if it has any on that host."""
        facts["vm"] = self.move.vms[plan["choice"] % len(self.move.vms)]
        pids = self.cluster.pids(host, facts["vm"])[-1:]
        if not pids:
            facts["kind"] = "missed"
        return pids

    def guest_freeze(self, host, peer, plan, facts):
        return self.freeze(self._guest(host, plan, facts))

    @contextlib.contextmanager
    def guest_kill(self, host, peer, plan, facts):
        pids = self._guest(host, plan, facts)
        send(pids, signal.SIGKILL)
        wait_for(lambda: not set(pids) & set(self.cluster.pids(host)), 2, 0.002)
        yield

    @contextlib.contextmanager
    def command_kill(self, *_):
        self.move.kill_command()
        yield

    # etcd.

    def _members(self, count, plan):
        leader = MEMBERS.index(self.cluster.leader())
        first = leader if plan["choice"] % 3 else leader + 1
        return [MEMBERS[(first + step) % 3] for step in range(count)]

    @contextlib.contextmanager
    def member_kill(self, host, peer, plan, facts, count=1):
        members = facts["members"] = self._members(count, plan)
        for member in members:
            self.cluster.end(member)
        yield
        for member in members:
            self.cluster.start_member(member)

    def member_freeze(self, host, peer, plan, facts, count=1):
        facts["members"] = self._members(count, plan)
        return self.freeze(
            [pid for member in facts["members"] for pid in self.cluster.pids(member)]
        )

    def member_cut(self, host, peer, plan, facts):
        """Hosts and operators still reach it, but the other members do not."""
        (member,) = facts["members"] = self._members(1, plan)
        others = ", ".join(IP[each] for each in MEMBERS if each != member)
        return self.lose(member, others, both_ways=plan["choice"] % 4 > 0)

    def etcd_kill(self, host, peer, plan, facts):
        return self.member_kill(host, peer, plan, facts, 2 + plan["choice"] % 2)

    def etcd_freeze(self, host, peer, plan, facts):
        return self.member_freeze(host, peer, plan, facts, 2 + plan["choice"] % 2)

    # The network. The operator and the clients still reach a host that is cut off.

    @contextlib.contextmanager
    def filter(self, host, rule, hooks=("input",)):
        table = f"ip fault{next(TABLES)}"
        chains = "".join(
            f"chain {hook} {{ type filter hook {hook} priority 0; {rule}; }}\n" for hook in hooks
        )
        shell(host, "nft -f -", f"table {table} {{\n{chains}}}\n")
        yield
        shell(host, f"nft delete table {table}")

    @contextlib.contextmanager
    def lose(self, host, addresses, both_ways=True):
        """What comes from these addresses is lost on arrival, and so is what goes to them."""
        table = f"ip fault{next(TABLES)}"
        chains = (
            f"chain in {{ type filter hook input priority 0; ip saddr {{ {addresses} }} drop; }}\n"
        )
        if both_ways:  # A drop on the way out would tell the sender, so it is misaddressed instead.
            spoil = f"ip daddr {{ {addresses} }} ip daddr set {IP['operator']}"
            chains += f"chain out {{ type filter hook postrouting priority 0; {spoil}; }}\n"
        shell(host, "nft -f -", f"table {table} {{\n{chains}}}\n")
        yield
        shell(host, f"nft delete table {table}")

    def cut(self, host, peer, *_):
        return self.lose(host, IP[peer])

    def cut_one_way(self, host, peer, *_):
        return self.lose(host, IP[peer], both_ways=False)

    def no_etcd(self, host, *_):
        return self.lose(host, ETCD_ADDRESSES)

    def no_etcd_replies(self, host, *_):
        return self.lose(host, ETCD_ADDRESSES, both_ways=False)

    def isolate(self, host, peer, *_):
        return self.lose(host, f"{IP[peer]}, {ETCD_ADDRESSES}")

    def reset(self, host, peer, *_):
        return self.filter(host, f"ip saddr {IP[peer]} ip protocol tcp reject with tcp reset")

    def small_packets(self, host, peer, *_):
        """As in a tunnel whose MTU nobody was told."""
        return self.filter(host, f"ip saddr {IP[peer]} meta length > 600 drop")

    def cut_one_stream(self, host, peer, plan, facts):
        listing = shell(
            self.move.source, f"ss -Htn state established dst {IP[self.move.destination]}"
        )
        ports = sorted(line.split()[2].partition(":")[2] for line in listing.splitlines()) or ["1"]
        side = "dport" if host == self.move.source else "sport"
        return self.filter(
            host, f"ip saddr {IP[peer]} tcp {side} {ports[plan['choice'] % len(ports)]} drop"
        )

    @contextlib.contextmanager
    def trickle(self, host, peer, plan, facts):
        """What this host sends crawls. On the destination, that is the way back."""
        facts["kbit"] = plan["kbit"]
        self.cluster.shape(host, peer, plan["kbit"] / 1000)
        yield
        self.cluster.shape(host, peer, self.link["there" if host == self.move.source else "back"])

    @contextlib.contextmanager
    def lengthen(self, host, peer, *_):
        """The connections are reset, and the new path is 500 ms longer for the rest of
        the episode."""
        self.cluster.delay(host, peer, self.link["rtt_ms"] + 500, self.link["loss"])
        with self.reset(host, peer):
            yield
