import json,os,subprocess,sys,tempfile
from concurrent.futures import ThreadPoolExecutor as T
def sc(*sets,size="4GiB",held=False,extra="",mem=("128GiB","96GiB")):
    t=f'[source]\nmemory="{mem[0]}"\n[destination]\nmemory="{mem[1]}"\n[[template]]\nname="t"\nsize="{size}"\non_destination={str(held).lower()}\n{extra}\n'
    for i,s in enumerate(sets): t+=f'[[guests]]\nname="g{i}"\n'+('' if 'clone_of' in s else 'template="t"\n')+s.replace(' ','\n')+'\n'
    return t
TO="private_fraction=0.1 cow_fraction=1.0 split_limit=0.5 "
V={
'touch-300m':(sc("count=10 writes_per_s=2500 write_bytes=200 "+TO),"--scale 1/32 --mbit 300"),
'touch-far':(sc("count=24 writes_per_s=1000 write_bytes=16 "+TO),"--scale 1/64 --mbit 300 --rtt 20ms"),
'touch-1k':(sc("count=8 writes_per_s=2500 write_bytes=1024 "+TO),"--scale 1/32 --mbit 300"),
'touch-4g':(sc("count=6 writes_per_s=3000 write_bytes=64 private_fraction=0.01 cow_fraction=1.0 split_limit=0.1",held=True,mem=("16GiB","16GiB")),"--scale 1 --mbit 300"),
'count-200m':(sc("count=12 writes_per_s=2000 write_bytes=128 zipf=0"),"--scale 1/64 --mbit 200"),
'count-far':(sc("count=20 writes_per_s=1500 write_bytes=8 zipf=0.6"),"--scale 1/64 --mbit 300 --rtt 30ms"),
'count-one':(sc("count=1 writes_per_s=25000 write_bytes=64 zipf=0.3"),"--scale 1/12 --mbit 300"),
'count-uneven':(sc("count=2 writes_per_s=10000 write_bytes=32 zipf=0.3","count=12 writes_per_s=100"),"--scale 1/64 --mbit 200"),
'coll-1k':(sc("count=12 private_fraction=0.8 private_bytes=800 private_overlap=1.0 write_bytes=64 writes_per_s=200"),"--scale 1/48 --mbit 300"),
'coll-mixed':(sc("count=8 private_fraction=0.5 private_bytes=128 write_bytes=64 writes_per_s=200","count=8 private_fraction=0.1 writes_per_s=200"),"--scale 1/32 --mbit 300"),
'coll-post':(sc("count=20 private_fraction=0.6 private_bytes=256 write_bytes=64 writes_per_s=200"),"--scale 1/48 --mbit 300 --mode postcopy"),
'coll-each':(sc("count=20 private_fraction=0.6 private_bytes=256 write_bytes=64 writes_per_s=200"),"--scale 1/48 --mbit 300 --commit each"),
'fork-deep':(sc("count=1 private_fraction=0.7 writes_per_s=50 write_bytes=64",*[f'count=4 clone_of="g{i}-0" private_fraction=0.3 private_overlap=0.9 private_bytes=200 write_bytes=64 writes_per_s=100' for i in range(3)]),"--scale 1/32 --mbit 300"),
}
for k,f in (('touching','1/16'),('counters','1/32'),('collected','1/32'),('packed','1/32 --content-file /tmp/memory.img')): V[k]=(open(f'scenarios/{k}.toml').read(),'--scale '+f)
def run(n):
    text,flags=V[n]
    with tempfile.NamedTemporaryFile('w',suffix='.toml') as f:
        f.write(text); f.flush()
        d=subprocess.run([os.environ.get('CARAVAN_BIN','build/bin')+'/caravan','bench',f.name,'-ojson',*flags.split()],capture_output=True,text=True)
    if not d.stdout: return print(n,'FAILED',d.stderr[-200:],flush=True)
    r=json.loads(d.stdout); m=r['migration']
    print(n,'' if r['verified'] and r['state']=='committed' else 'BAD '+str(r['problems'])[:150],f"{r['drain_seconds']:.1f}s x{r['over_floor']:.3f} st{r['stall_ms']['max']:.0f} k{r['work_kept']['min']*100:.0f} {r['footprint_bytes']>>20}/{r['wire_bytes']>>20}/{r['reverse_wire_bytes']>>20} {m['mode']} r{m['recalls']}",m['strategy'] if os.environ.get('V') else '',flush=True)
if __name__=='__main__':
    with T(int(os.environ.get('P',2))) as p: list(p.map(run,sys.argv[1:] or V))
