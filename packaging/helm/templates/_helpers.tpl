{{- define "coldpage.name" -}}
{{ contains "coldpage" .Release.Name | ternary .Release.Name (print .Release.Name "-coldpage") }}
{{- end }}

{{- define "coldpage.selectorLabels" -}}
app.kubernetes.io/name: coldpage
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "coldpage.labels" -}}
{{ include "coldpage.selectorLabels" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{- define "coldpage.scheme" -}}
{{ empty .Values.tlsSecret | ternary "http" "https" }}
{{- end }}

{{/* Converts a size in Mi or Gi to a number of MiB. */}}
{{- define "coldpage.mebibytes" -}}
{{ mul (regexFind "[0-9]+" .) (hasSuffix "Gi" . | ternary 1024 1) }}
{{- end }}

{{/* Kubernetes would expand $(NAME) in an argument, and reduce $$ to $. */}}
{{- define "coldpage.escapeArgument" -}}
{{ replace "$" "$$" . | quote }}
{{- end }}

{{- define "coldpage.nodeId" -}}
$(POD_NAME).{{ .Release.Namespace }}{{ with .Values.nodeIdSuffix }}.{{ . }}{{ end }}
{{- end }}

{{/*
The options of `coldpage serve` that follow from the values. A node advertises its address, because
DNS caches keep that of a replaced pod. A certificate can only have its name.
*/}}
{{- define "coldpage.options" -}}
{{- $isIpv6 := eq .Values.ipFamily "IPv6" }}
{{- $listenHost := $isIpv6 | ternary "[::]" "0.0.0.0" }}
{{- $host := $isIpv6 | ternary "[$(POD_IP)]" "$(POD_IP)" }}
{{- if .Values.tlsSecret }}
{{- $host = printf "$(POD_NAME).%s-nodes.%s.svc" (include "coldpage.name" .) .Release.Namespace }}
{{- end -}}
- --node-id={{ include "coldpage.nodeId" . }}
- --listen={{ $listenHost }}:{{ .Values.port }}
- --metrics-listen={{ $listenHost }}:{{ .Values.metricsPort }}
- --advertise={{ include "coldpage.scheme" . }}://{{ $host }}:{{ .Values.port }}
- --threads={{ .Values.cpus }}
- --memory-limit={{ .Values.memoryLimit }}B
- --cache-dir=/var/cache/coldpage/node
- --cache-size={{ .Values.cache.size }}B
- --drain-time={{ .Values.drainTimeSeconds }}s
- --drain-timeout={{ .Values.drainTimeoutSeconds }}s
{{- if eq .Values.cache.type "persistent" }}
- --keep-cache-on-exit
{{- end }}
{{- with .Values.zone }}
- --zone={{ . }}
{{- end }}
{{- if .Values.tlsSecret }}
- --tls-cert=/etc/coldpage/tls/tls.crt
- --tls-key=/etc/coldpage/tls/tls.key
{{- end }}
{{- end }}

{{/* Commands that run through `kubectl exec` use these variables too. */}}
{{- define "coldpage.environment" -}}
- name: POD_NAME
  valueFrom: {fieldRef: {fieldPath: metadata.name}}
- name: POD_IP
  valueFrom: {fieldRef: {fieldPath: status.podIP}}
- name: COLDPAGE_ZONE
  valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
- name: COLDPAGE_STORE
  value: {{ include "coldpage.escapeArgument" .Values.store }}
{{- range list "TOKEN" "JWT_KEY" "SECONDARY_TOKEN" "SECONDARY_JWT_KEY" }}
- name: COLDPAGE_{{ . }}
  valueFrom:
    secretKeyRef:
      name: {{ $.Values.authSecret | quote }}
      key: COLDPAGE_{{ . }}
      optional: {{ ne . "TOKEN" }}
{{- end }}
{{- if .Values.tlsSecret }}
- name: COLDPAGE_CA_FILE
  value: /etc/coldpage/tls/ca.crt
{{- end }}
{{- end }}

{{- define "coldpage.cacheClaim" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ .Values.cache.volumeSize }}}}
{{- with .Values.cache.storageClassName }}
storageClassName: {{ . | quote }}
{{- end }}
{{- end }}
