# Answers that the judge had flagged on old desktops

**How it showed.** In two runs over many machines the judge flagged [1,017 and 24 answers](../decisions/old-desktops.md). One was put down to a filling process that had given up, and one to the machines' clocks. A reading of
6f2fd36 found that nobody had checked either, and the records are gone.

**What was done.** `homes` ran again with old desktops, on one machine and so on one clock, with a site cut, healed, and another choked. The build was `27c1008`.

```sh
cobble-lab run homes --nodes 24 --scale 0.1 --set desktops.operations=150 --set desktops.memory_mib=512 --seconds 40
```

**The judge flagged none of 769,099 requests,** for 124,174 keys, and the replicas were equal 19 s after the load. So there was nothing to trace, and nothing was changed. The old runs stay no evidence either way.

The run still fails the lab's gate: 161 requests got `SlowDown` after the healing, when a compiler had begun to share the machine. That was not traced. It is a fifth of the old run's nodes, and one run.

The report, in part:

```
homes: 24 nodes in 12 sites, 800 PUT/s and 3000 GET/s, on 32 cores of AMD EPYC, 125 GiB

Waits at connected sites, ms
phase    request     count  failed  after, p99  p50   p99   p99.9  worst 5 s    worst site  trip  p99 in trips
healthy  small GET  112362       0           -   72   264     321        276     perth 310   256          1.03
healthy  small PUT   30265       0           -  169   352     562        388     perth 409   256          1.37
healthy  large GET    7818       0           -  111   466     623        507     perth 575   256          1.82
healthy  large PUT    1840       0           -  552   829    1285       1138  nairobi 1297   256          3.24
healthy  DELETE       1581       0           -  173   479     696        600    recife 682   269          1.78
healthy  LIST          122       0           -  136   437     469        469     perth 469   243          1.80
cut      small GET   98430       0           -  116   306     337        308     perth 311   300          1.02
cut      small PUT   26821       0           -  185   381     697        418     perth 415   300          1.27
cut      large GET    7046       0           -  133   433     579        502     perth 572   300          1.44
cut      large PUT    1689       0           -  556   810    1267       1127     perth 862   300          2.70
cut      DELETE       1411       0           -  193   490     800        598     perth 800   300          1.63
cut      LIST          108       0           -  161   420     491        491     perth 491   300          1.40
healed   small GET  111668     120        1004  137  1353  failed       2680    perth 2144   269          5.03
healed   small PUT   29902      31        1024  233  1752  failed       3420    perth 2909   269          6.51
healed   large GET    7728       6        2624  162  1980    3766       3366     lyon 2899   269          7.36
healed   large PUT    1814       1         882  704  3612    4590       4386    perth 4386   269         13.43
healed   DELETE       1548       3         693  245  1996  failed     failed  perth failed   269          7.42
healed   LIST          134       0           -  316  2233    2313       2313  nairobi 2313   256          8.72
choked   small GET   99812       0           -  156   880    1384       1092  nairobi 1344   269          3.27
choked   small PUT   26665       0           -  255  1299    1794       1696  nairobi 1494   269          4.83
choked   large GET    7115       0           -  175  1293    1836       1780  nairobi 1795   279          4.64
choked   large PUT    1720       0           -  760  2400    3194       3078  nairobi 2820   269          8.92
choked   DELETE       1470       0           -  268  1322    1908       1908   denver 1566   269          4.91
choked   LIST          103       0           -  363  1794    1829       1829   athens 1829   269          6.67

```
