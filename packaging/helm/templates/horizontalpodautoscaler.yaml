# It also exists for a fixed size. A change between it and the StatefulSet's own `replicas` would
# reset that field to 1.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ include "coldpage.name" . }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "coldpage.labels" . | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ include "coldpage.name" . }}}
  minReplicas: {{ .Values.minReplicas }}
  maxReplicas: {{ .Values.maxReplicas }}
  metrics:
    - type: ContainerResource
      containerResource:
        name: cpu
        container: coldpage
        target: {type: Utilization, averageUtilization: {{ .Values.targetCpuPercent }}}
  behavior:
    # A new node takes a minute to receive its databases, and its preload uses CPU time.
    scaleUp:
      stabilizationWindowSeconds: 60
      policies: [{type: Percent, value: 100, periodSeconds: 120}]
    # The databases of a removed node are cold on their next one.
    scaleDown:
      stabilizationWindowSeconds: 600
      policies: [{type: Pods, value: 1, periodSeconds: 120}]
