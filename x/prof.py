#!/usr/bin/python3
# prof.py DATA [N]: processor seconds by process, thread and symbol
import subprocess,sys,collections as C,re
N=int(sys.argv[2]) if len(sys.argv)>2 else 14
t=C.defaultdict(C.Counter)
for l in subprocess.run(['perf','script','-i',sys.argv[1],'-F','comm,pid,period,ip,sym,dso','-G'],capture_output=True,text=True).stdout.splitlines():
    m=re.match(r'\s*(\S+)\s+(\d+)\s+(\d+)\s+\w+ (.*) \((.*)\)$',l)
    if not m or m[1] not in('bulk-in','bulk-out','work','control-in','control-out','tick','guests'): continue
    d=m[5].split('/')[-1]; s=d.split('.')[0] if re.match('libcrypto|libssl|libxx|libIPS|libprotob|.vdso',d) or m[4]=='[unknown]' else re.sub(r'caravan::|\(anonymous namespace\)::|absl::debian3::functional_internal::InvokeObject','',m[4])[:26]
    t[m[2],m[1]][s]+=int(m[3])/1e9
for k in sorted(t):
    if sum(t[k].values())>.15: print(k[0][-2:],k[1],'%.2f:'%sum(t[k].values()),', '.join('%s %.2f'%x for x in t[k].most_common(N)))
