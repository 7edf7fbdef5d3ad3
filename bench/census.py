import glob,re,collections,os
names={int(a):b for a,b in re.findall(r"^ +(\d+) ([A-Z]\w+) ",open("crates/wire/src/frames.rs").read(),re.M)}
def name(i):
    return "out"+names.get(i,str(i)) if i<256 else "in"+names.get(i-256,str(i)) if i<512 else "wakeDatagram wakeIcmp wakeRung wakeTimer noSleep whole probes".split()[i-512]
t=collections.Counter();fs=glob.glob("/dev/shm/census/*")
for f in fs:
    rows=[dict((int(a),int(b)) for a,b in(w.split(":") for w in l.split()[1:])) for l in open(f)];os.remove(f)
    n=lambda r:r.get(257,0)+r.get(258,0)
    on=[r for r in rows if n(r)>max(map(n,rows))/3][1:-1]
    for r in on:
        for k,v in r.items(): t[name(k)]+=2*v/len(on)/len(fs)
print("per node/s:",*(f"{k}={v:.0f}" for k,v in t.most_common() if v>=2))
