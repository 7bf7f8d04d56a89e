{{- /* Renders nothing. Refuses the values whose errors values.schema.json cannot explain. */}}
{{- $values := .Values }}
{{- $name := include "coldpage.name" . }}
{{- $errors := list }}
{{- if not $values.store }}
{{- $errors = append $errors "store is required: set it to a URL such as s3://BUCKET/PREFIX" }}
{{- end }}
{{- if not $values.authSecret }}
{{- $errors = append $errors "authSecret is required: set it to the name of a Secret with the key COLDPAGE_TOKEN" }}
{{- end }}
{{- if not $values.image.repository }}
{{- $errors = append $errors "image.repository is required: push the result of `make image` to a registry" }}
{{- end }}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,51}$" $name) }}
{{- $errors = append $errors (printf "the name %q must start with a letter, and have at most 52 characters and no dot: use another release name" $name) }}
{{- end }}
{{- if gt (include "coldpage.nodeId" . | replace "$(POD_NAME)" (printf "%s-%v" $name $values.maxReplicas) | len) 128 }}
{{- $errors = append $errors "node ids would exceed 128 characters: shorten nodeIdSuffix" }}
{{- end }}
{{- if gt (int $values.minReplicas) (int $values.maxReplicas) }}
{{- $errors = append $errors (printf "minReplicas %v exceeds maxReplicas %v" $values.minReplicas $values.maxReplicas) }}
{{- end }}
{{- if lt (include "coldpage.mebibytes" $values.memoryLimit | int) 256 }}
{{- $errors = append $errors (printf "memoryLimit %s is below 256Mi" $values.memoryLimit) }}
{{- end }}
{{- if gt (mul 4 (include "coldpage.mebibytes" $values.cache.size)) (mul 3 (include "coldpage.mebibytes" $values.cache.volumeSize)) }}
{{- $errors = append $errors (printf "cache.size %s exceeds three quarters of cache.volumeSize %s" $values.cache.size $values.cache.volumeSize) }}
{{- end }}
{{- if gt (int $values.drainTimeSeconds) (int $values.drainTimeoutSeconds) }}
{{- $errors = append $errors (printf "drainTimeSeconds %v exceeds drainTimeoutSeconds %v, which starts at the same time" $values.drainTimeSeconds $values.drainTimeoutSeconds) }}
{{- end }}
{{- if eq (int $values.port) (int $values.metricsPort) }}
{{- $errors = append $errors (printf "port and metricsPort are both %v" $values.port) }}
{{- end }}
{{- if not (or (eq $values.service.type "ClusterIP") $values.tlsSecret $values.service.allowPlaintext) }}
{{- $errors = append $errors (printf "service.type %s would carry tokens without TLS: set tlsSecret, or service.allowPlaintext" $values.service.type) }}
{{- end }}
{{- range $option := include "coldpage.options" . | fromYamlArray }}
{{- range $values.extraArgs }}
{{- if eq (splitList "=" . | first) (splitList "=" $option | first) }}
{{- $errors = append $errors (printf "extraArgs has %s, which the chart sets: change its value in values.yaml" (splitList "=" . | first)) }}
{{- end }}
{{- end }}
{{- end }}
{{- range $variable := include "coldpage.environment" . | fromYamlArray }}
{{- range $values.env }}
{{- if eq (toString .name) $variable.name }}
{{- $errors = append $errors (printf "env has %s, which the chart sets: change its value in values.yaml or its Secret" .name) }}
{{- end }}
{{- end }}
{{- end }}
{{- if $errors }}
{{- fail (print "\n- " (join "\n- " $errors)) }}
{{- end }}
