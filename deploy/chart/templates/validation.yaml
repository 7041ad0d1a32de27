{{- /* Renders nothing. It refuses the combinations that values.schema.json cannot explain. */}}
{{- if not (regexMatch "^[a-z]([a-z0-9-]{0,42}[a-z0-9])?$" .Release.Name) }}
{{- fail "The release name prefixes Services and pods. It must start with a letter, and have no dot and at most 44 characters" }}
{{- end }}

{{- if and .Values.credentialsSecret .Values.insecurePlaintext }}
{{- fail "Set credentialsSecret or insecurePlaintext, not both" }}
{{- else if not (or .Values.credentialsSecret .Values.insecurePlaintext) }}
{{- fail (printf `credentialsSecret is required. To create it:
  mailrun credentials create secrets --hosts '%[1]s,%[1]s-gateway,*.%[2]s.svc,*.%[3]s'
  kubectl --namespace %[2]s create secret generic %[1]s-credentials --from-file secrets/node
Then add --set credentialsSecret=%[1]s-credentials` .Release.Name .Release.Namespace (include "mailrun.nodeDomain" .)) }}
{{- end }}

{{- if eq (int .Values.node.replicas) 2 }}
{{- fail "node.replicas must be 1 or at least 3, because two nodes stop if either fails" }}
{{- end }}

{{- if and (eq .Values.failureDomain "zone") (semverCompare "<1.33.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail (printf "failureDomain=zone needs Kubernetes 1.35, which gives a pod the zone label of its host, but the version is %s. Upgrade it, or set failureDomain=host" .Capabilities.KubeVersion.Version) }}
{{- end }}

{{- range list "advertise" "backup-interval" "backup-location" "backup-retention" "backup-s3-credentials" "backup-s3-endpoint" "backup-s3-region" "credentials" "data-dir" "host-id" "insecure-plaintext" "listen" "name" "port" "seeds" "state-dir" "webhooks" "witness-dir" "zone" }}
{{- if hasKey $.Values.node.settings . }}
{{- fail (printf "node.settings must not contain %q, which the chart controls" .) }}
{{- end }}
{{- end }}

{{- with .Values.backup }}
{{- if and .s3.location .claimName }}
{{- fail "Set backup.s3.location or backup.claimName, not both" }}
{{- else if and (or .s3.location .s3.endpoint .s3.credentialsSecret) (not (and .s3.location .s3.endpoint .s3.credentialsSecret)) }}
{{- fail "Backups to S3 need backup.s3.location, backup.s3.endpoint and backup.s3.credentialsSecret" }}
{{- end }}
{{- end }}
