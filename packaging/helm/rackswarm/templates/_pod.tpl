{{/* Each template takes the root context with the key Role: tracker, origin or agent. */}}

{{- define "rackswarm.port" -}}
{{ eq .Role "tracker" | ternary 7070 7071 }}
{{- end }}

{{/* SecurityContext, if set, overrides fields of the container's securityContext. */}}
{{- define "rackswarm.containerDefaults" -}}
{{- $restricted := dict "allowPrivilegeEscalation" false "readOnlyRootFilesystem" true "capabilities" (dict "drop" (list "ALL")) -}}
image: {{ printf "%s:%s" .Values.image.repository .Values.image.tag | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext: {{ mergeOverwrite $restricted (.SecurityContext | default dict) | toJson }}
{{- end }}

{{- define "rackswarm.args" -}}
- {{ .Role }}
- {{ printf "--fleet=%s" .Values.fleet | quote }}
- --credentials=/etc/rackswarm/node
- --listen=0.0.0.0:{{ include "rackswarm.port" . }}
- --metrics-listen=0.0.0.0:7080
{{- if ne .Role "tracker" }}
- --config=/etc/rackswarm/topology/topology.toml
- {{ printf "--tracker=%s" (include "rackswarm.trackerAddresses" .) | quote }}
{{- end }}
{{- if eq .Role "origin" }}
- --node-name=$(POD_NAME)
- --advertise=$(POD_NAME).{{ include "rackswarm.domain" . }}:{{ include "rackswarm.port" . }}
{{- end }}
{{- if eq .Role "agent" }}
- --data-dir=/var/lib/rackswarm
- --node-name=$(NODE_NAME)
- {{ printf "--channel=%s" (join "," .Values.agent.channels) | quote }}
{{- /* By default, a kubelet evicts pods below 10% of nodefs and 15% of imagefs. */}}
{{- if not (regexMatch "(^|\x00)--reserve-space(=|\x00|$)" (join "\x00" .Values.agent.extraArgs)) }}
- --reserve-space=20%
{{- end }}
{{- if .Values.agent.ephemeral }}
- --ephemeral
- --expire-after={{ .Values.agent.expireAfter }}
{{- end }}
{{- else }}
{{- /* The top directory of a persistent volume belongs to root. */}}
- --data-dir=/var/lib/rackswarm/{{ .Role }}
{{- end }}
{{- if and (eq .Role "origin") (not (regexMatch "(^|\x00)--retain-releases(=|\x00|$)" (join "\x00" .Values.origin.extraArgs))) }}
- --retain-releases={{ .Values.origin.retainReleases }}
{{- end }}
{{- range (get .Values .Role).extraArgs }}
{{- /* The labels of labelsFromNode are in the file of --config, and either flag would replace them. */}}
{{- if and (eq $.Role "agent") $.Values.agent.labelsFromNode (regexMatch "^--(label|config)(=|$)" (toString .)) }}
{{- fail (printf "agent.extraArgs has %q, which would discard agent.labelsFromNode; label the Nodes, and copy each label with agent.labelsFromNode" .) }}
{{- end }}
{{- if and (ne $.Role "tracker") (regexMatch "^--config(=|$)" (toString .)) }}
{{- fail (printf "%s.extraArgs has %q, which would discard the site and rack of the Node; pass each setting as a flag" $.Role .) }}
{{- end }}
- {{ quote . }}
{{- end }}
{{- end }}

{{- define "rackswarm.pod" -}}
{{- $values := get .Values .Role -}}
metadata:
  labels: {{- include "rackswarm.labels" . | nindent 4 }}
  annotations: {{ toJson $values.podAnnotations }}
spec:
  automountServiceAccountToken: false
  {{- /* Service links would define variables with the prefix of rackswarm's flags. */}}
  enableServiceLinks: false
  imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
  priorityClassName: {{ quote $values.priorityClassName }}
  nodeSelector: {{ merge (dict "kubernetes.io/os" "linux") $values.nodeSelector | toJson }}
  tolerations: {{ toJson $values.tolerations }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  {{- if ne .Role "agent" }}
  topologySpreadConstraints:
    {{- range list "kubernetes.io/hostname" .Values.topology.rackLabel .Values.topology.siteLabel | compact | uniq }}
    - topologyKey: {{ quote . }}
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "rackswarm.labels" $ | nindent 10 }}
    {{- end }}
  {{- else if $values.hostNetwork }}
  hostNetwork: true
  dnsPolicy: ClusterFirstWithHostNet
  {{- end }}
  {{- if ne .Role "tracker" }}
  serviceAccountName: {{ include "rackswarm.prefix" . }}-topology
  initContainers:
    - name: topology
      {{- include "rackswarm.containerDefaults" . | nindent 6 }}
      args:
        - kubernetes-topology
        - --node-name=$(NODE_NAME)
        - --output-file=/etc/rackswarm/topology/topology.toml
        {{- range $key, $value := .Values.topology }}
        {{- if $value }}
        - {{ printf "--%s=%s" (kebabcase $key) $value | quote }}
        {{- end }}
        {{- end }}
        {{- range $key, $nodeLabel := $values.labelsFromNode }}
        - {{ printf "--copy-label=%s=%s" $key $nodeLabel | quote }}
        {{- end }}
      env:
        - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
      volumeMounts:
        - {name: topology, mountPath: /etc/rackswarm/topology}
        - {name: service-account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
    {{- if eq .Role "agent" }}
    {{- /* The kubelet creates a hostPath as root, and does not apply fsGroup to it. */}}
    {{- $asRoot := dict "runAsNonRoot" false "runAsUser" 0 "capabilities" (dict "add" (list "CHOWN")) }}
    - name: chown-data
      {{- include "rackswarm.containerDefaults" (dict "Values" .Values "SecurityContext" $asRoot) | nindent 6 }}
      command: [chown, "65532:65532", /var/lib/rackswarm]
      volumeMounts:
        - {name: data, mountPath: /var/lib/rackswarm}
    {{- end }}
  {{- end }}
  containers:
    - name: {{ .Role }}
      {{- include "rackswarm.containerDefaults" . | nindent 6 }}
      args: {{- include "rackswarm.args" . | nindent 8 }}
      env:
        - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: NODE_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      ports:
        - {name: rackswarm, containerPort: {{ include "rackswarm.port" . }}}
        - {name: metrics, containerPort: 7080}
      readinessProbe:
        httpGet: {path: /readyz, port: metrics}
        periodSeconds: 5
        timeoutSeconds: 5
      resources: {{ toJson $values.resources }}
      volumeMounts:
        - {name: data, mountPath: /var/lib/rackswarm}
        - {name: credentials, mountPath: /etc/rackswarm/node, readOnly: true}
        {{- if eq .Role "agent" }}
        - {name: tmp, mountPath: /tmp}
        {{- end }}
        {{- if ne .Role "tracker" }}
        - {name: topology, mountPath: /etc/rackswarm/topology, readOnly: true}
        {{- end }}
  volumes:
    - name: credentials
      secret:
        secretName: {{ quote .Values.credentialsSecret }}
        defaultMode: 288 # 0440
        items:
          - {key: authority.crt, path: authority.crt}
          - {key: identity.pem, path: identity.pem}
    {{- if ne .Role "tracker" }}
    - {name: topology, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
    - name: service-account
      projected:
        sources:
          - serviceAccountToken: {path: token, expirationSeconds: 600}
          - configMap: {name: kube-root-ca.crt, items: [{key: ca.crt, path: ca.crt}]}
    {{- end }}
    {{- if eq .Role "agent" }}
    - {name: tmp, emptyDir: {}} # for hooks
    - name: data
      hostPath: {path: {{ quote $values.hostPath }}, type: DirectoryOrCreate}
    {{- end }}
{{- end }}
