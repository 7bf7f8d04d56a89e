# Required: the store's URL, such as s3://BUCKET/PREFIX. Nodes that share it form one fleet.
store: ""

# Required: the name of a Secret with the key COLDPAGE_TOKEN. Its optional keys are
# COLDPAGE_JWT_KEY, COLDPAGE_SECONDARY_TOKEN and COLDPAGE_SECONDARY_JWT_KEY.
authSecret: ""

# The name of a Secret with tls.crt, tls.key and ca.crt, for clients and peers. The certificate must
# name *.NAME-nodes.NAMESPACE.svc and the clients' host.
tlsSecret: ""

image:
  # Required: where you have pushed the result of `make image`, without a tag.
  repository: ""
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  # Names of Secrets.
  pullSecrets: []

# The autoscaler keeps the number of nodes in this range. Equal values fix it.
minReplicas: 3
maxReplicas: 12
# Of `cpus`. Keep it below 80, where a node starts to hand databases over.
targetCpuPercent: 60

# The pod's CPU request, and --threads. There is no CPU limit, because throttling pauses a node.
cpus: 4
# --memory-limit, in Mi or Gi. The pod's request and limit are a quarter higher, for the kernel's
# socket buffers, the program's code and short peaks.
memoryLimit: 8Gi

cache:
  # ephemeral:  a claim that is deleted with its pod, so the pod can restart in any zone.
  # persistent: a claim that keeps the cache across restarts. After a scale-in, purges fail until you
  #             run `coldpage nodes retire`. volumeSize and storageClassName cannot change later.
  # emptyDir:   the machine's own disk, of which temporary files can take 90%.
  type: ephemeral
  # --cache-size, in Mi or Gi.
  size: 16Gi
  # At least 4/3 of `size`. The remainder is for temporary files.
  volumeSize: 64Gi
  # Default: the cluster's default class.
  storageClassName: ""

# --drain-time: how long a terminating node accepts requests. It must exceed the time that Services
# and load balancers take to remove a pod.
drainTimeSeconds: 10
# --drain-timeout: how long it waits for open transactions, from the same start.
drainTimeoutSeconds: 20

# --zone. Default: the pod's label topology.kubernetes.io/zone, which Kubernetes 1.35 copies from
# its machine. A value also confines the pods to that zone.
zone: ""
# A node's id is POD.NAMESPACE. If several Kubernetes clusters share a store, give each a suffix.
nodeIdSuffix: ""
# The family of the pods' primary addresses: IPv4 or IPv6.
ipFamily: IPv4
port: 8080
# /metrics, without TLS or a token. The clients' Service does not include it.
metricsPort: 9090

service:
  # ClusterIP, NodePort or LoadBalancer. The last two need tlsSecret or allowPlaintext.
  type: ClusterIP
  # For a private network, or a load balancer that terminates TLS.
  allowPlaintext: false
  annotations: {}

# For a cloud role, such as eks.amazonaws.com/role-arn.
serviceAccountAnnotations: {}

# Further options of `coldpage serve`, such as ["--restore-window", "30d"].
extraArgs: []

# These have the form of the Kubernetes fields of the same names.
env: []
envFrom: []
volumes: []
volumeMounts: []
podAnnotations: {}
podLabels: {}
nodeSelector: {}
tolerations: []
affinity: {}
priorityClassName: ""
