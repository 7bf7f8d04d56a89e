apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "coldpage.name" . }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "coldpage.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "coldpage.selectorLabels" . | nindent 6 }}
