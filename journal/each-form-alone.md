# Each form alone, by the whole coalition

A model ran these. Figures are simulated, listed, on `clean`, from one run each. The build had the inlets and the probe pools, and also trial changes to the census and to how shortened routes are followed. So they are leads, and not the product's figures.

    bench/forms.py evencast out --attack hide-shortening+silence-town+silence-router+flood-router+false-watch \
      --begin before --start-limit 70 --seen-after 0.5 --seconds 1 -- --nodes 200 --rate 200 --seed 14531
    bench/forms.py evencast out2 --attack hide-shortening --begin after --start-limit 70 --seen-after 60 \
      -- --nodes 100 --rate 20 --seed 14532

## From before the start, among 200
Under each of 37 forms, the early side was at most 174 us at p99, and every honest node took orders within 50 s. Four forms reached those 50 s, which is the longest wait for first sights.
Under `exit-behind-silence` some node had not said `fair` after 70 s. The busiest router got 1,155 probes a second under `anchors-left-for-one-router` and 581 under `shorter-for-a-few`, and at most 275 under any other form.

## After the start, among 100
| Form | Early side until it is seen | Last over 300 us at |
|---|---|---|
| `shorter-last-link`, `shorter-way-to-anchor`, `queue-for-detour`, `anchor-left-by-a-little` | Under 300 us | |
| `subnet-moves-home` | 178 us at p99 | 2 s |
| `anchor-left-behind`, `hop-left-in-silence`, `anchor-left-in-silence` | 50 ms | 14 to 18 s |
| `shorter-for-a-few` | 80 ms | 34 s |
| `anchor-left-unseen`, `anchors-left-for-one-router`, `forges-its-inlet` | 50 ms | 56 to 62 s |
| `anchor-left-among-decoys` | 15 ms | **Still at the end, 66 s** |

That wait is [5.1](bugs/5.1-lying-pays.md). Two results were not traced. Under `subnet-moves-home` the head start was still 144 ms after a minute, all of it on the late side. Under six forms, some honest node never said `fair`.
