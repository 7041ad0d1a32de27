# The container image and the Helm chart

Mailrun had advice for Kubernetes on four pages and no manifest. Several Kubernetes defaults are wrong for it: an ordered start never
reaches a majority, a pod does not know its zone, and a new pod looks like a restored disk. No container engine was available.

## How a pod learns its zone

| Option | Result |
|---|---|
| One StatefulSet for each zone, with node affinity | Right on every version. But one `helm upgrade` updates the three sets at once, which stops a pod in each zone and so a majority of some partitions |
| The zone by ordinal | The scheduler does not follow it, so it is a guess |
| An init container that reads its Node | Needs a ClusterRole, a token in a pod that holds the cluster's keys, and the API server at every start |
| The provider's metadata service | Differs for each provider, and is often blocked for pods |
| **The pod's label `topology.kubernetes.io/zone`, through the downward API** | Chosen. The admission plugin `PodTopologyLabels` copies it from the Node when the pod is bound (KEP-4742: alpha in 1.33, on by default from 1.35) |

A missing label yields an empty variable, and an empty `--zone` means a cluster without zones. So the container's command refuses it.
The chart refuses versions before 1.33 when it renders; it cannot see the feature gate.

`minDomains: 3` would refuse a cluster in two zones. It is omitted: with six pods and one zone down, the scheduler would take the minimum as 0, and
a restarted pod could not return to its own zone. That is from reading, and was not run.

## Where `state-dir` lives

| Option | Result |
|---|---|
| The data volume | Is rolled back with the data, so it shows nothing |
| `hostPath` | Outlives a pod, but the standard `restricted` forbids it, and the kubelet creates it for root |
| A second claim | Follows the pod. But a restore of a namespace returns both claims, and the old file then confirms the old disk |
| **`emptyDir`** | Chosen. It survives a reboot of the host, and is in no volume snapshot. After a move, peers and clients confirm the disk |

The cost is one case that needs `confirm-disk`: every pod and client is replaced while one node stays away.

A recursive `chown` or SELinux relabel changes the ctime of `format`, which a node takes for restored files. `OnRootMismatch` prevents the first.
A fixed level prevents the second, because the runtimes' relabel function skips files that have the label (from its source; not run).

## Ordered restarts and rolling updates

A readiness probe that passes without a majority would let `OrderedReady` start a stopped cluster. It would also let an update go on past a pod
that reaches no peer. So readiness is unchanged, the chart uses `Parallel`, and the 503 now names the one condition that fails.

`Parallel` has a gap that I did not expect. Without the feature gate `MaxUnavailableStatefulSet`, which is off in 1.35.4 to 1.36, the controller deletes
the highest outdated pod although a lower one is down. Disruption budgets apply only to evictions.

| Option | Result |
|---|---|
| A `pre-upgrade` Job that waits for a settled cluster | Blocks every upgrade that is the repair, and tools that render the chart themselves run it before the first install |
| A `preStop` hook that waits for the peers | Ends with the grace period, and delays every uninstall |
| **`lookup` of the pods when Helm renders** | Chosen. It refuses exactly the unsafe order, and also a scale-down of a ready member. It does not cover `helm template` or a failure during the update |

Either way the cost is a pause of some partitions, never data.

## The AOT cache did not survive an image

The launcher passed `-cp lib/*`, which the JVM expands in directory order. After `cp -a` of `lib/` to a tmpfs at the same path, the JVM refused the cache: "The name of
app classpath [1] does not match". Every host that unpacks an image can have another order. The launcher now sorts the jars.

## `ProcSubset=pid`, a second time

An earlier fix tolerated the hidden boot ID, with a unit test. The reproduction still failed: the reading of volume IDs calls `Files.getFileStore`,
which needs `/proc/mounts`. `MountEntry` reads `/proc/self/mounts` instead. No test in `make test` mounts `/proc` that way, since that needs root.

## Runs against a control plane

Two runs, outside `make test`, used etcd and the API server, controller manager and scheduler of Kubernetes 1.34.3 with the feature gate, and Helm 4.2. The
namespace enforced `restricted`. Seven Nodes in three zones had zonal volumes. A script stood in for the kubelet: each pod's unchanged command ran as user 10001
with a read-only root, in its own mount and network namespaces, with a new IP address and boot ID. `/opt/mailrun` came from the Dockerfile's first `RUN`, executed by a
shell (126 s). Everything shared three cores. One sender posted about eight events a second through a gateway, and retried errors.

| Step | Run 1 | Run 2 |
|---|---|---|
| Rolling update by `helm upgrade`, mostly `minReadySeconds` | 108 s; 871 sends, no error, at most 0.25 s | 138 s; 988 sends, no error, at most 0.27 s |
| A pod is replaced while another is down, until ready | 6.5 s | 9.0 s |
| All nodes are replaced, until ready | 9.5 s | 10.5 s |
| Growth to four nodes, and back | 206 sends, no error | 261 sends, no error |
| A volume is emptied, until ready | Not run | 9.0 s, no error |
| All pods are replaced, and one stays away | Not run | Waited, and served after `confirm-disk` |
| Stored against acknowledged events | Not compared: the script had a wrong parameter | 1,565 of 1,565, each once |

Both runs refused an upgrade beside an unready pod, and the scale-down of a member. The first also showed that a second eviction gets 429. No node reported an
unusable AOT cache. A reboot of a host, a restored volume and the loss of a zone were not run.

A wrong guess in the test: it read the hosts from `cluster status` as soon as all pods were ready, and got those of earlier pods. A controller records a new
host only after its own warm-up, so the test waits for that.
