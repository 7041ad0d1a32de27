{{- $node := dict "root" . "component" "node" "subcommand" "server" }}
{{- $hasZones := eq .Values.failureDomain "zone" }}
{{- $backup := .Values.backup -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "mailrun.labels" $node | nindent 4 }}
spec:
  replicas: {{ .Values.node.replicas }}
  serviceName: {{ .Release.Name }}-nodes
  # A node is ready only with a majority, so OrderedReady would never start the second pod.
  # Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  # Lets a restarted node warm up and take its leaderships back.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "mailrun.labels" $node | nindent 6 }}
  template:
    metadata: {{- include "mailrun.podMetadata" $node | nindent 6 }}
    spec:
      {{- include "mailrun.podFields" $node | nindent 6 }}
      # A node takes up to 20 s to transfer its leaderships.
      terminationGracePeriodSeconds: 60
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "mailrun.labels" $node | nindent 18 }}
      {{- if $hasZones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          # A lost zone must not count as an empty one, or no pod could restart in the others.
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- include "mailrun.labels" $node | nindent 14 }}
      {{- end }}
      containers:
        - {{- include "mailrun.containerFields" $node | nindent 10 }}
          {{- if $hasZones }}
          # The downward API yields an empty value for a missing label, which would mean no zones.
          command:
            - bash
            - -c
            - |
              if [[ -z $POD_ZONE ]]; then
                echo "mailrun: the pod has no label topology.kubernetes.io/zone. Use Kubernetes 1.35" \
                  "or the feature gate PodTopologyLabelsAdmission, or set failureDomain=host" >&2
                exit 2
              fi
              exec mailrun "$@"
            - bash
          {{- else }}
          command: [mailrun]
          {{- end }}
          args:
            {{- include "mailrun.arguments" $node | nindent 12 }}
            - --name=$(POD_NAME)
            - --advertise=$(POD_NAME).{{ include "mailrun.nodeDomain" . }}
            - --seeds={{ include "mailrun.seeds" (dict "root" . "portOffset" 2) }}
            - --host-id=$(POD_HOST)
            {{- if $hasZones }}
            - --zone=$(POD_ZONE)
            {{- end }}
            - --data-dir=/var/lib/mailrun/data
            - --state-dir=/var/lib/mailrun-state
            {{- if or $backup.s3.location $backup.claimName }}
            - --backup-interval={{ $backup.interval }}
            - --backup-retention={{ $backup.retention }}
            - {{ include "mailrun.quoteArgument" (print "--backup-location=" (default "/var/lib/mailrun-backups" $backup.s3.location)) }}
            {{- end }}
            {{- if $backup.s3.location }}
            - {{ include "mailrun.quoteArgument" (print "--backup-s3-endpoint=" $backup.s3.endpoint) }}
            - {{ include "mailrun.quoteArgument" (print "--backup-s3-region=" $backup.s3.region) }}
            - --backup-s3-credentials=/etc/mailrun/backup/s3-credentials
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- if $hasZones }}
            - {name: POD_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
            {{- end }}
            # For client commands under "kubectl exec".
            - {name: MAILRUN_URL, value: "{{ ternary "http" "https" .Values.insecurePlaintext }}://127.0.0.1:{{ .Values.port }}"}
            {{- if .Values.credentialsSecret }}
            - {name: MAILRUN_CA_FILE, value: /etc/mailrun/credentials/ca.crt}
            - {name: MAILRUN_TOKEN_FILE, value: /etc/mailrun/credentials/node.token}
            {{- end }}
          ports:
            - {name: http, containerPort: {{ .Values.port }}}
            - {name: sdk, containerPort: {{ add .Values.port 1 }}}
            - {name: peer, containerPort: {{ add .Values.port 2 }}}
          volumeMounts:
            {{- include "mailrun.volumeMounts" . | nindent 12 }}
            - {name: data, mountPath: /var/lib/mailrun}
            - {name: state, mountPath: /var/lib/mailrun-state}
            {{- if $backup.claimName }}
            - {name: backups, mountPath: /var/lib/mailrun-backups}
            {{- else if $backup.s3.location }}
            - {name: backup-credentials, mountPath: /etc/mailrun/backup, readOnly: true}
            {{- end }}
      volumes:
        {{- include "mailrun.volumes" . | nindent 8 }}
        # On the host's disk, so it outlives a reboot and is in no volume snapshot. A second claim
        # could be restored together with the data, and would then confirm the outdated disk.
        - {name: state, emptyDir: {}}
        {{- if $backup.claimName }}
        - {name: backups, persistentVolumeClaim: {claimName: {{ quote $backup.claimName }}}}
        {{- else if $backup.s3.location }}
        - name: backup-credentials
          secret:
            secretName: {{ quote $backup.s3.credentialsSecret }}
            defaultMode: 288
            items: [{key: s3-credentials, path: s3-credentials}]
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.node.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.node.storage.size }}}}
---
# Gives each pod its name. Peers must resolve it before the pod can become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "mailrun.labels" $node | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "mailrun.labels" $node | nindent 4 }}
  ports:
    - {name: http, port: {{ .Values.port }}, targetPort: http}
    - {name: sdk, port: {{ add .Values.port 1 }}, targetPort: sdk}
    - {name: peer, port: {{ add .Values.port 2 }}, targetPort: peer}
---
# The HTTP API and the console of the ready nodes.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "mailrun.labels" $node | nindent 4 }}
spec:
  selector: {{- include "mailrun.labels" $node | nindent 4 }}
  ports:
    - {name: http, port: {{ .Values.port }}, targetPort: http}
---
# Any two nodes can be the majority of a partition. An unready node may still vote, so the budget
# keeps the default unhealthyPodEvictionPolicy.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "mailrun.labels" $node | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "mailrun.labels" $node | nindent 6 }}
