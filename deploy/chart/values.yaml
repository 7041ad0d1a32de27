# docs/operations/kubernetes.md explains these values, and values.schema.json validates them.

image:
  # Where you have pushed the image of deploy/Dockerfile.
  repository: mailrun
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# The Secret with the files of the "node" directory of "mailrun credentials create". Required.
credentialsSecret: ""
# Saves about 15 us of CPU for each HTTP request. Off because every pod that reaches a port then
# controls the cluster. Turn it on only in a network of trusted hosts. See journal/security.md.
insecurePlaintext: false
# A Secret whose key "webhooks.conf" has the signed webhooks.
webhooksSecret: ""

# "zone" spreads pods and replicas over zones and hosts, and "host" only over hosts.
failureDomain: zone

# A node keeps its address for life, so these two cannot change after "cluster init".
clusterDomain: cluster.local
# HTTP. The SDK uses the next port, and other nodes the one after.
port: 7420

# Permits an upgrade while a node is not ready, as when the upgrade is the repair. Off because a
# restart can then stop partitions. Set it for one upgrade only. See journal/kubernetes.md.
skipUpgradeCheck: false

node:
  # 1, or at least 3. Each needs its own host. Run "cluster remove" before you lower it.
  replicas: 3
  storage:
    size: 100Gi
    # Default: the cluster's default class. It needs volumeBindingMode: WaitForFirstConsumer.
    className: ""
  # Further settings of "mailrun server", such as "repair-delay: 5m".
  settings: {}
  jvmOptions: []
  # The page cache counts toward the memory limit. A CPU limit would throttle the node loop.
  resources:
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

gateway:
  # 0 omits the gateways and their Service.
  replicas: 2
  # The "http-" settings of "mailrun gateway".
  settings: {}
  jvmOptions: []
  resources:
    requests: {cpu: 1, memory: 1536Mi}
    limits: {memory: 1536Mi}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  service:
    type: ClusterIP
    annotations: {}

# Continuous backups go to either an S3 location or a claim.
backup:
  interval: 1m
  retention: 2d
  s3:
    # s3://BUCKET/PREFIX
    location: ""
    # https://HOST[:PORT]
    endpoint: ""
    region: us-east-1
    # A Secret whose key "s3-credentials" has "access-key-id = ..." and "secret-access-key = ...".
    credentialsSecret: ""
  # An existing PersistentVolumeClaim with the access mode ReadWriteMany.
  claimName: ""

podSecurityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  # A recursive chown or relabel changes each file's ctime, which a node takes for a restore. The
  # next two settings prevent that: without a fixed level, every new pod gets a random one.
  fsGroupChangePolicy: OnRootMismatch
  seLinuxOptions: {level: "s0:c742,c743"}
  seccompProfile: {type: RuntimeDefault}
