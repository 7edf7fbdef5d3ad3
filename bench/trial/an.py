import sys,os,struct,bisect,collections as C
d=sys.argv[1]; show=int(sys.argv[2]) if len(sys.argv)>2 else 0
def load(n):
    out=[]
    for h,a,b,c in struct.iter_unpack('4Q',open(f'{d}/{n}','rb').read()):
        if not h: break
        out.append((h&255,h>>8&255,h>>16&65535,h>>32,a/1e3,b/1e3,c/1e3))
    return out
q=lambda v:'/'.join(f'{sorted(v)[min(len(v)-1,int(len(v)*p))]:.0f}' for p in(.5,.9,.99,1)) if v else '-'
P=load('plan'); T={int(n):load(n) for n in os.listdir(d) if n!='plan'}
t0=P[0][4]+2.2e6
P=[e for e in P if e[5]>t0]; span=(P[-1][5]-t0)
print('plan wait',q([e[5]-e[4] for e in P if e[0]==5]),'run',q([e[6]-e[5] for e in P if e[0]==5]),'give',q([e[6]-e[5] for e in P if e[0]==6]),'n',q([e[2] for e in P if e[0]==5]))
late=[(b[6]-b[4]-220,a) for a,b in zip(P,P[1:]) if a[0]==5 and b[0]==6 and b[6]>b[4]+220]
print('over:',' '.join(f'{l:.0f}(w{a[5]-a[4]:.0f},r{a[6]-a[5]:.0f},n{a[2]})' for l,a in late[:6]))
B=C.defaultdict(list); use=C.Counter(); cnt=C.Counter(); ev=C.Counter(); over=[]; sl=[]
for r,es in T.items():
    for e in es:
        if not t0<e[5]<t0+span: continue
        if e[0]==1: B[e[3]].append((e[6]-e[4],e[2],e[4],r))
        if e[0]==2: sl.append(e[6]-e[4])
        if e[0]==4 and e[6]>e[4]: over.append(e[6]-e[4])
        use[e[0]]+=e[6]-e[5]; cnt[e[0]]+=e[2]; ev[e[0]]+=1
print(' '.join(f'{n}:{use[k]/span:.2f}c,{use[k]/max(1,cnt[k]):.1f}us,{cnt[k]/max(1,ev[k]):.1f}g' for k,n in((1,'keys'),(2,'shards'),(3,'seal'))),f'sleeps {ev[4]/span*1e6:.0f}/s over',q(over),'shardlate',q(sl))
bad=[];hs=[]
for i,v in B.items():
    v.sort(reverse=True);n=0
    for l,c,due,r in v:
        n+=c
        if n>=40: hs.append(l);bad.append((l,due,i)); break
print('late99',q(hs))
bad.sort(reverse=True); ends={r:[e[6] for e in es] for r,es in T.items()}
seen=[];why=[]
for l,due,i in bad[:max(8,show)*3]:
    if any(abs(due-s)<3000 for s in seen): continue
    seen.append(due); s=C.Counter(); lines=[]
    for r in sorted(T):
        es=T[r]; k=bisect.bisect(ends[r],due); mine=C.Counter(); last=due; cpus=[]; longest=0
        for e in es[max(k,0):]:
            a,b=max(e[5],last),min(e[6],due+l)
            if a>last: mine['gap']+=min(a,due+l)-last
            if a>=due+l: break
            if e[1] not in cpus: cpus.append(e[1])
            if b>a:
                if e[0]==4:
                    o=max(0,b-max(a,e[4])); mine['over']+=o; mine['asleep']+=b-a-o
                else: mine['stall' if e[6]-e[5]>120 else ' KSA'[e[0]]]+=b-a
                last=b
        s+=mine; lines.append(f'   {r} cpu{cpus} '+' '.join(f'{k}={v:.0f}' for k,v in mine.items()))
    why.append(f'{l:.0f}:'+','.join(f'{k[:2]}{v/l:.1f}' for k,v in s.items() if k!='asleep' and v/l>.15))
    if len(seen)<=show: print(f'{l:.0f} us at {(due-t0)/1e3:.1f} burst {i}'); print('\n'.join(lines))
print(' '.join(why[:4]))
