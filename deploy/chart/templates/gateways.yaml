{{- if .Values.gateway.replicas }}
{{- $gateway := dict "root" . "component" "gateway" "subcommand" "gateway" -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "mailrun.labels" $gateway | nindent 4 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  strategy:
    type: RollingUpdate
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {{- include "mailrun.labels" $gateway | nindent 6 }}
  template:
    metadata: {{- include "mailrun.podMetadata" $gateway | nindent 6 }}
    spec:
      {{- include "mailrun.podFields" $gateway | nindent 6 }}
      terminationGracePeriodSeconds: 60
      topologySpreadConstraints:
        - topologyKey: {{ get (dict "zone" "topology.kubernetes.io/zone" "host" "kubernetes.io/hostname") .Values.failureDomain }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "mailrun.labels" $gateway | nindent 14 }}
      containers:
        - {{- include "mailrun.containerFields" $gateway | nindent 10 }}
          command: [mailrun]
          args:
            {{- include "mailrun.arguments" $gateway | nindent 12 }}
            - --addresses={{ include "mailrun.seeds" (dict "root" . "portOffset" 1) }}
          ports:
            - {name: http, containerPort: {{ .Values.port }}}
          # Proxies remove a terminating pod asynchronously, and SIGTERM makes it refuse requests.
          lifecycle: {preStop: {sleep: {seconds: 10}}}
          volumeMounts: {{- include "mailrun.volumeMounts" . | nindent 12 }}
      volumes: {{- include "mailrun.volumes" . | nindent 8 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "mailrun.labels" $gateway | nindent 4 }}
  annotations: {{ toJson .Values.gateway.service.annotations }}
spec:
  type: {{ .Values.gateway.service.type }}
  selector: {{- include "mailrun.labels" $gateway | nindent 4 }}
  ports:
    - {name: http, port: {{ .Values.port }}, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "mailrun.labels" $gateway | nindent 4 }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "mailrun.labels" $gateway | nindent 6 }}
{{- end }}
