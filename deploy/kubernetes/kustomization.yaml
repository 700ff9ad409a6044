# kubectl apply --kustomize deploy/kubernetes, after the steps in docs/operations.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - network.yaml
  - stable-coordinators.yaml
  - coordinators.yaml
  - workers.yaml
configMapGenerator:
  - name: holdfast
    files:
      - holdfast.toml
images:
  - name: holdfast
    newName: registry.example/holdfast
    newTag: latest
