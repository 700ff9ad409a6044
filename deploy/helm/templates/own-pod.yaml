{{- if .Values.workers.manageOwnPod }}
{{- $account := include "holdfast.serviceAccount" . }}
{{- /* What belongs to no namespace needs a name that no other release has. */}}
{{- $name := print .Release.Name "-own-pod." .Release.Namespace }}
{{- $rules := dict
  "Role" (dict "resources" (list "pods") "verbs" (list "patch" "delete"))
  "ClusterRole" (dict "resources" (list "nodes") "verbs" (list "get" "list")) }}
{{- range $kind, $rule := $rules }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata:
  name: {{ $name }}
rules:
  - {{ set $rule "apiGroups" (list "") | toJson }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $account }}, namespace: {{ $.Release.Namespace | quote }}}
{{- end }}
---
# A Role cannot say "its own pod", and to patch any pod is to run any image with that pod's secrets.
# A pod's token names the pod, so this narrows the Role to one annotation of that pod, and to its deletion.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
spec:
  failurePolicy: Fail
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [UPDATE, DELETE]}
  matchConditions:
    - name: from-holdfast
      expression: request.userInfo.username == "system:serviceaccount:{{ .Release.Namespace }}:{{ $account }}"
  variables:
    - name: cost
      expression: '"controller.kubernetes.io/pod-deletion-cost"'
    - name: before
      expression: oldObject.metadata.?annotations.orValue({})
    - name: after
      expression: object.metadata.?annotations.orValue({})
  validations:
    - message: a worker may change or delete only its own pod
      expression: >
        request.userInfo.?extra[?"authentication.kubernetes.io/pod-name"].orValue([]) == [oldObject.metadata.name]
    - message: a worker may change only its pod's deletion cost
      expression: >
        request.operation == "DELETE" || object.spec == oldObject.spec
        && object.metadata.?labels == oldObject.metadata.?labels
        && object.metadata.?finalizers == oldObject.metadata.?finalizers
        && object.metadata.?ownerReferences == oldObject.metadata.?ownerReferences
        && variables.before.all(key, key in variables.after)
        && variables.after.all(key,
          key == variables.cost || key in variables.before && variables.before[key] == variables.after[key])
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
{{- end }}
