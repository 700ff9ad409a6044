{{- if or .Values.access .Values.limits }}
# Coordinators read these files again when they change, so an upgrade of the rules restarts nothing.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-rules
data:
  {{- range $name, $text := pick .Values "access" "limits" }}
  {{- if not (kindIs "string" $text) }}{{ fail (print $name " must be the text of a TOML file") }}{{ end }}
  {{ $name }}.toml: {{ toJson $text }}
  {{- end }}
{{- end }}
