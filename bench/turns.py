#!/usr/bin/python3
"""Throwaway: each call runs the next line of turns.txt, and prints it briefly."""
import analyse, ctypes, glob, json, os, re, struct, subprocess, sys, tempfile, threading, time

here = os.path.dirname(os.path.abspath(__file__))
root = os.path.dirname(here)
NEW = os.environ.get("NEW", root + "/build/bin")
OLD = os.environ.get("OLD", root + "/../start/build/bin")
libc = ctypes.CDLL(None)


def set_threads(p, bulk, urgent):
    """Of this benchmark's own agents and guests. Each setting is (policy, nice, slice in us)."""
    def children(pid):
        found = []
        for f in glob.glob(f"/proc/{pid}/task/*/children"):
            try: found += open(f).read().split()
            except OSError: pass
        return found
    def put(tid, s):
        seen.add(tid)
        if s != (0, 0, 0) and libc.syscall(314, int(tid), struct.pack("IIQiIQQQ", 48, s[0], 0, s[1], 0, s[2] * 1000, 0, 0), 0) == 0: p.changed += 1
    seen, agents = set(), set()
    while p.poll() is None:
        time.sleep(0.05)
        todo = [p.pid] if len(agents) < 2 else []
        while todo:
            pid = todo.pop()
            try:
                if "agent" in open(f"/proc/{pid}/cmdline").read().split("\0")[1:2]: agents.add(pid)
                else: todo += children(pid)
            except OSError: pass
        for pid in agents:
            names = {}
            try:
                for tid in set(os.listdir(f"/proc/{pid}/task")) - seen:
                    names.setdefault(open(f"/proc/{pid}/task/{tid}/comm").read().strip(), []).append(tid)
            except OSError: continue
            for name, tids in names.items():
                for tid in tids:
                    if name == "work" or (name.startswith("bulk") and len(tids) > 1): put(tid, bulk)
                    elif name in ("guests", "tick") or name.startswith(("control", "bulk")): put(tid, urgent)


def one(spec):
    words = spec.split()
    if words[0] == "sh":
        return subprocess.run(spec[3:], shell=True, cwd=root, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout[-700:].strip()
    if words[0] == "qemu":
        out = subprocess.run(["python3", root + "/../shared/peers/qemu/drain.py", "--mbit", "0", "--parallel", "4", "--multifd", "16"], capture_output=True, text=True)
        r = json.loads(out.stdout.splitlines()[-1])
        return f"qemu {r['drain_s']} pause{r['pause_ms']} stale{r['stale_pages']}"
    path = next(p for d in ("scenarios", "bench") for p in glob.glob(f"{root}/{d}/{words[0]}.toml"))
    flags = [y for x in words[2:] if x.startswith("--") for y in x.split("=")]
    env = os.environ | dict(x.split("=", 1) for x in words if re.match("[A-Z_]+=", x))
    opt = dict(x.split(":") for x in words if ":" in x)
    if "trace" in opt:
        env["TRACE"] = "/dev/shm/data-trace"
        with open(env["TRACE"], "w") as f: f.truncate(128 << 20)
    perf = "perf record -q -F 499 -k mono -o /tmp/data-p.perf --".split() if "perf" in opt else []
    p = subprocess.Popen(perf + [(OLD if "old" in words else NEW) + "/caravan", "bench", path, "--scale", words[1], "-ojson"] + flags, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=env)
    p.changed = 0
    if "bulk" in opt or "urgent" in opt:
        threading.Thread(target=set_threads, args=(p, *(tuple(map(int, opt.get(k, "0,0,0").split(","))) for k in ("bulk", "urgent"))), daemon=True).start()
    try: out, err = p.communicate(timeout=100 if 'old' in words else 170)
    except subprocess.TimeoutExpired: p.terminate(); out, err = p.communicate()
    if not out: return f"{spec} FAILED {err[-100:]}"
    r = json.loads(out)
    g = r["footprint_bytes"] / 2**30
    s, d, t = r["source"], r["destination"], r.get("time")
    for h in (s, d): h.setdefault("agent_processor_seconds", h["agent_cores"] * r["drain_seconds"])
    line = (f"{spec.replace(' --mbit=0', '').replace(' --rtt=0ms', '').replace(' QUICK=1', '')}: {r['drain_seconds']:.2f}s lim{r.get('limit_seconds') or 0:.2f} fl{r['over_floor'] or 0:.3f} {g:.1f}G"
        f" cpu{s['agent_processor_seconds']/g:.2f}+{d['agent_processor_seconds']/g:.2f}" + (f" cores{s['agent_cores']:.2f}+{d['agent_cores']:.2f}" if r['drain_seconds'] > 15 else "") +
        f" st{r['stall_ms']['max']:.0f}/{r['stall_ms']['median']:.0f} r{r['reply_ms']['p50']:.2f}/{r['reply_ms']['p99']:.0f} k{r['work_kept']['min']*100:.1f}"
        f" stolen{r.get('stolen_cores', -1):.1f} {r['state'][:6]} {'V' if r['verified'] else str(r['problems'])[2:40]}")
    if t: line += f" t{t['admitted']:.2f}/{t['first_bytes']:.2f}/{t['bytes']['last']:.2f}"
    if p.changed: line += f" n{p.changed}"
    if "table" in words and t: line += "\n" + re.sub(r"(\.\d\d)\d+", r"\1", json.dumps(t, separators=(",", ":")).replace('"', ""))
    if "trace" in opt:
        rows = analyse.read(env["TRACE"])
        line += "\n" + analyse.phases(rows) + ("\n" + analyse.stalls(rows, int(opt["trace"])) if opt["trace"] != "0" else "")
        if perf: line += "\n" + analyse.profile("/tmp/data-p.perf", rows, *map(int, opt["perf"].split(",")))
    return line


def safely(spec):
    began = time.time()
    try: out = one(spec.strip())
    except Exception as e: out = f"{spec} {e!r}"
    print(out, f"[{time.time() - began:.0f}]", flush=True)


def run(line, until=1e18):
    for step in filter(None, re.split("[;\n]", line)):
        if time.time() > until: break
        threads = [threading.Thread(target=safely, args=(x,)) for x in step.split(" & ")]
        for x in threads: x.start()
        for x in threads: x.join()


if not sys.argv[1].isdigit():
    run(sys.argv[1])
    sys.exit()
# Each call runs the next line, within so many seconds of the first call.
with open("/tmp/turns.count", "a") as f: print(time.time(), file=f)
calls = open("/tmp/turns.count").read().split()
run(open(here + "/turns.txt").read().splitlines()[len(calls) - 1], float(calls[0]) + int(sys.argv[1]))
