import sys,os,subprocess,glob,csv,re,shutil,json,collections
sys.path.insert(0,'benchmarks'); import rush; from scorecard import table
case,*kv=sys.argv[1].split(','); env=dict(x.split('=') for x in kv)
T='/dev/shm/roomy-x'; K=env.get('K','/tmp')+'/roomy-k'
for d in T,K: shutil.rmtree(d,ignore_errors=True); os.makedirs(d)
o=subprocess.run(f'python3 -B -m scorecard --setup roomy --case {case} --bin target/measure --keep {K} --seed {env.get("S",1)}',shell=True,env={**os.environ,**env,'X_TRACE':T,'PYTHONPATH':'benchmarks'},capture_output=True,text=True)
print(sys.argv[1],*['='.join(l.split()[:2]) for l in o.stdout.splitlines() if '<=' in l and not('unpaid' in l and ' met' in l)], o.stderr[-200:] if o.returncode else '', re.findall('kind=(\w+)',o.stdout))
t0=int(open(T+'.t0').read()); ev=[]
for f in glob.glob(T+'/*'):
    h,*ls=open(f).read().splitlines(); m=re.findall(r'shard-(\d+)-seat-(\d)',h)
    if m:
        for l in ls:
            t,k,*a=l.split(); ev.append(((int(t)-t0)/1e3,k,m[0][0],m[0][1],a))
ev.sort(); run=glob.glob(K+'/*/run')[0]
fs=[(int(r['at_us'])/1e3,(int(r['answered_us'] or 1e9)-int(r['at_us']))/1e3,r['shard']) for r in csv.DictReader(open(run+'/requests.csv')) if r['op']=='pay']
rep=json.load(open(run+'/report.json')); print('vc',rep['view_changes'],'late',rep['lab']['late_ms']['p99'],'cpu',round(rep['cpu_us_per_transfer']['validators'] or 0))
def q(v,d=0,ps=(.5,.99,1)):
    v=sorted(v); return '/'.join(f'{v[min(len(v)-1,int(p*len(v)))]:.{d}f}' for p in ps) if v else '-'
ph=table.read('roomy').cases[case].phases; st=[s/1e3 for s in rush.starts_us(ph)]
def stat(n,a,b):
    e=[x for x in ev if a<=x[0]<b]; g=lambda k:[int(x[4][0])/1e3 for x in e if x[1]==k]; iv=[]
    for s in '0123':
        p=[x[0] for x in e if x[1]=='P' and x[2]==s]; iv+=[y-x for x,y in zip(p,p[1:])]
    P=[x[4] for x in e if x[1]=='P']; sh=lambda i:100*sum(p[i]!='0' for p in P)//max(1,len(P))
    print(n[:3]+n[-6:],'w',q([f[1] for f in fs if a<=f[0]<b]),'iv',q(iv,1,(.5,.9,.99)),'R',q(g('R'),1,(.01,.5,.99)),'F',q(g('F'),0,(.5,.99)),'S',q(g('S'),1),*[f'{c}{len(g(c))}:'+q(g(c),0,(1,)) for c in 'TWB'],f'pub{sh(1)} br{sh(3)}')
for p,a,b in zip(ph,st,st[1:]):
    if case=='healthy':
        for i in range(5): stat(str(i),a+3000*i,a+3000*i+3000)
    elif 'leaders' not in case: stat(p.name,a,b)
    elif 'undone' not in p.name and p.name!='warm' and 'clock' not in p.name:
        stat(p.name,a+1200,b); z=a+200
        ws=sorted((max((f for f in fs if a<=f[0]<b and f[2]==s),key=lambda f:f[1]) for s in '0123'),key=lambda f:-f[1])
        for w in ws[:4 if 'late' in p.name or 'kill' in p.name else 1]:
            e=[x for x in ev if z<=x[0]<z+600 and x[2]==w[2]]; k=lambda c:[x for x in e if x[1]==c]; V=k('V'); ts=lambda v:','.join(f'{x[0]-z:.0f}' for x in v)
            print(f' {w[1]:.0f}@{w[0]-z:.0f} D',ts(k('D')[:1]),'U',','.join(f'{x[0]-z:.0f}{x[4][0][:2]}' for x in k('U')[:5:2]),'V',ts(V[:1]),*(V[0][4][1:] if V else []),'P',*[f'{x[0]-z:.0f}:{x[4][0]}' for x in k('P') if V and x[0]>V[0][0]+12][:6])
for d in T,K: shutil.rmtree(d)
