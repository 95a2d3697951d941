"""Small busy guests whose memory can be worked out again, for comparison with a twin."""

import collections
import random
import struct
import subprocess

from harness import BIN, CLIENT_PAGES, PAGE, page_map

from .witness import PAUSE_S, Witnesses

MOVER = {"writes_per_s": 200, "reads_per_s": 1000, "cow_fraction": 0.1}
RESIDENT = MOVER | {"cow_fraction": 0}  # It does not grow, so its host's figures are exact.
_TEMPLATE_PAGES = {"web": 1024, "base": 256}
_NEVER_WRITTEN = 2**64 - 1


class Guests:
    """Makes guests, each with a witness. Close it to end the clients."""

    def __init__(self, cluster, seed=1):
        self.witnesses = Witnesses()
        self._cluster = cluster
        self._seed = seed
        self._made = {}  # name: (template, workload)
        for template, pages in _TEMPLATE_PAGES.items():
            self._image(template).write_bytes(random.Random(template).randbytes(pages * PAGE))

    def hold(self, template, host):
        image = self._image(template)
        self._cluster.cli("template", "create", template, "--host", host, "--from", image)

    def create(self, name, host, template, workload=MOVER, pause_s=PAUSE_S):
        workload = workload | {"seed": self._seed}
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in workload.items()]
        vm = self._cluster.cli("vm", "create", name, "--host", host, "--template", template, *flags)
        self._made[name] = template, workload
        self.witnesses.add(vm, pause_s)

    def assert_like_twins(self, names):
        """Pauses these guests of one host. Each must equal one that took as many steps in peace,
        and the pages that they never wrote must still share their frames."""
        self._cluster.cli("vm", "pause", *names)
        vms = self._cluster.vms()

        def compare(name):
            twin, unwritten = self._replay(name, vms[name]["steps"])
            memory = memoryview(self._cluster.cli.run("vm", "dump", name).stdout)
            differing = [
                page
                for page in range(CLIENT_PAGES, len(twin) // PAGE)
                if memory[page * PAGE :][:PAGE] != twin[page * PAGE :][:PAGE]
            ]
            assert not differing, f"{name} differs from its twin in pages {differing[:20]}"
            frames = page_map(self._cluster, name)
            return {page: frames[page] for page in unwritten}

        sharers = collections.defaultdict(list)
        for name, frames in self._cluster.each(compare, names).items():
            for page, frame in frames.items():
                sharers[self._made[name][0], page].append(frame)
        # A guest may have been paused between a split and the write that asked for it.
        apart = [page for page, frames in sharers.items() if len(set(frames)) > 1]
        assert len(apart) <= len(names), f"nobody wrote these, yet they are not shared: {apart}"

    def close(self):
        self.witnesses.close()

    def _image(self, template):
        return self._cluster.directory / f"{template}.image"

    def _replay(self, name, steps):
        template, workload = self._made[name]
        boot = " ".join(f"{key}={value}" for key, value in (workload | {"name": name}).items())
        image = self._image(f"twin-{name}")
        command = [BIN / "caravan-guest", "--replay", "--boot", boot, "--steps", str(steps)]
        command += ["--origin", self._image(template), "--image", image]
        records = subprocess.run(command, capture_output=True, check=True).stdout
        first_writes = [step for _, step in struct.iter_unpack("<QQ", records)]
        unwritten = [page for page, step in enumerate(first_writes) if step == _NEVER_WRITTEN]
        memory = memoryview(image.read_bytes())
        image.unlink()
        return memory, [page for page in unwritten if page >= CLIENT_PAGES]
