{{- /*
Renders nothing. It refuses an upgrade that would stop a member of a majority, which the disruption
budget does not prevent. "lookup" finds no pods under "helm template".
*/}}
{{- if not .Values.skipUpgradeCheck }}
{{- $readyPods := list }}
{{- range (lookup "v1" "Pod" .Release.Namespace "").items }}
{{- $name := .metadata.name }}
{{- if and (regexMatch (printf "^%s-[0-9]+$" $.Release.Name) $name) (not .metadata.deletionTimestamp) }}
{{- range .status.conditions }}
{{- if and (eq .type "Ready") (eq .status "True") }}
{{- $readyPods = append $readyPods $name }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}

{{- /* An update starts at the highest ordinal, and before Kubernetes 1.37 ignores the lower ones. */}}
{{- $unreadyPod := "" }}
{{- range until (int .Values.node.replicas) }}
{{- $name := printf "%s-%d" $.Release.Name . }}
{{- if not (has $name $readyPods) }}
{{- $unreadyPod = $name }}
{{- else if $unreadyPod }}
{{- fail (printf "Pod %s is not ready, so a restart of %s could stop partitions. Repair it first, or set skipUpgradeCheck=true" $unreadyPod $name) }}
{{- end }}
{{- $readyPods = without $readyPods $name }}
{{- end }}

{{- /* A removed node is not ready. */}}
{{- range $readyPods }}
{{- fail (printf "node.replicas=%d would stop %s, which is a member. Run 'mailrun cluster remove %s --wait 1h' first" (int $.Values.node.replicas) . .) }}
{{- end }}
{{- end }}
