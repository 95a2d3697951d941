"""Throwaway: reads a trace and a profile."""
import bisect, collections, re, struct, subprocess
C = collections.Counter

def read(path):
    with open(path, "rb") as f:
        n = min(struct.unpack("q", f.read(32)[:8])[0], (128 << 15) - 1)
        return sorted((t / 1e6, k.decode(), name.rstrip(b"\0").decode(), v / 1e6) for t, v, k, name in struct.iter_unpack("qqc15s", f.read(32 * n)) if t)

def window(rows):
    m = {r[2]: r[0] for r in rows if r[1] == "-"}
    return m["order"], m["end"]

def phases(rows):
    lo, hi = window(rows)
    m = {r[2]: r[0] for r in rows if r[1] == "-"}
    for k in "HVM":
        ts = [r[0] for r in rows if r[1] == k]
        if ts: m[k + "0"], m[k + "9"] = ts[0], ts[-1]
    return " ".join(f"{k}{t - lo:.0f}" if k[-1].isalpha() else f"{k}:{t - lo:.0f}" for k, t in sorted(m.items(), key=lambda x: x[1]))

def stalls(rows, worst):
    lo, hi = window(rows)
    by = collections.defaultdict(list)
    for r in rows:
        if r[1].isupper() and r[1] != "V": by[r[2]].append(r[:2])
    slow = sorted((r for r in rows if r[1] == "c" and lo < r[0] < hi + 200), key=lambda r: -r[3])
    gaps, out, seen = C(), [], set()
    for i, (t, _, name, d) in enumerate(slow[:300]):
        e = by[name]
        chain = [(t - d, "<")] + e[bisect.bisect(e, (t - d,)):bisect.bisect(e, (t,))] + [(t, ">")]
        short = [chain[0]]
        for x in chain[1:]:
            if x[1] == "A" and "S" not in [y[1] for y in short]: continue
            if x[1] not in [y[1] for y in short]: short.append(x)
        for a, b in zip(short, short[1:]): gaps[a[1] + b[1]] += b[0] - a[0]
        if len(out) < worst and t // 150 not in seen:
            seen.add(t // 150)
            out.append(f"{name}@{t - d - lo:.0f} " + "".join(f"{k}{x - t + d:.0f}" for x, k in short[1:]))
    total = sum(gaps.values()) or 1
    locks = lambda k: " ".join(f"{n}{v:.0f}" for n, v in sum((C({r[2]: r[3]}) for r in rows if r[1] == k and lo < r[0] < hi), C()).most_common(5)) + f" max{max([r[3] for r in rows if r[1] == k and lo < r[0] < hi] or [0]):.0f}"
    return (f"n20={len(slow)} n50={sum(r[3] > 50 for r in slow)} " + " ".join(f"{k}{100 * v / total:.0f}" for k, v in gaps.most_common(8)) + " | " + "; ".join(out) + " | held " + locks("h"))

def profile(path, rows, step, until, top):
    lo, hi = window(rows)
    out = subprocess.run(["perf", "script", "-i", path, "--time", f"{lo/1e3:.6f},{hi/1e3:.6f}", "-F", "comm,pid,time,ip,sym,dso,period"], capture_output=True, text=True).stdout
    s = []
    for l in out.splitlines():
        m = re.match(r"\s*(.+?)\s+(\d+)\s+([\d.]+):\s+(\d+)\s+\w+ (.*) \((.*)\)$", l)
        if not m: continue
        name = m[6].split("/")[-1].split(".")[0][3:] if m[5] == "[unknown]" else re.sub(r"caravan::|\(anonymous namespace\)::|std::|absl::\w+::|_avx.*|_erms", "", m[5]).split("<")[0].split("::")[-1].strip("_")[:16]
        s.append((m[1], int(m[2]), float(m[3]) * 1e3 - lo, int(m[4]) / 1e9, name))
    first = next(r[1] for r in s if r[0] == "work")
    pids = {r[1] for r in s if r[0] == "work"}
    by, line = collections.defaultdict(C), collections.defaultdict(C)
    for comm, pid, t, p, name in s:
        side = ("S" if pid == first else "D") if pid in pids else ""
        by[side + comm][name] += p
        if side and t < until: line[int(t // step)][side + ":" + name] += p * 1e3 / step
    text = [f"{who} {sum(c.values()):.1f}: " + " ".join(f"{k}={v:.1f}" for k, v in c.most_common(top) if v >= .05) for who, c in sorted(by.items(), key=lambda x: -sum(x[1].values()))[:10] if sum(c.values()) > .3]
    text += [f"{b * step} {sum(c.values()):.1f} " + " ".join(f"{k}={v:.1f}" for k, v in c.most_common(4)) for b, c in sorted(line.items())]
    return "\n".join(text)
