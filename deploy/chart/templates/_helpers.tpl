{{/* The domain under which each node's pod has its name. */}}
{{- define "mailrun.nodeDomain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The first three nodes as HOST:PORT, so that scaling restarts no pod. Takes root and portOffset. */}}
{{- define "mailrun.seeds" -}}
{{- $seeds := list }}
{{- range until (int (min 3 .root.Values.node.replicas)) }}
{{- $host := printf "%s-%d.%s" $.root.Release.Name . (include "mailrun.nodeDomain" $.root) }}
{{- $seeds = append $seeds (printf "%s:%d" $host (add $.root.Values.port $.portOffset)) }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{/* The remaining templates take root and component, which is "node" or "gateway". */}}
{{- define "mailrun.labels" -}}
app.kubernetes.io/name: mailrun
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "mailrun.podMetadata" -}}
labels: {{- include "mailrun.labels" . | nindent 2 }}
annotations: {{ toJson (get .root.Values .component).podAnnotations }}
{{- end }}

{{- define "mailrun.podFields" -}}
{{- $values := get .root.Values .component -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext: {{ toJson .root.Values.podSecurityContext }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
{{- with $values.priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- with .root.Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- end }}

{{- define "mailrun.containerFields" -}}
{{- $image := .root.Values.image }}
{{- $scheme := ternary "HTTP" "HTTPS" .root.Values.insecurePlaintext -}}
name: {{ .component }}
image: {{ printf "%s:%s" $image.repository (default .root.Chart.AppVersion $image.tag) | quote }}
imagePullPolicy: {{ $image.pullPolicy }}
resources: {{ toJson (get .root.Values .component).resources }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
# A node opens its HTTP port after it has replayed its log and migrated its store. Allow an hour.
startupProbe:
  httpGet: {path: /health/live, port: http, scheme: {{ $scheme }}}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 1800
# It depends on no peer, so the loss of a majority restarts no pod.
livenessProbe:
  httpGet: {path: /health/live, port: http, scheme: {{ $scheme }}}
  periodSeconds: 10
  timeoutSeconds: 10
  failureThreshold: 6
# A node passes once its replicas have caught up, and so can replace the next node in a majority.
readinessProbe:
  httpGet: {path: /health/ready, port: http, scheme: {{ $scheme }}}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 3
{{- end }}

{{/* Quotes an argument that contains a value. The kubelet expands $(NAME), and reduces $$ to $. */}}
{{- define "mailrun.quoteArgument" -}}
{{ replace "$" "$$" . | toJson }}
{{- end }}

{{/* Also takes subcommand. */}}
{{- define "mailrun.arguments" -}}
{{- $values := get .root.Values .component -}}
{{- range $values.jvmOptions -}}
- {{ include "mailrun.quoteArgument" (print "-J" .) }}
{{ end -}}
- {{ .subcommand }}
- --listen=0.0.0.0
- --port={{ .root.Values.port }}
- {{ ternary "--insecure-plaintext" "--credentials=/etc/mailrun/credentials" .root.Values.insecurePlaintext }}
{{- if .root.Values.webhooksSecret }}
- --webhooks=/etc/mailrun/webhooks/webhooks.conf
{{- end }}
{{- range $name, $value := $values.settings }}
{{- $text := ternary $value (toJson $value) (kindIs "string" $value) }}
- {{ include "mailrun.quoteArgument" (printf "--%s=%s" $name $text) }}
{{- end }}
{{- end }}

{{/* These two take the root itself. A Secret is mounted without subPath, so its changes arrive. */}}
{{- define "mailrun.volumeMounts" -}}
- {name: tmp, mountPath: /tmp}
{{- if .Values.credentialsSecret }}
- {name: credentials, mountPath: /etc/mailrun/credentials, readOnly: true}
{{- end }}
{{- if .Values.webhooksSecret }}
- {name: webhooks, mountPath: /etc/mailrun/webhooks, readOnly: true}
{{- end }}
{{- end }}

{{- define "mailrun.volumes" -}}
- {name: tmp, emptyDir: {}}
{{- with .Values.credentialsSecret }}
- {name: credentials, secret: {secretName: {{ quote . }}, defaultMode: 288}} # 0440
{{- end }}
{{- with .Values.webhooksSecret }}
- name: webhooks
  secret: {secretName: {{ quote . }}, defaultMode: 288, items: [{key: webhooks.conf, path: webhooks.conf}]}
{{- end }}
{{- end }}
