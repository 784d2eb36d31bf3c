import os,sys,json,subprocess,time,signal,random
OLD='bin/ledgerline-0.3.0'
def NEW(): return os.path.realpath('target/release/ledgerline')
D=os.path.abspath(sys.argv[1]); ST=[f'store-{z}{n}' for n in(1,2) for z in 'abc']; prog={}
def say(*a): print(time.strftime('%T'),*a,flush=True)
def ll(*a,b=None):
    r=subprocess.run([b or NEW(),*a,'--dir',D],capture_output=True,text=True)
    if r.returncode and a[0]!='status': say('FAILED',a,r.stdout[-300:],r.stderr[-400:])
    return r.stdout
def pid(n):
    p=int(open(f'{D}/run/{n}.pid').read().split()[0]); assert D in open(f'/proc/{p}/cmdline').read(),n+' DIED'; return p
def stop(n,how):
    p=pid(n); os.kill(p,how)
    try:
        while len(os.listdir(f'/proc/{p}/task'))>1 or open(f'/proc/{p}/cmdline').read(): time.sleep(.05)
    except OSError: pass
def restart(n,b=None,how=9,gap=0):
    b=b or os.readlink(f'/proc/{pid(n)}/exe'); say('restart',n,how,b[-8:]); stop(n,how); time.sleep(gap); ll('start',n,b=b)
def pause(ns,s):
    say('pause',ns,s); ps=[pid(n) for n in ns]; [os.kill(p,signal.SIGSTOP) for p in ps]; time.sleep(s); [os.kill(p,signal.SIGCONT) for p in ps]
def writer():
    while 1:
        try: return [n['name'] for n in json.loads(ll('status','--json'))['nodes'] if n['role']=='writer' and n['up']][0]
        except (IndexError,ValueError,KeyError): time.sleep(.3)
def healthy(): say(ll('status','--wait','25').split('\n')[0])
def chaos(secs):
    end=time.time()+secs
    while time.time()<end:
        r=random.random()
        if r<.17: restart(writer(),gap=random.choice([0,1]));time.sleep(3)
        elif r<.25: pause([writer()],random.choice([.5,4]));time.sleep(2)
        elif r<.32: say('switchover'); ll('switchover');time.sleep(2)
        elif r<.62: restart(random.choice(ST),how=random.choice([9,9,15]),gap=random.choice([0,2]))
        elif r<.8: pause(random.sample(ST,random.choice([1,2,3])),random.choice([.1,.5,2]))
        elif r<.92:
            w=writer(); ns=random.sample(ST,2); pause(ns,0); ps=[pid(n) for n in ns]; [os.kill(p,signal.SIGSTOP) for p in ps]; time.sleep(.5); restart(w); time.sleep(4); [os.kill(p,signal.SIGCONT) for p in ps]
        else:
            ns=ST+[writer()]; bs=[os.readlink(f'/proc/{pid(n)}/exe') for n in ns]; say('kill all'); [stop(n,9) for n in ns]; [ll('start',n,b=b) for n,b in zip(ns,bs)]; time.sleep(3)
        time.sleep(random.uniform(1,3))
    healthy()
exec(sys.argv[2])
