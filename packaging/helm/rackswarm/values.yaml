# Required. The name of the fleet, which cannot change.
fleet: ""

image:
  repository: "" # required
  tag: "" # required
  pullPolicy: IfNotPresent
  pullSecrets: [] # such as [{name: registry}]

# An existing Secret with the files of the node directory from `rackswarm init`.
credentialsSecret: rackswarm-node

# The Node labels that give agents and origins their site and rack.
# On a Node without the label, the default applies. If that is empty, the pod does not start.
topology:
  siteLabel: topology.kubernetes.io/region
  rackLabel: topology.kubernetes.io/zone
  # Optional: the label of the racks that share a spine link. It is unrelated to Kubernetes Pods.
  podLabel: ""
  defaultSite: ""
  defaultRack: ""

# Each tracker and origin has its own Service, and the host name SERVICE.DOMAIN.
# Pods and operators must both resolve these names.
service:
  domain: "" # Default: NAMESPACE.svc.cluster.local. Any other is also annotated for ExternalDNS.
  type: ClusterIP # or LoadBalancer
  annotations: {}
  loadBalancerSourceRanges: []

# HOST:PORT of each tracker of the fleet that this release does not run.
externalTrackers: []

tracker:
  replicas: 3
  storage: {size: 1Gi, className: ""}
  extraArgs: []
  resources:
    requests: {cpu: 100m, memory: 256Mi}
  podAnnotations: {}
  priorityClassName: ""
  nodeSelector: {}
  tolerations: []

origin:
  replicas: 1
  # The storage must hold this many releases of each channel, a staged one and an upload: 8 of 60 GB fit into 500Gi.
  retainReleases: 6
  storage: {size: 500Gi, className: ""}
  extraArgs: []
  resources:
    requests: {cpu: 500m, memory: 512Mi}
  podAnnotations: {}
  priorityClassName: ""
  nodeSelector: {}
  tolerations: []

agent:
  channels: [default]
  # The agent's labels, each with the Node label that has its value, such as {gpu: nvidia.com/gpu.product}.
  labelsFromNode: {}
  # The data directory on each node. Its owner becomes user 65532.
  hostPath: /var/lib/rackswarm-agent
  # An ephemeral agent leaves the fleet when it stops, or after expireAfter without a report.
  ephemeral: true
  expireAfter: 5m
  # Needed if peers outside the cluster cannot reach pod addresses. Uses ports 7071 and 7080 of the node.
  hostNetwork: false
  extraArgs: []
  resources:
    requests: {cpu: 100m, memory: 256Mi}
  podAnnotations: {}
  priorityClassName: ""
  nodeSelector: {}
  tolerations:
    - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
