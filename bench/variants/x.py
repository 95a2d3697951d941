import importlib.machinery, importlib.util, sys, os, threading, base64, time, json
l=importlib.machinery.SourceFileLoader('c','bench/clients'); c=importlib.util.module_from_spec(importlib.util.spec_from_loader('c',l)); c.__file__=os.path.abspath('bench/clients'); l.exec_module(c)
from lab import *
def probe(address, words, waits, stop):
    while not stop.is_set():
        t=now()
        try:
            while (r:=resp(address,*words,timeout=20)).startswith(b'-MOVED'): address=r.split()[2].decode()
        except OSError as e: r=b'-'+str(e).encode()
        waits.append((now()-t,t,r[:30] if r[:1]==b'-' or not r else b'')); sleep(.01)
def swamp(n='',vms=1,busy=0,loads=((160,16,1,100,4000,0),),mbit=1000,bw='',mode='auto',size='16MiB',priv=.3,v=0,rtt=0,limit=30,mem='1GiB',t=1):
    with Lab({"a":mem,"b":mem},mbit=mbit) as lab:
        A=c.make_vms(lab,t,vms,size,priv); stop=threading.Event(); W=[]
        if rtt: line=c.delay(lab,rtt/1000)
        P=[[subprocess.Popen([os.path.dirname(__file__)+'/load',a,*map(str,l)],stdin=subprocess.PIPE,stdout=subprocess.PIPE) for a in A[:busy or None]] for l in loads]
        T=threading.Thread(target=probe,args=(A[0],['SET',0,'hi'],W,stop)); T.start(); sleep(1); t0=now()
        s=lab.result(lab.bg('drain','a','--to','b','--mode',mode,'--timeout',f'{limit}s',*(['--bandwidth',bw] if bw else [])))
        sleep(1); stop.set(); T.join(); R=[[json.loads(p.communicate()[0]) for p in ps] for ps in P]
        R=[' '.join(f'{k}={x}' for k,x in (max(r,key=lambda x:x['longest'])|{k:sum(x[k] for x in r) for k in('per_s','closed','err')}).items() if x) for r in R]
        print(n,s.get('state'),round(s.get('seconds',0),1),s.get('reason','')[:150],'stall',int(s.get('stall_ms',{}).get('max',0)),'MiB',s.get('footprint_bytes',0)>>20,s.get('wire_bytes',0)>>20,'recalls',s.get('recalls'),'probe',round(max(W)[0],2),R,flush=True)
        if v: print('  ',s.get('strategy'),[(x['state'],x['start_ms'],x['length_ms']) for x in s['timeline']['spans']][:30])
        if rtt: line.close()
def lone(perf=0,n=4000):
    with Lab({"a":"512MiB","b":"512MiB"}) as lab:
        [a]=c.make_vms(lab,1,1,"256MiB",.9)
        print('rest',c.benchmark(a,1,1,n,*c.SMALL_READ))
        d=lab.begin("drain","a","--to","b","--mode","postcopy","--bandwidth","20mbit"); wait(lambda: lab.show(d).get("vms_lent")==1)
        def snap():
            o={}
            for h in 'ab':
                for p in lab.pids(h):
                    for t in os.listdir(f'/proc/{p}/task'):
                        try: s=open(f'/proc/{p}/task/{t}/schedstat').read().split(); o[h,open(f'/proc/{p}/task/{t}/comm').read().strip(),t]=(int(s[0]),int(s[2]))
                        except OSError: pass
            return o
        for w in (c.SMALL_READ,('SET','1','hi')):
            b=snap(); print('lent',c.benchmark(a,1,1,n,*w)); e=snap()
            print('  ',*[f'{k[0]}:{k[1]} {(e[k][0]-b[k][0])/n/1e3:.0f}us/{(e[k][1]-b[k][1])/n:.2f}' for k in e if k in b and e[k][0]-b[k][0]>n*2e3],sep='; ')
        if perf:
            p=subprocess.Popen(['perf','record','-g','-o','perf.data','-p',','.join(str(p) for h in 'ab' for p in lab.pids(h)),'--','sleep','4'])
            c.benchmark(a,1,1,2*n,*c.SMALL_READ); p.wait()
def four(size=512,each=5,priv=.05,cap='1100MiB',mbit=1000):
    with Lab({h:'2GiB' for h in 'acde'}|{'b':cap},mbit=mbit) as lab:
        lab.cli('template','create','t','--host','a','--size',f'{size}MiB')
        for h in 'cde': lab.cli('template','copy','t','--to',h)
        for h in 'acde':
            for i in range(each): lab.cli('vm','create',f'{h}{i}','--host',h,'--template','t','--private-fraction',priv,'--writes-per-s',50)
        t0=now(); R=[lab.result(p) for p in [lab.bg('drain',h,'--to','b') for h in 'acde']]
        print('four',round(now()-t0,1),[(r.get('state'),round(r.get('seconds',0),1),r.get('wire_bytes',0)>>20,r.get('reason','')[:90]) for r in R],flush=True)
globals()[sys.argv[1]](**eval('dict('+''.join(sys.argv[2:])+')'))
