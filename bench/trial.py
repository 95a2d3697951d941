import json, os, subprocess, sys, re
from concurrent.futures import ThreadPoolExecutor
n = int(open("/tmp/turn").read()) if os.path.exists("/tmp/turn") else 0
open("/tmp/turn", "w").write(str(n + 1))
B = os.environ.get("BIN", "build/bin")
lum = open("scenarios/lumenfield.toml").read()
open("/tmp/real.toml", "w").write(lum.replace("[[template]]", '[[template]]\ncontent = "file"'))
for name, path in (("ridle", "/tmp/real.toml"), ("pidle", "scenarios/packed.toml")):
    text = re.sub(r"(?m)^(writes_per_s|burst).*$", "", open(path).read())
    open(f"/tmp/{name}.toml", "w").write(text.replace("[[guests]]", "[[guests]]\nwrites_per_s = 0"))
def one(spec):
    w = spec.split()
    if w[0] == "clients":
        p = subprocess.run(["timeout", "240", "bench/clients", w[1]], capture_output=True, text=True)
        return p.stdout.strip() + p.stderr[-200:]
    path = next(p for p in (f"scenarios/{w[0]}.toml", f"bench/{w[0]}.toml", f"/tmp/{w[0]}.toml") if os.path.exists(p))
    env = dict(os.environ, **{f"X_{x}": "1" for x in w[2:] if x.isupper()})
    flags = [y for x in w[2:] if x.startswith("--") for y in x.split("=")]
    if w[0] in ("real", "packed", "ridle", "pidle"):
        flags += ["--content-file", os.environ.get("IMG", "/tmp/memory.img")]
    p = subprocess.run(["timeout", "150", f"{B}/caravan", "bench", path, "--scale", w[1], "-ojson", *flags], env=env, capture_output=True, text=True)
    try:
        r = json.loads(p.stdout); m = r["migration"]; s = r["drain_seconds"]
        return (f"{spec}: {s:.2f}s x{r['over_floor']:.3f} fp{r['footprint_bytes']>>20} w{r['wire_bytes']>>20}/{r['reverse_wire_bytes']>>20}"
          f" k{r['work_kept']['min']*100:.0f} st{r['stall_ms']['max']:.0f} c{r['source']['agent_processor_seconds']/s:.1f} r{m['recalls']} z{r['stolen_cores']:.0f} {'' if r['verified'] else r['problems']}")
    except Exception as e:
        return f"{spec} FAILED {e!r} {p.stderr[-150:]}"
for group in sys.argv[1].split(";"):
    specs = [s.strip() for s in group.split(",")]
    specs = [s.lstrip("012") for s in specs if not s[0].isdigit() or s[0] == str(n)]
    with ThreadPoolExecutor() as pool:
        for line in pool.map(one, specs):
            print(line, flush=True)
