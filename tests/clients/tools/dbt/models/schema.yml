version: 2
sources:
  - name: tpch
    database: holdfast
    schema: default
    tables:
      - name: orders
models:
  - name: history
    description: Every order once.
    columns:
      - name: order_id
        data_tests: [unique, not_null]
      - name: priority
        data_tests:
          - relationships:
              arguments: {to: "ref('priorities')", field: priority}
  - name: daily
    columns:
      - name: day
        data_tests:
          - unique:
              config: {store_failures: true}
