"""What a cluster runs beside: etcd, S3, a proxy that makes S3 misbehave, and the clouds' metadata services."""
