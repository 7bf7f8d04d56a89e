apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "coldpage.name" . }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "coldpage.labels" . | nindent 4 }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
automountServiceAccountToken: false
