{{- range $role := list "tracker" "origin" }}
{{- $values := get $.Values $role }}
{{- $context := dict "Role" $role "Values" $.Values "Release" $.Release }}
{{- $name := printf "%s-%s" (include "rackswarm.prefix" $) $role }}
{{- $labels := include "rackswarm.labels" $context }}
{{- if $values.replicas }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $values.replicas }}
  serviceName: {{ $name }}
  # A tracker may need the others to become ready.
  podManagementPolicy: Parallel
  # Longer than an election, so that an update restarts one voter at a time.
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template: {{- include "rackswarm.pod" $context | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote $values.storage.size }}}}
        {{- with $values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
{{- /* A budget for one replica would permit every eviction, except that of an unready pod. */}}
{{- if gt (int $values.replicas) 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
{{- end }}
{{- range $index := until (int $values.replicas) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-{{ $index }}
  labels: {{- $labels | nindent 4 }}
  {{- $annotations := deepCopy $.Values.service.annotations }}
  {{- with $.Values.service.domain }}
  {{- $_ := set $annotations "external-dns.alpha.kubernetes.io/hostname" (printf "%s-%d.%s" $name $index .) }}
  {{- end }}
  annotations: {{ toJson $annotations }}
spec:
  type: {{ $.Values.service.type }}
  {{- with $.Values.service.loadBalancerSourceRanges }}
  loadBalancerSourceRanges: {{ toJson . }}
  {{- end }}
  # A pod catches up through the connections that it accepts, before it is ready.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ $name }}-{{ $index }}
  ports:
    - {name: rackswarm, port: {{ include "rackswarm.port" $context }}, targetPort: rackswarm}
{{- end }}
{{- end }}
