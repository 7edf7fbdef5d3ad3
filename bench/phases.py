"""Throwaway: splits hand-overs by the core thread's marks."""
import sys,bisect,array,collections as C
d=sys.argv[1]
w=sorted(tuple(map(int,l.split(','))) for l in open(d+'/hand-overs-0.csv').readlines()[1:])
a=array.array('Q',open(sys.argv[2],'rb').read()); T=a[0::2]; n=bisect.bisect(T,0,key=lambda x:x==0); T=T[:n]; V=a[1:2*n:2]
nm={}
def name(v): return nm.get(v&0xffffffff) or nm.setdefault(v&0xffffffff,(v&0xffffffff).to_bytes(4,'little').decode().strip())
N=[name(v) for v in V]
W=[];top=0
for i in range(n):
    if N[i]=='writ': top=max(top,T[i]-(V[i]>>32)); W.append((top,T[i]))
def show(title,ws):
    s=C.Counter()
    for r,e in ws:
        j=bisect.bisect(W,(r-500,0)); end=min(e,W[j][1]) if j<len(W) else e
        s['CLIENT']+=e-end; i=bisect.bisect(T,r)
        while r<end: x=min(T[i],end); s[N[i]]+=x-r; r=x; i+=1
    print(title,f"{s.total()/len(ws)/1e3:.0f}:",' '.join(f"{k}={v/len(ws)/1e3:.0f}" for k,v in s.most_common(13) if v>s.total()/100))
o=sorted(w,key=lambda x:x[1]-x[0]); k=len(o)
show('p40-60',o[k*4//10:k*6//10:5]); show('p98-99.5',o[k*98//100:k*995//1000])
lo,hi=bisect.bisect(T,w[0][0]),bisect.bisect(T,w[-1][0]); S=(T[hi-1]-T[lo])/1e9
tot,cnt,lump,ln=C.Counter(),C.Counter(),C.Counter(),C.Counter()
for i in range(lo,hi):
    x=T[i]-T[i-1]; tot[N[i]]+=x; cnt[N[i]]+=1
    if x>1e5 and N[i]!='wake': lump[N[i]]+=x; ln[N[i]]+=1
print('ms/s(n)',' '.join(f"{k}={v/S/1e6:.0f}({cnt[k]/S:.0f})" for k,v in tot.most_common(15)))
print('lumps',' '.join(f"{k}={v/S/1e6:.1f}({ln[k]/S:.0f})" for k,v in lump.most_common(8)))
