"""Kubernetes on loopback: its real API server, controllers and scheduler, with stand-ins for the kubelet and KEDA."""
