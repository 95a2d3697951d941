#!/usr/bin/python3
"""x.py [-p] [-t] [-v] [-b N] [-c CPUS] [-m MULT] [-e K=V] BIN SCENARIO SCALE [flags]: one drain, in brief."""
import argparse, csv, json, os, re, signal, subprocess as sp, sys, tempfile, time, threading, shutil
ap = argparse.ArgumentParser()
ap.add_argument("-p", default=""); ap.add_argument("-t", type=int, default=0); ap.add_argument("-v", action="store_true")
ap.add_argument("-b", type=int, default=0); ap.add_argument("-c"); ap.add_argument("-m", type=float, default=1)
ap.add_argument("-e", action="append", default=[]); ap.add_argument("-l", type=float, default=60); ap.add_argument("-k")
ap.add_argument("-x", type=int, default=0); ap.add_argument("-w", default=""); ap.add_argument("-n", type=int, default=14); ap.add_argument("-g", action="store_true")
ap.add_argument("bin"); ap.add_argument("scenario"); ap.add_argument("scale"); ap.add_argument("flags", nargs=argparse.REMAINDER)
ap.add_argument("-T", default="tick,guests,control-in,control-out,bulk-in,bulk-out,work,housekeeping,sync,outbound,inbound")
ap.add_argument("-z", type=float, default=0)
a = ap.parse_args()
d = tempfile.mkdtemp(prefix="crowds-")
text = open(a.scenario if "/" in a.scenario else f"scenarios/{a.scenario}.toml").read()
if a.m != 1:
    text = re.sub(r"count = (\d+)", lambda m: f"count = {max(2, int(int(m[1]) * a.m))}", text)
if a.m > 1 or "ROOM=1" in a.e:
    text = re.sub(r'memory = "(\d+)GiB"', lambda m: f'memory = "{int(m[1]) * 6}GiB"', text)
open(f"{d}/s.toml", "w").write(text)
pin = ["taskset", "-c", a.c] if a.c else []
env = dict(os.environ, **dict(e.split("=") for e in a.e))
if a.x: env["X_DIR"] = d
cmd = pin + [f"{a.bin}/caravan", "bench", f"{d}/s.toml", "--scale", a.scale, "-ojson", "--timeline", f"{d}/t.csv"] + a.flags
if a.k: cmd += ["--keep-logs", a.k]
at_start = {}
p = sp.Popen(cmd, stdout=open(f"{d}/out", "w"), stderr=sp.PIPE, text=True, env=env)
perf, busy, timer, last = None, [], None, ""
def calm():
    global perf
    for b in busy: b.kill(); b.wait()
    busy.clear()
    if perf: perf.send_signal(signal.SIGINT); perf.wait(); perf = None
