apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: windlass
resources: [namespace.yaml, store.yaml, nodes.yaml]
