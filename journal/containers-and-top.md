# Containers, and seeing what is busy

## The image and the manifests

One image has every program and Debian's etcd, which is the only version that has been tested. The manifests use 4+2, because each restart of an update spends one of the `m` losses.
No container engine was at hand, so these stood in:

| what | how it was tried |
|---|---|
| The Dockerfile's second stage | Its `RUN` line ran in a minimal Debian 12 root. A cluster, a gateway with TLS and users, `top` and a change of secret then ran there as user 10001. |
| The manifests' form | kube-apiserver 1.34.3 took them with strict validation, and with no warning under the `restricted` policy. |
| Their commands and probes | `manifests-roll-under-load` restarted all 14 pods as processes. None of 400,000 requests failed, and the longest took 213 ms. |

`docker build`, a kubelet, the cluster's DNS, volumes, the NetworkPolicy, disruption budgets and a real memory limit were not run. Nor has Grafana loaded the dashboard, though a test asks Prometheus each of its queries.

With 1,800 encrypted clients a server had 28 to 31 MiB beside its region of 512, and checked its cgroup for 34. A cgroup also counts its code and the kernel's sockets, which were not measured, so it now asks for 66.

## The busiest keys

Servers know no keys. Counting in each client would show reads too, but would cost every request, and needs a way to collect the counts. So `top` reads 4 MiB of random chunks from the logs for each screen, and sees only writes. While nobody runs it, nothing is done.

Under the main job on 8 cores, at ab7a61bc, the servers took these CPU-seconds in alternate windows of 10 s:

| without `top` | with it | `top` itself |
|---|---|---|
| 5.06 | 5.08 | 0.08 |
| 3.87 | 4.03 | 0.07 |
| 6.27 | 5.54 | 0.08 |

The servers' share is lost in that noise.
