name: freight
version: "1.0"
profile: freight
flags:
  send_anonymous_usage_stats: false
  require_certificate_validation: true
