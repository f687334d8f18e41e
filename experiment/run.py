"""Usage: run.py BIN old|new disk|tmpfs [NAME=VALUE...]"""
import json,os,re,shutil,subprocess,sys,glob,time,tempfile
bin_,kind,where=sys.argv[1:4]
env=dict(os.environ,**dict(a.split('=') for a in sys.argv[4:]))
text=open(os.path.dirname(os.path.abspath(__file__))+'/wave.toml').read()
if kind=='old': text=re.sub(r'(?m)^populated_memory.*\n','',text).replace('[run]','[run]\ntwo_steps = true')
root=tempfile.mkdtemp(dir='/dev/shm' if where=='tmpfs' else None)
trace=tempfile.mkdtemp(dir='/dev/shm'); env['FLOW_TRACE']=trace
open(root+'/s.toml','w').write(text)
def stat(): return [int(x) for x in open('/sys/block/vda/stat').read().split()]+[int(x) for x in open('/proc/stat').readline().split()[1:9]]
p=subprocess.Popen([bin_+'/handoff','bench','run',root+'/s.toml','--dir',root+'/r','--json'],env=env,stdout=open(trace+'.json','w'),stderr=open(trace+'.err','w'))
samples=[];t0=time.monotonic()
while p.poll() is None: samples.append((time.monotonic(),stat())); time.sleep(.25)
print('##',*sys.argv[2:],'wall %d'%(time.monotonic()-t0))
def q(v,*ps):
    v=sorted(v); return '/'.join('%.3g'%v[min(len(v)-1,int(p*len(v)))] if v[min(len(v)-1,int(p*len(v)))]<1000 else '%d'%v[min(len(v)-1,int(p*len(v)))] for p in ps) if v else '-'
try:
    r=json.load(open(trace+'.json')); f=r['bystanders']['flush_p99_ms']
    print('pause %.1f/%.1f stall %.0f flush %.1f>%.1f drain %.1f viol %s left %s abort %s'%(r['pause_ms']['p50'],r['pause_ms']['p99'],r['all_guests']['longest_stall_ms'],f['before'],f['during'],r['drain_seconds'],r['violation_count'],r['vms_left_behind'],r['migrations']['aborted']))
    B=[];S=[]
    for n in glob.glob(trace+'/*'):
        for l in open(n):
            w=l.split(); (B if w[0]=='B' else S).append([int(x) for x in w[1:]])
    if B and not env.get('BRIEF'):
        sw=sorted(b[0] for b in B if b[3]==0 and b[4]>0); end=sw[-len(sw)//100]; start=end-r['drain_seconds']*1e6
        D=[b for b in B if start<=b[0]<=end]; d=(end-start)/1e6
        print('shards',len(glob.glob(trace+'/*')),'target',q([b[6]/1024 for b in D],.1,.5,.9),'fixed',q([b[7]/1e3 for b in D],.1,.5,.9),'segwait',q([s[1]/1e3 for s in S if start<=s[0]<=end],.9,1))
        for c in (0,1,2,'e'):
            C=[b for b in D if (b[3] if b[4] else 'e')==c]
            print(c,'%d/s %dMB/s'%(len(C)/d,sum(b[2] for b in C)/d/2**20),'KB',q([b[2]/1024 for b in C],.5,.9),'lat',q([b[1]/1e3 for b in C],.5,.9,.99,1),'q',q([b[5]/1e3 for b in C],.5,.99,1))
        W=[s for s in samples if start<=s[0]*1e6<=end]
        if len(W)>1:
            x=[(b-a)/(W[-1][0]-W[0][0]) for a,b in zip(W[0][1],W[-1][1])]
            print('dev w/s %d MB/s %d await %.2f flush/s %d %.2fms disc/s %d util %d idlecpu %.1f'%(x[4],x[6]/2048,x[7]/max(x[4],1),x[15],x[16]/max(x[15],1),x[11],x[9]/10,(x[20]+x[21])/100))
        n=12;rows=[[b for b in D if int((b[0]-start)/d/1e6*n)==i] for i in range(n)]
        print('MB/s',*['%d'%(sum(b[2] for b in R)/d*n/2**20) for R in rows]); print('lat',*[q([b[1]/1e3 for b in R],.5) for R in rows]); print('uq',*['%d'%max([b[5]/1e3 for b in R if b[3]<2]+[0]) for R in rows])
except Exception as e:
    print('ERROR',repr(e),open(trace+'.err').read()[-500:])
if env.get('KEEP'): print(root,trace)
else:
    shutil.rmtree(root);shutil.rmtree(trace);os.remove(trace+'.json');os.remove(trace+'.err')
    if where=='disk': os.sync()
