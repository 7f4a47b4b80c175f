# The base with TLS everywhere, from a Secret named windlass-tls that holds tls.crt, tls.key and ca.crt.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: windlass
resources: [../base]
patches: [{path: store.yaml}, {path: nodes.yaml}]
