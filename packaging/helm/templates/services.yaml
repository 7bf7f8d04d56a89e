# For clients. It needs no session affinity, because any node continues any stream.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "coldpage.name" . }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "coldpage.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  ipFamilies: [{{ .Values.ipFamily }}]
  selector: {{- include "coldpage.selectorLabels" . | nindent 4 }}
  ports:
    - {name: api, port: {{ .Values.port }}, targetPort: api}
---
# A name for each node. Peers and Prometheus must also reach a node that is starting or draining.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "coldpage.name" . }}-nodes
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "coldpage.labels" . | nindent 4 }}
spec:
  clusterIP: None
  ipFamilies: [{{ .Values.ipFamily }}]
  publishNotReadyAddresses: true
  selector: {{- include "coldpage.selectorLabels" . | nindent 4 }}
  ports:
    - {name: api, port: {{ .Values.port }}, targetPort: api}
    - {name: metrics, port: {{ .Values.metricsPort }}, targetPort: metrics}
