{{- $name := include "coldpage.name" . }}
{{- $memory := printf "%dMi" (div (mul 5 (include "coldpage.mebibytes" .Values.memoryLimit)) 4) -}}
# Pod names are stable, and so are node ids: placement depends on them, and each leaves a lease
# object in the store. The autoscaler sets `replicas`.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "coldpage.labels" . | nindent 4 }}
spec:
  serviceName: {{ $name }}-nodes
  podManagementPolicy: Parallel
  # A restarted node receives databases 10 s after it has joined.
  minReadySeconds: 15
  selector:
    matchLabels: {{- include "coldpage.selectorLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- merge (include "coldpage.labels" . | fromYaml) .Values.podLabels | toYaml | nindent 8 }}
      {{- $annotations := dict "prometheus.io/scrape" "true" "prometheus.io/port" (toString .Values.metricsPort) }}
      annotations: {{- mergeOverwrite $annotations .Values.podAnnotations | toYaml | nindent 8 }}
    spec:
      serviceAccountName: {{ $name }}
      automountServiceAccountToken: false
      # Service links would add variables that start with COLDPAGE_.
      enableServiceLinks: false
      # A drain has three phases that --drain-timeout limits, one of them after --drain-time. The
      # last 30 s are for ending the lease and erasing the cache.
      terminationGracePeriodSeconds: {{ add .Values.drainTimeSeconds (mul 3 .Values.drainTimeoutSeconds) 30 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # A hard constraint would keep the pods of a failed zone from starting in another.
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "coldpage.selectorLabels" $ | nindent 14 }}
        {{- end }}
      {{- $zoneSelector := empty .Values.zone | ternary dict (dict "topology.kubernetes.io/zone" .Values.zone) }}
      nodeSelector: {{ merge $zoneSelector .Values.nodeSelector | toJson }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity: {{ toJson .Values.affinity }}
      priorityClassName: {{ .Values.priorityClassName | quote }}
      {{- with .Values.image.pullSecrets }}
      imagePullSecrets:
        {{- range . }}
        - name: {{ . | quote }}
        {{- end }}
      {{- end }}
      containers:
        - name: coldpage
          image: {{ print .Values.image.repository ":" (.Values.image.tag | default .Chart.AppVersion) | quote }}
          imagePullPolicy: {{ .Values.image.pullPolicy }}
          args:
            - serve
            {{- include "coldpage.options" . | nindent 12 }}
            {{- range .Values.extraArgs }}
            - {{ include "coldpage.escapeArgument" . }}
            {{- end }}
          env:
            {{- include "coldpage.environment" . | nindent 12 }}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - {name: api, containerPort: {{ .Values.port }}}
            - {name: metrics, containerPort: {{ .Values.metricsPort }}}
          readinessProbe:
            httpGet: {path: /health, port: api, scheme: {{ include "coldpage.scheme" . | upper }}}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          # /health fails while a node has no lease, which a restart does not repair.
          livenessProbe:
            httpGet: {path: /metrics, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          # Before it listens, a node scans its cache and erases the databases that were deleted.
          startupProbe:
            httpGet: {path: /metrics, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          resources:
            requests:
              cpu: {{ .Values.cpus }}
              memory: {{ $memory }}
              {{- if eq .Values.cache.type "emptyDir" }}
              ephemeral-storage: {{ .Values.cache.volumeSize }}
              {{- end }}
            limits:
              memory: {{ $memory }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          terminationMessagePolicy: FallbackToLogsOnError
          volumeMounts:
            - {name: cache, mountPath: /var/cache/coldpage}
            - {name: temporary, mountPath: /tmp}
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /etc/coldpage/tls, readOnly: true}
            {{- end }}
            {{- range .Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: temporary, emptyDir: {}}
        {{- if eq .Values.cache.type "ephemeral" }}
        - name: cache
          ephemeral:
            volumeClaimTemplate:
              spec: {{- include "coldpage.cacheClaim" . | nindent 16 }}
        {{- else if eq .Values.cache.type "emptyDir" }}
        # With a sizeLimit, one tenant's large sort could get the pod evicted.
        - {name: cache, emptyDir: {}}
        {{- end }}
        {{- with .Values.tlsSecret }}
        - {name: tls, secret: {secretName: {{ . | quote }}, defaultMode: {{ 0440 }}}}
        {{- end }}
        {{- range .Values.volumes }}
        - {{ toJson . }}
        {{- end }}
  {{- if eq .Values.cache.type "persistent" }}
  # No purge can reach the volume of a removed node.
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete, whenScaled: Delete}
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec: {{- include "coldpage.cacheClaim" . | nindent 8 }}
  {{- end }}