for line in p.stderr:
    last = line.strip() or last
    if line.startswith("Measuring"):
        busy += [sp.Popen(pin + ["sh", "-c", "while :; do :; done"]) for _ in range(a.b)]
        if a.p:
            os.mkfifo(f"{d}/ctl")
            perf = sp.Popen(["perf", "record", "-q", "-k", "mono", "-F", "499", "-D", "-1", "--control", f"fifo:{d}/ctl", "-a", "-o", a.p, "-e", "cpu-clock", "--no-buildid"] + (["-g"] if a.g else []), stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    if line.startswith("Draining"):
        if perf:
            def go():
                while not os.path.exists(f"{d}/t.csv") and p.poll() is None: time.sleep(0.01)
                open(f"{d}/ctl", "w").write("enable\n")
            threading.Thread(target=go, daemon=True).start()
        timer = threading.Timer(a.l, lambda: p.send_signal(signal.SIGTERM)); timer.daemon = True; timer.start()
    if line.startswith("Verifying"):
        timer.cancel(); calm()
        if not a.v: time.sleep(a.z); p.send_signal(signal.SIGTERM)
p.wait(); calm(); time.sleep(1 + 3 * (a.m > 1))
rows = list(csv.DictReader(open(f"{d}/t.csv"))) if os.path.exists(f"{d}/t.csv") else []
name = f"{os.path.basename(a.scenario)}x{a.m:g} {a.scale} {' '.join(a.flags + a.e)}{f' b{a.b}' if a.b else ''}".replace(" --rtt 0ms", "")
if not rows: print(name, "NO ROWS", last[:200]); shutil.rmtree(d); sys.exit(1)
cpu = [k for k in rows[0] if k.endswith("processor_seconds")]
F = float; e = rows[-1]
first = {}
for r in rows: first.setdefault(r["state"][:4], F(r["seconds"]))
worst = max(rows, key=lambda r: F(r["longest_wait_ms"]))
extra = ""
try:
    j = json.load(open(f"{d}/out"))
    extra = f" V={j['verified']} x{j['over_floor'] or 0:.2f} st{j['stall_ms']['max']:.0f}/{j['stall_ms']['median']:.0f} k{100*j['work_kept']['min']:.0f} rc{j['migration']['recalls']} {j['migration']['mode']} {j['migration']['reason'][:150]}"
except Exception: pass
print(f"{name}: {e['state'][:6]} {F(e['seconds']):.2f} [{' '.join(f'{k[:2]}{v:.2f}' for k, v in list(first.items())[1:])}] w{F(worst['longest_wait_ms']):.0f}@{F(worst['seconds']):.1f} {F(e['wire_bytes'])/1e6:.0f}/{F(e['reverse_wire_bytes'])/1e6:.0f}MB cpu{F(e[cpu[0]]):.1f}+{F(e[cpu[1]]):.1f} stl{F(e['stolen_seconds']):.1f}{extra}")
if a.x and os.path.exists(f"{d}/log"):
    ev, holds = {}, []
    for l in open(f"{d}/log"):
        if l.startswith("PLAN"): print(l[4:], end=""); continue
        k, n, t = l.split()
        (ev.setdefault(n, []).append(int(t)) if k == "E" else holds.append((n, int(t))))
    t0 = ev.pop("begin")[0]; T = lambda t: f"{(t - t0) / 1e9:.2f}"
    print(" " + " ".join(n + T(v[0]) + (f"-{T(v[-1])}" if T(v[-1]) != T(v[0]) else "") for n, v in ev.items()))
    end = t0 + F(e["seconds"]) * 1e9; late = [int(h[0].split(":")[1]) for h in holds if h[1] > end]
    print(f" after: {len(late)} holds, {sum(late)} ms, most {max(late, default=0)}"); holds = [h for h in holds if h[1] <= end]
    holds = sorted(sorted((h for h in holds if h[1] > t0), key=lambda h: -int(h[0].split(":")[1]))[:8], key=lambda h: h[1])
    print(" " + " ".join(f"{n}@{T(t)}" for n, t in holds))
    ev["end"] = [end]
    for lo, hi in (("sadm", "dmap"), ("spau", "dovd" if "dovd" in ev and ev["dovd"][0] > ev["spau"][0] else "end")):
      lo_t, hi_t = ev.get(lo, [end])[0], ev.get(hi, [end])[0]
      for f in sorted(os.listdir(d)):
        if a.x > 1 and re.fullmatch(r"t\.\d+", f):
            snaps = {}
            for l in open(f"{d}/{f}"):
                if len(w := l.split()) == 4 and l.endswith("\n"): snaps.setdefault(int(w[3]), {})[w[0]] = (int(w[1]), int(w[2]))
            A, B = (min(snaps, key=lambda s: abs(s - t)) for t in (lo_t, hi_t))
            c = sorted(((n, t - snaps[A].get(n, (0, 0))[0], k - snaps[A].get(n, (0, 0))[1]) for n, (t, k) in snaps[B].items()), key=lambda c: -c[1])
            c = [x for i, x in enumerate(c) if x[2] and (i < a.x or ":n" in x[0])]
            print(f" {lo}-{hi} {(B - A) / 1e9:.1f}s {f[-1]}: " + " ".join(f"{n}={t / 1e6:.0f}/{k}" for n, t, k in c))
if a.p and a.w:
  try:
    import collections
    agents = None
    ev["begin"] = [t0]; ev["end"] = [t0 + int(F(e["seconds"]) * 1e9)]
    out = sp.run(["perf", "script", "-i", a.p, "-F", "comm,pid,time,ip,sym"], capture_output=True, text=True, errors="replace").stdout
    samples = [(m[1].strip(), F(m[3]) * 1e9, m[4], int(m[2])) for m in re.finditer(r"^(.*?)\s+(\d+)\s+(\d+\.\d+):\s+\w+ (.*)$", out, re.M)]
    short = lambda s: re.sub(r"caravan::|\(anonymous namespace\)::|std::|absl::debian3::|functional_internal::|policy::|protocol::|__", "", s)[:36]
    for w in a.w.split(","):
        lo, hi = (ev.get(n, ev["end"])[0] for n in w.split(":"))
        some = [x for x in samples if lo <= x[1] < hi]
        comms = collections.Counter(x[0] for x in some)
        print(f" <{w}> " + " ".join(f"{c[-8:]}={n * 2}" for c, n in comms.most_common(10)))
        agents = {y[3] for y in some if y[0] == "tick"}
        for c in a.T.split(","):
          for pid in sorted({x[3] for x in some if x[0] == c and x[3] in agents}):
            syms = collections.Counter(short(x[2]) for x in some if x[0] == c and x[3] == pid)
            if sum(syms.values()) > 15: print(f"  {c}{pid % 10}={2 * sum(syms.values())}: " + " ".join(f"{k}={n * 2}" for k, n in syms.most_common(a.n) if n > 1))
  except Exception as failure: print("profile failed", repr(failure))
  pass
if a.t:
    step = max(1, len(rows) // a.t)
    for i in range(0, len(rows), step):
        g = rows[i:i + step]; r = g[-1]
        print(f" {F(r['seconds']):.2f} {r['state'][:4]} {F(r['wire_bytes'])/1e6:.0f}/{F(r['reverse_wire_bytes'])/1e6:.0f} left{F(r['remaining_bytes'])/1e6:.0f} d{F(r['dirty_bytes_per_s'])/1e6:.0f} L{r['vms_lent']} T{r['vms_throttled']} ck{r['checkpoints']} w{max(F(x['longest_wait_ms']) for x in g):.0f} c{F(r[cpu[0]]):.1f}+{F(r[cpu[1]]):.1f}")
shutil.rmtree(d)
